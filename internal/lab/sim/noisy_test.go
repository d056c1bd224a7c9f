//go:build overlaid && !race

package sim

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"
)

// disturb has each node's host answer late by a time that changes every so often, until ctx ends. It is fitted to the
// stages of a batch on a grid whose median machine lost a quarter of its CPU to its neighbours, and a tenth of them half.
func (c *Cluster) disturb(ctx context.Context) {
	const spell = 150 * time.Millisecond
	for i, p := range c.Nodes() {
		dice := rand.New(rand.NewPCG(uint64(i), 1))
		mean := 30 * time.Millisecond
		switch i % 10 {
		case 0:
			mean = 300 * time.Millisecond
		case 1, 2, 3:
			mean = 80 * time.Millisecond
		}
		go func() {
			for ctx.Err() == nil {
				c.Network.Slow(p.IP, time.Duration(dice.ExpFloat64()*float64(mean)))
				time.Sleep(time.Duration(dice.ExpFloat64() * float64(spell)))
			}
			c.Network.Slow(p.IP, 0)
		}()
	}
}

// The four sites are 30 ms apart by round trip. journal/noisy-hosts.md has the figures.
func TestSavesOnNoisyHosts(t *testing.T) {
	const sites, perSecond, warmUp, length = 4, 400, 5 * time.Second, 8 * time.Second
	Run(t, Options{Seats: 64, Gateways: 2, Latency: func(from, to netip.Addr) time.Duration {
		if from.As4()[3]%sites == to.As4()[3]%sites {
			return 500 * time.Microsecond
		}
		return 15 * time.Millisecond
	}}, func(t *testing.T, c *Cluster) {
		members := startGrid(t, c, 300).atEachGateway(sites)
		dice := rand.New(rand.NewPCG(1, 2))
		offerSaves(t, members, dice, 20, time.Second)
		ctx, calm := context.WithCancel(t.Context())
		defer calm()
		c.disturb(ctx)
		offerSaves(t, members, dice, perSecond, warmUp)
		waits := offerSaves(t, members, dice, perSecond, length)
		calm()
		time.Sleep(5 * time.Second)
		median := waits[len(waits)/2]
		t.Logf("%d saves: median %v, p99 %v", len(waits), median, waits[len(waits)*99/100])
		if limit := 1200 * time.Millisecond; median > limit {
			t.Errorf("the limit on the median is %v", limit)
		}
	})
}
