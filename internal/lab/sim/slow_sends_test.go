//go:build !race

package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

// All that one dealer sends arrives a second late, as in the workload siege. See bug 115.
func TestADealerWhoseSendsTakeASecondCatchesUp(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		for _, p := range slices.Concat(c.Nodes(), c.Gateways) {
			p.Start()
		}
		seed, err := c.Seed()
		must(t, err)
		ctx, m := c.Context(), c.Client().Member(seed.Members(1)[0])
		_, err = m.Submit(ctx, m.Address(), []byte("trade"))
		must(t, err)
		go func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				go m.Submit(ctx, m.Address(), []byte("trade"))
			}
		}()
		time.Sleep(2 * time.Second)
		slow, other := c.Nodes()[1], c.Nodes()[0]
		c.Network.Slow(slow.IP, time.Second)
		awaitLevel := func(after string) {
			for range 60 {
				time.Sleep(time.Second)
				if s := slow.Status(); s.Voting && s.Height+2 >= other.Status().Height {
					return
				}
			}
			t.Errorf("a minute after %s the dealer is at block %d of %d, or does not vote", after, slow.Status().Height, other.Status().Height)
		}

		heal := c.Network.Cut(func(a, b netip.Addr) bool { return a == slow.IP || b == slow.IP })
		time.Sleep(6 * time.Second)
		heal()
		awaitLevel("a partition")

		slow.Crash()
		slow.Start()
		awaitLevel("a restart")
	})
}
