//go:build !race

package sim

import (
	"net/netip"
	"testing"
	"time"
)

// Two dealers are left. One hears only the gateway, and has missed the trade's block and a later one.
func TestAReadOfAnyBlockHasTheGatewayFeedADealerThatLags(t *testing.T) { readBesideALaggard(t, false) }

func TestAGatewayThatHasRestartedFeedsADealerFromAnother(t *testing.T) { readBesideALaggard(t, true) }

func readBesideALaggard(t *testing.T, restart bool) {
	t.Parallel()
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r, lagging, gateway := newHandoverRig(t, c), c.Nodes()[0].IP, c.Gateways[0].IP
		c.Network.Cut(func(from, to netip.Addr) bool {
			return from == lagging && to != gateway || to == lagging && from != gateway
		})
		must(t, r.save(time.Minute))
		must(t, r.save(time.Minute))
		c.Nodes()[2].Crash()
		c.Nodes()[3].Crash()
		if restart {
			c.Gateways[0].Crash()
			c.Gateways[0].Start()
		}
		must(t, r.read(r.trades[0], 20*time.Second))
	})
}
