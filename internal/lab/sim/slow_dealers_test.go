//go:build !race

package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
)

// Every step takes long, however few the trades, as when all processes share slow disks or too few cores. See bug 258.
func TestDealersThatAreSlowAtAnyLoadLeaveNoBacklog(t *testing.T) {
	fullForm(t)
	Run(t, Options{Seats: 4, Gateways: 2}, tradeBesideSlowDealers)
}

func tradeBesideSlowDealers(t *testing.T, c *Cluster) {
	const rate, seconds, hop = 200, 50, 500 * time.Millisecond
	g, l := startGrid(t, c, 2000), c.Client()
	var members []*client.Member
	var setbacks atomic.Int64
	for _, keys := range g.keys {
		members = append(members, l.Member(keys).WithTimeout(0).OnSetback(func(string, error) { setbacks.Add(1) }))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	go func() {
		for random := rand.New(rand.NewPCG(1, 1)); ctx.Err() == nil; {
			time.Sleep(3 * time.Second)
			delay := hop/3 + time.Duration(random.Int64N(int64(hop*4/3)))
			for _, p := range slices.Concat(c.Nodes(), c.Gateways) {
				c.Network.Slow(p.IP, delay)
			}
		}
	}()

	senders := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.001, 1, uint64(len(members)-1))
	waits := make([]time.Duration, rate*seconds)
	var trades sync.WaitGroup
	for i := range waits {
		time.Sleep(time.Second / rate)
		m, began := members[senders.Uint64()], time.Now()
		trades.Go(func() {
			d, err := m.Prepare(m.Address(), make([]byte, 2048))
			must(t, err)
			if _, err := m.Save(ctx, d); err != nil {
				t.Error(err)
			}
			waits[i] = time.Since(began)
		})
	}
	ended := time.Now()
	trades.Wait()
	slices.Sort(waits)
	drain := time.Since(ended)
	t.Logf("p50 %v, p99 %v, %d setbacks, drained in %v", waits[len(waits)/2], waits[len(waits)*99/100], setbacks.Load(), drain)
	if drain > 15*time.Second { // one trade alone can take about 10 s
		t.Error("the load left a backlog")
	}
}
