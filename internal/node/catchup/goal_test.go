package catchup_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/net/fetch"
	"tidewater.example/sealed/internal/node/catchup"
)

// A search for a block that is about to be sealed walks the dealers until it is, and so never fails.
// One false height therefore kept a standby polling them for good, in place of following in steps.
func TestAFalseHeightDoesNotKeepAStandbyPolling(t *testing.T) {
	w := newWorld(t, 64, 1, 0)
	standby := w.nodes[64]
	w.steps, w.blockBytes = true, 16<<10
	w.restart(w.nodes)
	w.run(10 * time.Second)
	standby.life.planner.Replied(w.now, catchup.Pull{}, w.nodes[1].Node, catchup.Reply{Blocks: 1, Bytes: 128 << 10, Full: true, Tip: 1 << 60, ClaimsAhead: true})
	w.step(standby)
	w.run(10 * time.Second)
	steps := 0
	for range 100 {
		had := standby.tip
		w.run(blockEvery)
		if standby.tip > had {
			steps++
		}
	}
	if steps > 30 || standby.tip+6 < w.sealed {
		w.failf("100 blocks came in %d steps, and the standby is at %d of %d", steps, standby.tip, w.sealed)
	}
}

// The one dealer that can serve has room for two ranges at first. The others must wait their turn,
// since a range that nobody supplies is taken to show that the goal was false.
func TestAGoalOutlastsTheFullShareOfItsOnlySource(t *testing.T) {
	w := newWorld(t, 4, 0, 0)
	self, source := w.nodes[0], w.nodes[1]
	planner, scheduler := catchup.New(self.Key, w.random, w.now), fetch.NewScheduler(self.Key, w.random)
	planner.Replied(w.now, catchup.Pull{}, source.Node, catchup.Reply{Blocks: 1, Bytes: 1 << 10, Full: true, Tip: 5, ClaimsAhead: true})
	pulls := planner.Step(w.now, catchup.View{Height: 1, Fetched: 1, Size: 1 << 10, Committee: &w.committee}).Pulls
	for _, pull := range pulls {
		scheduler.Add(pull.Want)
	}
	var open []*fetch.Request
	met := 0
	for {
		if open = append(open, scheduler.Step(w.now).Requests...); len(open) == 0 {
			break
		}
		// The other dealers are dead, and refuse before the source answers.
		i, outcome := slices.IndexFunc(open, func(r *fetch.Request) bool { return r.From.Key != source.Key }), fetch.Failed
		if i < 0 {
			i, outcome = 0, fetch.Whole
			scheduler.Arrived(w.now, open[i])
		}
		if scheduler.Done(w.now, open[i], outcome) {
			met++
		}
		open = slices.Delete(open, i, i+1)
	}
	if met != 4 {
		t.Errorf("%d of %d ranges were fetched", met, len(pulls))
	}
}
