//go:build !race

package sim

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/lab/check"
	"tidewater.example/sealed/internal/net/remote"
)

// On a timely network, the turns that make no block are just those of the dead dealer.
func TestTheLabNamesTheProposerOfEveryTurn(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r, dead, alive := newHandoverRig(t, c), c.Nodes()[0], c.Nodes()[1]
		dead.Crash()
		before := alive.Status().Height
		for range 15 {
			must(t, r.save(time.Minute))
		}
		lost := 0
		for _, b := range check.Logs(c.Context(), c.Genesis, []remote.Node{alive.Probe()}, new(check.Findings)).Blocks[before:] {
			for i, name := range b.Proposers {
				if made := i == len(b.Proposers)-1; made == (name == dead.Name) {
					t.Errorf("%s is dead, and block %d took the turns of %v", dead.Name, b.Height, b.Proposers)
				}
			}
			lost += len(b.Proposers) - 1
		}
		if lost < 3 {
			t.Errorf("%d turns were lost in three whole laps or more", lost)
		}
	})
}
