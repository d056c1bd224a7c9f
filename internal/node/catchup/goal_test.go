package catchup_test

import (
	"testing"
	"time"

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
