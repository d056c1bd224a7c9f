package failover

import (
	"maps"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/random"
)

const (
	// A stream tries a gateway that it has not timed only while it has triesAbove entries in flight, and once in each tryEvery.
	triesAbove = 4
	tryEvery   = 250 * time.Millisecond
	// tryPagesEvery is the same for its pages.
	tryPagesEvery = 3 * time.Second
	// callsPerDoubling is how many entries in flight make a gateway count as twice as slow, which spreads the load among the quick ones.
	callsPerDoubling = 8
)

// timings has the usual time of each gateway that has been timed in the last minute.
type timings map[*Gateway]entryTime

func (t timings) forgetOld() {
	maps.DeleteFunc(t, func(_ *Gateway, e entryTime) bool { return time.Since(e.ended) > minStay })
}

// median needs at least one time.
func (t timings) median() time.Duration {
	var times []time.Duration
	for _, e := range t {
		times = append(times, e.took)
	}
	slices.Sort(times)
	return times[len(times)/2]
}

// note takes one time. A slow one weighs more than a quick one.
func (t timings) note(g *Gateway, took time.Duration) {
	if usual, timed := t[g]; timed && took > usual.took {
		took = usual.took + (took-usual.took)/2
	} else if timed {
		took = usual.took + (took-usual.took)/4
	}
	t[g] = entryTime{took, time.Now()}
}

// speeds sends a busy stream's entries to the gateways that have lately been quickest, while their answers are prompt.
//
// A stream yields in order, so one that spread its entries at random would wait for the farthest and the most starved gateway in
// every block. A liar can attract entries by being quick, but after it has delayed some it gets none for a minute.
type speeds struct {
	usual   timings // of the entries that went first to each
	triedAt time.Time

	blockAges    timings // of the pages that were first asked of each
	pagesTriedAt time.Time
}

// next returns the gateway for an entry, or nil if none is known to be prompt.
func (s *speeds) next(l *Pool, flying int) (best *Gateway) {
	s.usual.forgetOld()
	var untimed []*Gateway
	var least time.Duration
	for _, g := range l.InUse() {
		seen := g.health[Settling].get()
		usual, timed := s.usual[g]
		cost := usual.took * time.Duration(callsPerDoubling+seen.calls)
		willing := seen.fit() && time.Since(seen.shed) > orderMemory
		switch {
		case !timed && seen.calls == 0 && time.Since(seen.shunned) > minStay:
			untimed = append(untimed, g)
		case timed && usual.took <= l.patience/2 && willing && (best == nil || cost < least):
			best, least = g, cost
		}
	}
	if len(untimed) > 0 && flying >= triesAbove && time.Since(s.triedAt) >= tryEvery {
		s.triedAt = time.Now()
		return untimed[random.Shared.IntN(len(untimed))]
	}
	return best
}

// PageGateway returns the gateway whose new blocks have lately been youngest, for a stream that follows and keeps up. Now and
// then it returns instead one of the half that is quicker with entries. It returns nil if the stream is quiet, or the member has chosen.
//
// A stream that kept to one gateway would be as late as that is starved or far. Blocks are timed apart from entries, so that
// a liar cannot keep the pages by serving entries well. An error in this machine's clock is the same for all gateways.
func (c *Congestion) PageGateway(m *Caller) (best *Gateway) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &c.speeds
	s.usual.forgetOld()
	s.blockAges.forgetOld()
	if m.first != nil || len(s.usual) == 0 {
		return nil
	}
	median := s.usual.median()
	for _, g := range m.pool.InUse() {
		age, timed := s.blockAges[g]
		entries, served := s.usual[g]
		switch seen := g.health[Listing].get(); {
		case !timed && served && entries.took <= median && time.Since(s.pagesTriedAt) >= tryPagesEvery:
			s.pagesTriedAt = time.Now()
			return g
		case timed && seen.fit() && (best == nil || age.took < s.blockAges[best].took):
			best = g
		}
	}
	return best
}

// NotePage takes the age of the first block of a page, and the gateway that was first asked for it.
func (c *Congestion) NotePage(g *Gateway, age time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.speeds.blockAges.note(g, age)
}
