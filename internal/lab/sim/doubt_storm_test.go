//go:build !race

package sim

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// A muteDealer does all else honestly, but leaves deliveries unanswered.
type muteDealer struct {
	peer.Network
	mute *atomic.Bool
}

func (n muteDealer) Handle(m peer.Method, h peer.Handler) {
	n.Network.Handle(m, func(ctx context.Context, from peer.Caller, request []byte) ([]byte, error) {
		if m.ID == remote.Deliver.ID && n.mute.Load() {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return h(ctx, from, request)
	})
}

// Some members spoil f shares of each trade, which proves nothing against them, and one more dealer
// does not answer. Such a trade stays in doubt for ten seconds.
func TestAStormOfTradesInDoubtKeepsNoHonestTradeOut(t *testing.T) {
	fullForm(t)
	for _, tc := range []struct {
		name     string
		cheat    bool
		capacity int // of the dealers, in trades a second, if it has a limit
	}{{"control", false, 0}, {"cheaters", true, 0}, {"limited dealers", true, 15_000}} {
		t.Run(tc.name, func(t *testing.T) {
			const honest, cheaters, spoilt, silent = 20, 40, 0, 3
			const attack, patience = 40 * time.Second, 20 * time.Second
			var mute atomic.Bool
			wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
				if !p.IsGateway() && p.Seat == silent {
					return muteDealer{links, &mute}
				}
				return busyDealer{links, tc.capacity, make(chan struct{}, 1), new(atomic.Int64)}
			}
			Run(t, Options{Seats: 4, Wrap: wrap}, func(t *testing.T, c *Cluster) {
				g := startGrid(t, c, honest+cheaters)
				mute.Store(true)
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				var storm cheaterStorm
				if tc.cheat {
					storm.start(ctx, t, g, honest, cheaters, spoilt)
				}

				var before, tally waitTally
				members := make([]*client.Member, honest)
				for i := range members {
					members[i] = g.controller(i).WithTimeout(patience)
				}
				sent, start := 0, time.Now()
				for i := 0; time.Since(start) < attack; i++ {
					if time.Since(start) < 5*time.Second { // while the cheaters take their places
						before.trade(ctx, i%honest, members[i%honest])
					} else {
						tally.trade(ctx, i%honest, members[i%honest])
						sent++
					}
					time.Sleep(50 * time.Millisecond)
				}
				unsaved, median, p99, _ := tally.finish()
				before.finish()
				stop()
				storm.running.Wait()
				t.Logf("honest: %d of %d got no receipt in %v; the others waited %v, p99 %v;%s", unsaved, sent, patience, median, p99, g.setbacksSoFar())
				t.Logf("cheaters: %d trades ended in doubt, %d were turned away, %d were blamed or throttled", storm.doubted.Load(), storm.refused.Load(), storm.blamed.Load())
				if unsaved > 0 || p99 > 2*time.Second {
					t.Errorf("%d of %d honest trades got no receipt in %v, and the slowest 1%% of the rest waited %v", unsaved, sent, patience, p99)
				}
			})
		})
	}
}

// A cheaterStorm is the cheaters. Each trade is offered in the name of one after another, until one is let in.
type cheaterStorm struct {
	running                  sync.WaitGroup
	doubted, refused, blamed atomic.Int64
}

func (s *cheaterStorm) start(ctx context.Context, t *testing.T, g *controllerGrid, first, count, spoilt int) {
	author := g.controller(first)
	splitter, err := author.Splitter(ctx)
	must(t, err)
	// The same splits do again and again, since none is ever saved. Their size is one that no honest trade has.
	splits := make([][]byte, 40_000)
	var making sync.WaitGroup
	for w := range 8 {
		making.Go(func() {
			for i := w; i < len(splits); i += 8 {
				d, err := author.Prepare(author.Address(), make([]byte, 300))
				must(t, err)
				split := splitter.Split(d)
				split.Sealed[spoilt][0]++
				splits[i] = wire.Marshal(split)
			}
		})
	}
	making.Wait()
	for _, p := range g.Gateways {
		gateway := api.NewClientOver(g.sockets(first).Dial, api.Audience{Ledger: g.Genesis.ID(), Gateway: p.Key}, p.Address)
		var names []*api.Credential
		for _, keys := range g.keys[first : first+count] {
			names = append(names, api.NewCredential(keys.Signer()))
		}
		idle := make(chan []byte, len(splits))
		for _, split := range splits {
			idle <- split
		}
		var full atomic.Int64 // when a trade was last turned away in every name
		offer := func(split []byte) {
			defer func() { idle <- split }()
			for i := 0; ctx.Err() == nil; {
				switch _, err := gateway.Submit(ctx, names[i], split); {
				case errors.Is(err, code.Overloaded):
					s.refused.Add(1)
					i++
					if i == len(names) {
						full.Store(time.Now().UnixNano())
						return
					}
				case errors.Is(err, code.Unavailable):
					s.doubted.Add(1)
					i = 0
				case ctx.Err() == nil:
					s.blamed.Add(1)
					return
				}
			}
		}
		s.running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				offers := 200
				if time.Since(time.Unix(0, full.Load())) < 100*time.Millisecond {
					offers = 1
				}
				for range min(offers, len(idle)) {
					split := <-idle
					s.running.Go(func() { offer(split) })
				}
			}
		})
	}
}
