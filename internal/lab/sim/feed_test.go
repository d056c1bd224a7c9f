//go:build !race

package sim

import (
	"net/netip"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

// Two dealers are left. One hears only the gateway, and has missed the trade's block and a later one.
func TestAReadOfAnyBlockHasTheGatewayFeedADealerThatLags(t *testing.T) {
	t.Parallel()
	readBesideALaggard(t, func(*Cluster) []*Process { return nil })
}

func TestAGatewayThatHasRestartedFeedsADealerFromAnother(t *testing.T) {
	t.Parallel()
	readBesideALaggard(t, func(c *Cluster) []*Process { return c.Gateways })
}

func TestADealerThatRestartsWithOnlyAGatewayInReachServesReads(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 602, `1 dealers answered`, func(t *testing.T) {
		readBesideALaggard(t, func(c *Cluster) []*Process { return c.Nodes()[:1] })
	})
}

func readBesideALaggard(t *testing.T, restarted func(*Cluster) []*Process) {
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r, lagging, gateway := newHandoverRig(t, c), c.Nodes()[0].IP, c.Gateways[0].IP
		c.Network.Cut(func(from, to netip.Addr) bool {
			return from == lagging && to != gateway || to == lagging && from != gateway
		})
		must(t, r.save(time.Minute))
		must(t, r.save(time.Minute))
		c.Nodes()[2].Crash()
		c.Nodes()[3].Crash()
		for _, p := range restarted(c) {
			p.Crash()
			p.Start()
		}
		if err := r.read(r.trades[0], 20*time.Second); err != nil {
			t.Error(err)
		}
	})
}
