package order

import (
	"context"
	"log/slog"
	"slices"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/net/peer"
)

// BenchmarkCommittee runs 64 engines in one process, with real signatures and
// real fsyncs, and times the blocks that follow a fault. An op is a block:
//
//	go test ./internal/node/order -run '^$' -bench Committee -benchtime 64x
func BenchmarkCommittee(b *testing.B) {
	kill := func(seats func(*cluster) []int) func(*cluster) {
		return func(c *cluster) {
			for _, seat := range seats(c) {
				c.dealers[seat].stop()
			}
		}
	}
	scattered := func(c *cluster) []int { return slices.Sorted(slices.Values(c.turns))[:21] } // turns are shuffled
	delay := func(c *cluster, slow func(from, to *dealer) time.Duration) {
		c.setRoute(func(from, to *dealer, _ *message) (time.Duration, bool) { return slow(from, to), true })
	}
	for _, bench := range []struct {
		name         string
		setup, fault func(*cluster)
	}{
		{name: "healthy"},
		{name: "healthy_over_TLS", setup: overTLS},
		{name: "1_dead", fault: kill(func(c *cluster) []int { return c.turns[30:31] })},
		{name: "21_dead", fault: kill(scattered)},
		{name: "21_dead_in_a_row", fault: kill(func(c *cluster) []int { return c.turns[30:51] })},
		{name: "21_paused", fault: func(c *cluster) {
			c.setRoute(func(from, to *dealer, _ *message) (time.Duration, bool) { return 0, from.seat >= 21 && to.seat >= 21 })
		}},
		{name: "21_slow", fault: func(c *cluster) {
			delay(c, func(from, to *dealer) time.Duration {
				if min(from.seat, to.seat) < 21 {
					return 1500 * time.Millisecond
				}
				return 0
			})
		}},
		{name: "21_never_propose", setup: func(c *cluster) {
			for _, d := range c.dealers[:21] {
				d.propose = func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
			}
		}},
		{name: "40ms_round_trip", setup: func(c *cluster) {
			delay(c, func(_, _ *dealer) time.Duration { return 20 * time.Millisecond })
		}},
		{name: "512KB", setup: func(c *cluster) { c.bodySize = 512 << 10 }},
		{name: "5s_partition", fault: func(c *cluster) {
			healed := time.Now().Add(5 * time.Second)
			c.setRoute(func(from, to *dealer, _ *message) (time.Duration, bool) {
				return 0, from.seat%2 == to.seat%2 || time.Now().After(healed)
			})
		}},
	} {
		b.Run(bench.name, func(b *testing.B) {
			c := newCluster(b, 64)
			c.measured, c.bodySize, c.interval = true, 20<<10, 200*time.Millisecond
			if bench.setup != nil {
				bench.setup(c)
			}
			c.start()
			c.grow(8)
			if bench.fault != nil {
				bench.fault(c)
			}
			from, sent, cpu, last := c.height(), c.sent.Load(), cpuTime(), time.Now()
			c.work(1 << 30)
			for next := from + 1; b.Loop(); next++ {
				eventually(b, "there is a block", func() bool { return c.height() >= next })
			}
			blocks := float64(b.N)
			b.ReportMetric((cpuTime()-cpu).Seconds()/blocks, "cpu-s/block")
			b.ReportMetric(float64(c.sent.Load()-sent)/blocks, "msgs/block")

			c.mu.Lock()
			defer c.mu.Unlock()
			longest, rounds := time.Duration(0), 0
			for i := range b.N {
				at := int(from+1-firstHeight) + i
				longest, last = max(longest, c.times[at].Sub(last)), c.times[at]
				rounds += c.blocks[at].Seal.Round + 1
			}
			b.ReportMetric(float64(longest.Milliseconds()), "longest-gap-ms")
			b.ReportMetric(float64(rounds)/blocks, "rounds/block")
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		panic(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// mesh is a Network over the node's real links, on loopback.
type mesh struct {
	c     *cluster
	links *peer.Links
	addrs []peer.Addr
}

var orderMethod = peer.Method{ID: 1, Name: "order", Lane: peer.Prompt, MaxRequest: MaxMessage}

func (m mesh) Up(seat int) bool { return m.links.Up(m.addrs[seat]) }

func (m mesh) Send(seat int, msg []byte) {
	m.c.sent.Add(1)
	m.links.Send(m.addrs[seat], orderMethod, msg)
}

func overTLS(c *cluster) {
	addrs := make([]peer.Addr, len(c.dealers))
	for _, d := range c.dealers {
		l, err := peer.New(c.keys[d.seat], peer.Options{Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			c.t.Fatal(err)
		}
		c.t.Cleanup(func() { l.Close() })
		l.Admit(func(peer.Party) peer.Standing { return peer.Insider })
		l.Handle(orderMethod, func(_ context.Context, from peer.Caller, msg []byte) ([]byte, error) {
			if e := d.engine.Load(); e != nil {
				e.Receive(slices.Index(c.chain.Keys, from.Key), msg)
			}
			return nil, nil
		})
		addrs[d.seat] = peer.Addr{Key: c.chain.Keys[d.seat], Address: l.Address()}
		d.network = mesh{c, l, addrs}
	}
}
