//go:build !race

package sim

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A spare from another site would add two delays to the eleven of a save.
func TestADeadDealerCostsASaveNoTripBetweenSites(t *testing.T) {
	const seats, sites = 13, 3
	latency := func(from, to netip.Addr) time.Duration {
		if from.As4()[1] == 0 && to.As4()[1] == 0 && from.As4()[3]%sites == to.As4()[3]%sites {
			return time.Microsecond
		}
		return hop
	}
	for name, founded := range map[string]int{"genesis names the sites": sites, "a decree names them": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Run(t, Options{Seats: seats, Sites: founded, Latency: latency}, func(t *testing.T, c *Cluster) {
				m, nodes := startGrid(t, c, 1).controller(0), c.Nodes()
				if founded == 0 {
					d := ledger.Decree{Act: ledger.SetSites}
					for i, p := range nodes {
						d.Sites = d.Sites.With(genesis.Siting{Key: p.Key, Site: fmt.Sprint("hall-", i%sites)})
					}
					endorsed, err := c.Endorsed(d, nodes[0])
					must(t, err)
					must(t, c.Post(t.Context(), endorsed, c.Gateways[0]))
				}
				nodes[0].Crash()
				for range 3 { // links are made, and the gateway learns of the decree
					saveOnTheBeat(t, m, largeBody, func() {})
				}
				quickest := time.Hour // some turns are the dead dealer's
				for range 4 {
					quickest = min(quickest, saveOnTheBeat(t, m, largeBody, func() {}))
				}
				if quickest.Round(time.Millisecond) > 11*hop {
					t.Errorf("a save took %v, where a delay is %v", quickest, hop)
				}
			})
		})
	}
}
