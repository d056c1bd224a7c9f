package failover

import (
	"maps"
	"slices"
	"time"
)

// A rotation sends a stream's entries to the gateways in turn while answers are slow. Either the link is slow,
// and that costs nothing, or a gateway drips, and an honest one's answer outweighs many of its.
//
// A stream yields in order, so a slow gateway with any share of the entries sets the pace of all. The rotation
// therefore passes over those that are much slower than the median, which leaves at least half to share the load.
type rotation struct {
	turn   int
	latest map[*Gateway]entryTime
}

// An entryTime is how long an entry that went first to some gateway took, whichever gateway served it.
type entryTime struct {
	took  time.Duration
	ended time.Time
}

// next returns the gateway whose turn it is. It returns nil if none is in good standing, or if answers are prompt:
// the stream's last, which took so long, and the last of each gateway's turns.
func (r *rotation) next(l *Pool, took time.Duration) *Gateway {
	maps.DeleteFunc(r.latest, func(_ *Gateway, e entryTime) bool { return time.Since(e.ended) > minStay })
	times := []time.Duration{took}
	for _, e := range r.latest {
		times = append(times, e.took)
	}
	slices.Sort(times)
	if times[len(times)-1] <= l.patience {
		return nil
	}
	all, median := l.InUse(), times[(len(times)-1)/2]
	for range all {
		r.turn++
		g := all[r.turn%len(all)]
		if r.latest[g].took <= 2*median && time.Since(g.health[Settling].get().shunned) > orderMemory {
			return g
		}
	}
	return nil
}

// inTurn returns a member that sends the transfer first to a quick gateway or else to the rotation's, and a function to call once it is served.
func (t *Transfer) inTurn(m *Caller) (_ *Caller, served func()) {
	c, began := t.link, time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	var g *Gateway
	if t.position > partsPlace && m.first == nil && c.took <= m.pool.patience {
		g = c.speeds.next(m.pool, len(c.flying))
	}
	if g == nil && t.isEntry() { // a walk chooses the gateway for its pages
		g = c.rotation.next(m.pool, c.took)
	}
	if g == nil {
		return m, func() {}
	}
	return m.At(g), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		took := time.Since(began)
		c.rotation.latest[g] = entryTime{took, time.Now()}
		if took < m.pool.patience/2 { // no hedge has served it, and the rest of its time was spent on opening it
			took = t.winner.took
		}
		c.speeds.usual.note(g, took)
	}
}
