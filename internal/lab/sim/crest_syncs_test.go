//go:build overlaid && !race

// A sync can take simulated time only with the runtime of ../search/overlay.sh. Run `make test-far-sites`
// after changing what a new committee waits for. journal/the-seconds-of-a-handover.md has the figures.

package sim

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// caught returns, in rising order, the waits of the trades that were on their way at a closing, and had to be sent again.
func (r *crest) caught(closed time.Time) (waits []time.Duration) {
	for _, s := range r.saves {
		if s.began.Before(closed) && s.epoch == 2 {
			waits = append(waits, s.wait().Round(time.Millisecond))
		}
	}
	slices.Sort(waits)
	return waits
}

// The syncs are as slow as those of a busy virtual machine. A trade that a closing catches makes two saves at most.
func TestSyncsInARowAtAClosing(t *testing.T) { closeOnSlowDisks(t, 0) }

func TestSyncsInARowAtAClosingBesideADeadThird(t *testing.T) { closeOnSlowDisks(t, (*crestSeats-1)/3) }

func closeOnSlowDisks(t *testing.T, dead int) {
	var each atomic.Int64
	o := crestOptions()
	o.Pool, o.Gateways, o.Writing = 4, 2*crestSites, slowSyncs(&each)
	Run(t, o, func(t *testing.T, c *Cluster) {
		r := newCrest(t, c)
		r.killDealers(dead)
		each.Store(int64(20 * time.Millisecond))
		defer each.Store(0)
		closed := r.handOver()
		calm, caught, after := r.waits(r.saves[0].began, 3*time.Second), r.caught(closed), r.waits(closed, time.Second)
		median, slowest := calm[len(calm)/2], caught[len(caught)-1]
		t.Logf("the median is %v in calm, %v for the %d that were caught, and %v in the next second; the slowest took %v",
			median, caught[len(caught)/2], len(caught), after[len(after)/2], slowest)
		if limit := 2*calm[len(calm)-1] + 2*memberRoundTrip; slowest > limit {
			t.Errorf("that is over %v", limit)
		}
	})
}
