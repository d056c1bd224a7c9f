//go:build !race

package sim

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// Each controller has its own client, and makes one trade by name during a handover. Some so ask for
// the tip just as the epoch closes. None may be failed for that, and so turn to another gateway.
func TestAClosingSendsNoControllerToAnotherGateway(t *testing.T) {
	t.Parallel()
	const controllers, oneWay = 150, 10 * time.Millisecond
	latency := func(_, _ netip.Addr) time.Duration { return oneWay }
	Run(t, Options{Seats: 4, Pool: 3, Gateways: 2, Latency: latency}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		seed, err := c.Seed()
		must(t, err)
		keys, roster := seed.Members(1)[0], r.member.Ledger().Roster()
		card, _ := roster.ByKey(keys.Address().Sign)
		var dials atomic.Int64
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			dials.Add(1)
			return c.members.Dial(ctx, address)
		}
		members := make([]*client.Member, controllers)
		for i := range members {
			l, err := client.Connect(c.Genesis, client.Options{Roster: roster, Dial: dial})
			must(t, err)
			defer l.Close()
			members[i] = l.Member(keys)
			_, err = members[i].Splitter(c.Context())
			must(t, err)
		}
		epochs := make([]uint64, controllers)
		slowestTrade := func() time.Duration {
			var trading sync.WaitGroup
			took := make([]time.Duration, controllers)
			for i, m := range members {
				trading.Go(func() {
					began := time.Now()
					to, err := m.Resolve(c.Context(), card.Name)
					must(t, err)
					receipt, err := m.Submit(c.Context(), to, []byte{1})
					must(t, err)
					took[i], epochs[i] = time.Since(began), receipt.Epoch
				})
				time.Sleep(20 * time.Millisecond)
			}
			trading.Wait()
			return slices.Max(took)
		}

		usual := slowestTrade()
		dials.Store(0)
		r.callRound()
		closing := slowestTrade()
		if epochs[0] != 1 || epochs[controllers-1] != 2 {
			t.Fatalf("the trades were to span a closing, and have the epochs %v", epochs)
		}
		t.Logf("the slowest trade took %v without a handover, and %v with one", usual, closing)
		if dials.Load() > 0 {
			t.Errorf("controllers made %d new connections", dials.Load())
		}
	})
}

// spareLinks is a network that notes to whom a node has dialled the lane of spares.
type spareLinks struct {
	peer.Network
	from    sign.PublicKey
	dialled *sync.Map
}

func (n spareLinks) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m.ID == remote.Status.ID && m.Lane == remote.Spare.Lane {
		n.dialled.Store([2]sign.PublicKey{n.from, to.Key}, true)
	}
	return n.Network.Call(ctx, to, m, request)
}

func TestWinnersDialForSparesDuringTheNotice(t *testing.T) {
	t.Parallel()
	var dialled sync.Map
	wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
		return spareLinks{links, p.Key, &dialled}
	}
	Run(t, Options{Seats: 4, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		r.earnANotice()
		r.earnANotice() // in its last fifth every winner now takes a step
		dialled.Clear()
		r.callRound()
		r.require("the closing", func() bool { return r.furthest().Status().Epoch == 2 })
		for _, from := range c.Nodes() {
			for _, to := range c.Nodes() {
				if _, done := dialled.Load([2]sign.PublicKey{from.Key, to.Key}); !done && from != to {
					t.Errorf("%s has not dialled %s", from.Name, to.Name)
				}
			}
		}
	})
}
