package agenda

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/protocol/batch"
)

// firstShelving is how long a batch is first set aside. It doubles each time, so a gateway
// that goes on repeating a lost batch's certificate spoils ever fewer turns.
const firstShelving = 2 * time.Second

// A shelving keeps a batch's certificates off the agenda. It ends, because the batch's holders may come back.
type shelving struct {
	until time.Time
	lasts time.Duration
}

// Lacks notes that a seat cannot get its column of a batch. Once over f say so no quorum can vote for
// the batch, so it is set aside, which Lacks reports. Liars alone cannot bring that about.
func (a *Agenda) Lacks(seat int, id batch.ID, now time.Time) (shelved bool) {
	ofBatch := func(o offer) bool { return o.Certificate.Batch == id }
	first := slices.IndexFunc(a.offers, ofBatch)
	if first < 0 {
		return false
	}
	lacking := &a.offers[first].lacking
	if lacking.Add(seat); lacking.Len() <= a.size.Faulty() {
		return false
	}
	a.offers = slices.DeleteFunc(a.offers, ofBatch)
	last, _ := a.shelf.Get(id)
	lasts := max(2*last.lasts, firstShelving)
	a.shelf.Put(id, shelving{now.Add(lasts), lasts}, 1)
	return true
}

// Shelved reports whether a batch is set aside, so that its certificates must not be offered.
func (a *Agenda) Shelved(id batch.ID, now time.Time) bool {
	s, _ := a.shelf.Get(id)
	return now.Before(s.until)
}
