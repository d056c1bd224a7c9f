package failover

import (
	"maps"
	"time"

	"tidewater.example/sealed/internal/base/random"
)

const (
	// A stream tries a gateway that it has not timed only while it has triesAbove entries in flight, and once in each tryEvery.
	triesAbove = 4
	tryEvery   = 250 * time.Millisecond
	// callsPerDoubling is how many entries in flight make a gateway count as twice as slow, which spreads the load among the quick ones.
	callsPerDoubling = 8
)

// speeds sends a busy stream's entries to the gateways that have lately been quickest, while their answers are prompt.
//
// A stream yields in order, so one that spread its entries at random would wait for the farthest and the most starved gateway in
// every block. A liar can attract entries by being quick, but after it has delayed some it gets none for a minute.
type speeds struct {
	usual   map[*Gateway]entryTime
	triedAt time.Time
}

// next returns the gateway for an entry, or nil if none is known to be prompt.
func (s *speeds) next(l *Pool, flying int) (best *Gateway) {
	maps.DeleteFunc(s.usual, func(_ *Gateway, e entryTime) bool { return time.Since(e.ended) > minStay })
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

// note takes the time of an entry that went first to a gateway. A slow one weighs more than a quick one.
func (s *speeds) note(g *Gateway, took time.Duration) {
	if usual, timed := s.usual[g]; timed && took > usual.took {
		took = usual.took + (took-usual.took)/2
	} else if timed {
		took = usual.took + (took-usual.took)/4
	}
	s.usual[g] = entryTime{took, time.Now()}
}
