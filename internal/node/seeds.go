package node

import (
	"sync"
	"time"

	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/remote"
)

// seedPause is the time between two rounds of questions to the seeds.
const seedPause = time.Second

// askSeeds learns from the seeds who sits now, until the node has caught up. The committees that
// it meets on the way may consist of nodes that were replaced long ago, so it fetches from the latest.
// That one is proven from genesis, and one honest seed outweighs any number that prove an older one.
func (n *node) askSeeds() {
	seeds, v := remote.Seeds(n.Network, n.Seeds), ledger.NewVerifier(n.Genesis)
	for len(seeds) > 0 && !n.caughtUp.Load() {
		var asking sync.WaitGroup
		for _, seed := range seeds {
			asking.Go(func() {
				if _, err := follow.Latest(n.ctx, seed, v); err != nil {
					n.Log.Debug("a seed proves no later committee", "seed", seed.Name, "error", err)
				}
			})
		}
		asking.Wait()
		if latest := v.Latest(); latest.Epoch > n.now().Committee.Epoch {
			n.ahead.Store(latest)
			for _, dealer := range latest.Nodes() {
				if !n.is(dealer) {
					n.hint(dealer)
				}
			}
		}
		if !follow.Sleep(n.ctx, seedPause) {
			return
		}
	}
}

// latestDealers returns whom to fetch history from, by seat: the dealers of v, or later ones that seeds have proven.
func (n *node) latestDealers(v *view) []committee.Node {
	if ahead := n.ahead.Load(); ahead != nil && ahead.Epoch > v.Committee.Epoch {
		return ahead.Nodes()
	}
	return v.dealers
}
