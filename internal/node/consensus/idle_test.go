package consensus

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

// withoutCatchUp is an App whose ledger fetches no block by itself.
type withoutCatchUp struct{ App }

func (withoutCatchUp) Behind(int) {}

func TestADealerCatchesUpWithAnIdleCommittee(t *testing.T) {
	for _, missed := range []int{1, 6} {
		bubble.Test(t, func(t *testing.T) {
			c := newCluster(t, 4)
			start(c.dealers...)
			c.reach(1, 5*time.Second)
			c.dealers[0].losePower()
			c.reach(1+missed, 5*time.Second)
			c.want(0)
			time.Sleep(5 * time.Second)
			c.dealers[0].startWith(func(cfg *Config) {
				if missed == 1 { // the engine alone must do it
					cfg.App = withoutCatchUp{cfg.App}
				}
			})
			time.Sleep(5 * time.Second)
			if at := c.dealers[0].running().Waiting().Height; int(at) != len(c.made())+1 {
				t.Fatalf("after missing %d blocks, it is at height %d", missed, at)
			}
			c.dealers[1].losePower() // the laggard's vote is needed now
			c.reach(4+missed, 5*time.Second)
		})
	}
}
