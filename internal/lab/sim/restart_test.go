//go:build !race

package sim

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/client"
)

// Each controller has an SDK client of its own, and its gateway fails in one way after another.
// The gateways and dealers are in three sites, 20 ms apart.
func TestControllersWaitUnderASecondWhenTheirGatewayFails(t *testing.T) {
	const controllers, outage, recovery = 12, 6 * time.Second, 8 * time.Second
	site := func(host netip.Addr) byte { return host.As4()[3] % 3 }
	latency := func(from, to netip.Addr) time.Duration {
		if site(from) == site(to) {
			return time.Millisecond
		}
		return 10 * time.Millisecond
	}
	Run(t, Options{Seats: 4, Gateways: 3, Latency: latency}, func(t *testing.T, c *Cluster) {
		for _, p := range slices.Concat(c.Nodes(), c.Gateways) {
			p.Start()
		}
		seed, err := c.Seed()
		must(t, err)
		keys, victim := seed.Members(1)[0], c.Gateways[1]
		trade := func(m *client.Member) time.Duration {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began := time.Now()
			_, err := m.Submit(ctx, m.Address(), []byte("trade"))
			must(t, err)
			return time.Since(began)
		}
		trade(c.Client().Member(keys))
		time.Sleep(5 * time.Second) // until every gateway follows the ledger

		isolate := func(from func(netip.Addr) bool) (heal func()) {
			return c.Network.Cut(func(a, b netip.Addr) bool { return a == victim.IP && from(b) || b == victim.IP && from(a) })
		}
		for _, fault := range []struct {
			name   string
			strike func()
		}{
			{"is killed", func() {
				victim.Crash()
				time.Sleep(outage)
				victim.Start()
			}},
			{"is killed, and is slow to find the dealers", func() {
				victim.Crash()
				time.Sleep(outage / 2)
				defer isolate(func(host netip.Addr) bool { return host != MembersHost })()
				victim.Start()
				time.Sleep(outage / 2)
			}},
			{"falls silent, as if it had lost power or a NAT had forgotten it", func() {
				heal := isolate(func(netip.Addr) bool { return true })
				victim.Crash()
				time.Sleep(outage)
				heal()
				victim.Start()
			}},
		} {
			var members []*client.Member
			for len(members) < controllers {
				if m := c.Client().Member(keys); m.Gateway() == victim.Name {
					trade(m)
					members = append(members, m)
				}
			}
			var running sync.WaitGroup
			worst, end := make([]time.Duration, controllers), time.Now().Add(outage+recovery)
			for i, m := range members {
				running.Go(func() { // the last ones first trade when the gateway is back
					every := time.Duration(i+1) * 610 * time.Millisecond
					for time.Sleep(every); time.Now().Before(end); time.Sleep(every) {
						worst[i] = max(worst[i], trade(m))
					}
				})
			}
			time.Sleep(700 * time.Millisecond) // the first controller's trade is in flight
			fault.strike()
			running.Wait()
			longest := slices.Max(worst)
			t.Logf("the gateway %s: the longest wait is %v", fault.name, longest)
			if longest > time.Second {
				t.Errorf("the gateway %s, and controllers wait for up to %v", fault.name, worst)
			}
		}
	})
}

// Every gateway is slow for a controller on a slow link, as for all controllers when the ledger is.
// If each kept the connections that it has left, every gateway would have more than it can hold.
func TestAControllerThatMovesOnLeavesNoConnectionBehind(t *testing.T) {
	latency := func(from, to netip.Addr) time.Duration {
		if from == MembersHost || to == MembersHost {
			return 300 * time.Millisecond
		}
		return time.Millisecond
	}
	Run(t, Options{Seats: 4, Gateways: 4, Latency: latency}, func(t *testing.T, c *Cluster) {
		for _, p := range slices.Concat(c.Nodes(), c.Gateways) {
			p.Start()
		}
		time.Sleep(10 * time.Second)
		seed, err := c.Seed()
		must(t, err)
		m, homes := c.Client().Member(seed.Members(1)[0]), make(map[string]bool)
		for range 15 {
			homes[m.Gateway()] = true
			_, err := m.WithTimeout(time.Minute).Submit(t.Context(), m.Address(), []byte("trade"))
			must(t, err)
			time.Sleep(12 * time.Second)
		}
		c.members.mu.Lock()
		defer c.members.mu.Unlock()
		if open := len(c.members.open); len(homes) < 3 || open > 2 {
			t.Errorf("the controller kept to %d gateways in turn, and has %d connections", len(homes), open)
		}
	})
}
