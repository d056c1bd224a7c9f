package gateway

import (
	"context"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// sites returns where the nodes run, as far as the gateway knows.
func (g *gateway) sites() genesis.Sites {
	if p := g.nodes.latest.Load(); p != nil {
		return p.Record.Sites
	}
	return g.Genesis.Sites
}

// followSites keeps the sitting pipeline told of the sites that decrees have named, until ctx ends.
// It looks only after a batch has needed relays, since nothing else depends on them.
func (g *gateway) followSites(ctx context.Context) {
	for retry.Sleep(ctx, grantsInterval) {
		tip, e := g.recent.tip(), g.sitting.Load()
		if tip == nil || e == nil || !e.relayed.Swap(false) {
			continue
		}
		if registry, err := g.registryWithPools(ctx, e, tip.Header); err == nil {
			e.update(func() { e.pipeline.SetSites(registry.Sites.Seats(e.committee)) })
		}
	}
}
