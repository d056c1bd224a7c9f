package failover

import (
	"errors"
	"slices"
	"time"
)

const (
	// leastEntries is how many entries a stream may have in flight, however many have been crowded out.
	leastEntries = 4
	// crowdedAfter is how long an answer or a refusal must take to show that reads are queueing.
	crowdedAfter = targetDelay / 2
)

// crowding bounds a stream's entries in flight while gateways or dealers are full, as the window does for its link.
//
// A full gateway lets a read wait for seconds and then turns it away, so it serves a random part of what it is sent. A stream
// yields in order, and the unluckiest of hundreds of entries would hold it up for a minute while later ones took the room.
// So the bound halves when an entry is crowded out, as in TCP. It doubles again with each round of prompt answers,
// and so a liar that holds entries and then refuses them gains little while other gateways are prompt.
type crowding struct {
	bound float64 // zero until an entry has been crowded out, which means none
	cutAt time.Time
}

func (c *crowding) allows(flying int) bool { return c.bound == 0 || flying < int(c.bound) }

func (c *crowding) served(took time.Duration) {
	switch {
	case c.bound == 0:
	case took < crowdedAfter:
		c.bound++
	default:
		c.bound += 1 / c.bound
	}
}

// errCrowdedOut ends the race of an entry that is to take its place in the stream's queue again, ahead of later ones.
var errCrowdedOut = errors.New("a full gateway has turned the entry away")

// crowdedOut reports whether a lane that has just failed was an entry's only attempt, and was kept waiting and then shed.
// The member's window at that gateway then stays open, since the stream's own bound holds back its entries, and in their order.
func (r *race) crowdedOut(l *lane, err error, now time.Time) bool {
	hedged := slices.ContainsFunc(r.lanes, func(other lane) bool { return other.running && other.Gateway != l.Gateway })
	return r.transfer.isEntry() && !hedged && Shed(err) && now.Sub(l.began) >= crowdedAfter
}

// crowdedOut halves the bound. Entries that were in flight together count as one.
func (c *Congestion) crowdedOut(t *Transfer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.flownAt.After(c.crowding.cutAt) {
		c.crowding = crowding{bound: max(float64(len(c.flying))/2, leastEntries), cutAt: time.Now()}
	}
}
