package failover

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

// Each of 1,200 controllers has a Pool of its own, and trades every two seconds on average.
// One gateway of six fails from the 10th second to the 25th, in simulated time.
func TestControllersKeepToOneGatewayAndComeBackToIt(t *testing.T) {
	const controllers, gateways, took = 1200, 6, 200 * time.Millisecond
	const fails, returns, settled, end = 10 * time.Second, 25 * time.Second, 35 * time.Second, 45 * time.Second
	for name, c := range map[string]struct {
		refuses bool
		slow    int // how many of one controller's trades may take a second
	}{"killed": {true, 0}, "silent": {false, 1}} {
		bubble.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			homes, start := make(map[string]int), time.Now()
			controller := func() {
				l, m := bareMember()
				for i := range gateways {
					l.gateways = append(l.gateways, &Gateway{Entry: Entry{Name: fmt.Sprint(i)}, rank: random.Shared.Uint64()})
				}
				used, slow := make(map[string]bool), 0
				attempt := func(ctx context.Context, g *Gateway) (string, error) {
					mu.Lock()
					used[g.Name] = true
					mu.Unlock()
					if at := time.Since(start); g.Name != "0" || at < fails || at > returns {
						time.Sleep(took)
						return g.Name, nil
					}
					if !c.refuses {
						<-ctx.Done()
					}
					return "", code.Unavailable
				}
				for time.Since(start) < end {
					time.Sleep(random.Duration(4 * time.Second))
					began := time.Now()
					through, err := Call(t.Context(), m, Policy{Duty: Saving}, attempt)
					if time.Since(began) >= time.Second {
						slow++
					}
					if err != nil || began.Sub(start) > settled && through != m.Gateway() {
						t.Errorf("%s: after %v, a controller of gateway %s went through %s: %v", name, began.Sub(start), m.Gateway(), through, err)
					}
				}
				mu.Lock()
				defer mu.Unlock()
				homes[m.Gateway()]++
				if len(used) > 2 || m.Gateway() != "0" && len(used) > 1 || slow > c.slow {
					t.Errorf("%s: a controller of gateway %s used %d, and had %d slow trades", name, m.Gateway(), len(used), slow)
				}
			}
			var running sync.WaitGroup
			for range controllers {
				running.Go(controller)
			}
			running.Wait()
			time.Sleep(took)
			for i := range gateways {
				if n := homes[fmt.Sprint(i)]; n < controllers/gateways/2 { // seven standard deviations
					t.Errorf("gateway %d has %d controllers", i, n)
				}
			}
		})
	}
}
