// Package supply decides which dealers give a pool its columns from their spares. One such answer takes the place
// of a rebuild's f + 1. It has no clock or socket. See journal/a-site-returns.md.
package supply

import (
	"slices"
	"sync/atomic"

	"tidewater.example/sealed/internal/base/quorum"
)

const (
	// perPool is how many seats supply a pool, and so how many pools' standbys can make one dealer decode.
	// With a third of the seats away, one of these has all but surely acknowledged any batch.
	perPool = 8
	// perSearch is how many of them are asked before a rebuild. Each that is of no help costs a round trip.
	perSearch = 2

	// After maxMisses searches in a row that suppliers did not help, only one search in probeEvery asks them.
	maxMisses, probeEvery = 8, 16
)

// Suppliers returns the seats whose dealers supply a seat's pool. They are spread over the committee,
// so that some are at other sites, whether sites hold seats in turn or in runs.
func Suppliers(n quorum.Size, seat int) (seats quorum.Seats) {
	others := int(n) - 1
	for i := range min(perPool, others) {
		seats.Add((seat + 1 + i*max(others/perPool, 1)) % int(n))
	}
	return seats
}

// Choose returns the suppliers to ask for a seat's columns of some batches, in order. For each batch it takes the
// seats that may have spares for it. Those that have the most come first, and the salt spreads the work among equals.
func Choose(n quorum.Size, seat int, holders []quorum.Seats, salt int) []int {
	var holds [quorum.MaxSeats]int
	suppliers := Suppliers(n, seat)
	var useful quorum.Seats
	for _, seats := range holders {
		useful |= seats & suppliers
		for holder := range seats.Each() {
			holds[holder]++
		}
	}
	chosen := slices.Collect(useful.Each())
	if len(chosen) == 0 {
		return nil
	}
	first := salt % len(chosen)
	chosen = slices.Concat(chosen[first:], chosen[:first])
	slices.SortStableFunc(chosen, func(a, b int) int { return holds[b] - holds[a] })
	return chosen[:min(len(chosen), perSearch)]
}

// A Record remembers whether suppliers have lately helped. They do not if they have no spares, as when
// a whole pool was wiped, or if they run an earlier release. Its zero value is hopeful, and it is safe for concurrent use.
type Record struct{ misses, passed atomic.Int64 }

// Worthwhile reports whether the next search should ask suppliers.
func (r *Record) Worthwhile() bool {
	return r.misses.Load() < maxMisses || r.passed.Add(1)%probeEvery == 0
}

// Note takes in a search that came as far as its suppliers.
func (r *Record) Note(helped bool) {
	if helped {
		r.misses.Store(0)
	} else {
		r.misses.Add(1)
	}
}
