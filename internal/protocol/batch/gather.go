package batch

// Beside more unsigned seats than relays serve, every dealer needs f columns, and any f will do. If each fetched them
// singly, a batch would take 903 calls among 43 dealers. So a few quick signers, the gatherers, fetch them singly, and
// the others have them all from a gatherer in one call. See journal/gatherers.md.

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
)

const (
	// leastGathered is the fewest spares that are worth the detour.
	leastGathered = 8
	// groupSize is how many dealers share a gatherer, which is one of them. A larger group would save few calls more, and the
	// last of it would wait for the gatherer to send to all the rest.
	groupSize = 6
	// maxDoublings bounds how long a gatherer that fails again and again is passed over, to 16 minutes.
	maxDoublings = 5
)

// chooseGatherers returns the relays of a batch that has too many unsigned seats for each to have one: the first signers
// of each site. Each is sent one column, since that is how a cover names it.
func chooseGatherers(n quorum.Size, signed []Stored, among quorum.Seats, sites []quorum.Seats) (relays []Request) {
	if n.Faulty() < leastGathered {
		return nil
	}
	rest := among & signers(signed)
	unsigned := slices.Collect((n.All() &^ signers(signed)).Each())
	for _, site := range append(slices.Clip(sites), n.All()) {
		group := site & rest
		if group.Len() < groupSize/2 { // too few for a gatherer of their own, so they count with the rest
			continue
		}
		rest &^= group
		wanted := min(len(relays)+(group.Len()+groupSize/2)/groupSize, len(unsigned))
		for _, s := range signed {
			if group.Has(s.Seat) && len(relays) < wanted {
				relays = append(relays, Request{From: s.Seat, Column: unsigned[len(relays)]})
			}
		}
	}
	return relays
}

// gatherers is what a dealer remembers of those that it has asked for all its spares at once.
type gatherers struct {
	failures    [quorum.MaxSeats]int       // in a row
	passedOver  [quorum.MaxSeats]time.Time // until when
	pausedUntil time.Time                  // until when the bytes that failures may have wasted are over the budget
}

// gatherersOf returns those that the dealer of a delivery may ask, its own first. A gatherer asks none, so none waits for another.
func (s *Sources) gatherersOf(d *Delivery) []int {
	n, seat := d.Manifest.Size(), d.Column.Seat
	if n.Faulty() < leastGathered || d.Cover.unsigned(n, seat).Len() <= MaxRelayed(n) {
		return nil
	}
	var named quorum.Seats
	for _, r := range d.Cover.Relays {
		named.Add(r.From)
	}
	if named == 0 || named.Has(seat) {
		return nil
	}
	askers := signers(d.Cover.Signed) &^ named
	if named&s.Near != 0 {
		named, askers = named&s.Near, askers&s.Near
	}
	seats := slices.Collect(named.Each())
	own := (askers & (1<<seat - 1)).Len() % len(seats)
	return slices.Concat(seats[own:], seats[:own])
}

// Gatherer returns whom to ask for all the spares at once before the search goes on, and how long to wait.
// The caller ends the call by then, and reports it with Gathered.
func (s *Search) Gatherer(now time.Time) (seat int, patience time.Duration, ok bool) {
	if s.Done() || now.Before(s.sources.gatherers.pausedUntil) {
		return 0, 0, false
	}
	for _, seat := range s.gatherers {
		if !now.Before(s.sources.gatherers.passedOver[seat]) {
			return seat, 2 * s.patience, true // it may have to hedge itself
		}
	}
	return 0, 0, false
}

// resorts is how far a search has come in asking signers for what they have fetched.
type resorts struct {
	tried   quorum.Seats
	waiting bool
	asked   time.Time // the last
}

// Stranded reports, after Next, that nobody is left to ask singly, and that the requests which are still open are overdue
// and may all be to liars. Slowness alone strands no search: 2f signers that have answered or may yet include f honest ones.
func (s *Search) Stranded(linked quorum.Seats, now time.Time) bool {
	if _, timely := s.awaited(now); s.Done() || len(s.signers) > 0 || timely != 0 {
		return false
	}
	return (s.held | s.hanging()&linked).Len() < 2*s.size.Faulty()
}

// hanging returns the signers that have yet to answer for their own columns.
func (s *Search) hanging() (seats quorum.Seats) {
	for _, r := range s.open {
		if !r.relayed() {
			seats.Add(r.From)
		}
	}
	return seats
}

// LastResort returns whom a stranded search asks next for what that dealer has fetched. A dealer may have links to only a few
// others, which between them reach all. One is asked at a time, and the caller reports the call with Gathered.
// If the open requests could still end the search, the call is a hedge.
func (s *Search) LastResort(linked quorum.Seats, now time.Time) (seat int, ok bool) {
	r, linked := &s.resorts, linked&s.signed
	if linked&^r.tried == 0 && len(s.open) > 0 && now.Sub(r.asked) >= maxPatience {
		r.tried = 0 // they may have more by now, and a liar can keep the search from ending
	}
	left := linked &^ r.tried
	if r.waiting || left == 0 {
		return 0, false
	}
	awaited, _ := s.awaited(now)
	if _, count := s.Wanted(); (s.held|awaited).Len() >= s.size.Faulty() && !s.sources.hedges.AllowN(now, count*s.cost) {
		return 0, false
	}
	passedOver := &s.sources.gatherers.passedOver
	seat = slices.MinFunc(slices.Collect(cmp.Or(left&^s.hanging(), left).Each()), func(a, b int) int { return passedOver[a].Compare(passedOver[b]) })
	r.tried.Add(seat)
	r.waiting, r.asked = true, now
	return seat, true
}

// Wanted returns the seats whose columns would be of use, and how many of them are enough.
func (s *Search) Wanted() (seats quorum.Seats, count int) {
	seats = s.size.All() &^ s.held
	seats.Remove(s.seat)
	return seats, s.size.Faulty() - s.held.Len()
}

// Gathered takes the seats of the checked columns that a dealer has sent at once, which may be none.
func (s *Search) Gathered(from int, columns quorum.Seats, now time.Time) {
	g := &s.sources.gatherers
	helped := s.resorts.waiting && columns != 0 && now.Sub(s.resorts.asked) < 2*s.patience // a last resort may have only a part
	s.resorts.waiting = false
	if s.held |= columns; s.Done() || helped {
		g.failures[from], g.passedOver[from] = 0, time.Time{}
		return
	}
	if !now.Before(g.passedOver[from]) { // searches that were open together count once
		g.passedOver[from] = now.Add(distrustFor << min(g.failures[from], maxDoublings))
		g.failures[from]++
	}
	// The columns may have been on their way, and are now fetched again.
	_, count := s.Wanted()
	if g.pausedUntil.Before(now) {
		g.pausedUntil = now
	}
	g.pausedUntil = g.pausedUntil.Add(time.Duration(count*s.cost) * time.Second / hedgeRate)
}
