//go:build !race

package sim

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
)

// namedBeats keeps the beat that a gateway's last offer named.
type namedBeats struct {
	peer.Network
	last *atomic.Int64
}

func (n namedBeats) Send(to peer.Addr, m peer.Method, data []byte) {
	var o batch.Offer
	if m == remote.Certify && wire.Unmarshal(data, &o) == nil {
		n.last.Store(int64(o.Beat))
	}
	n.Network.Send(to, m, data)
}

func TestTwentyGatewaysBeatAsTheDealersHaveRoom(t *testing.T) {
	t.Parallel()
	const gateways = 20
	var beats [gateways]atomic.Int64
	Run(t, Options{
		Seats: 4, Gateways: gateways,
		Wrap: func(_ context.Context, p *Process, links peer.Network) peer.Network {
			if !p.IsGateway() {
				return links
			}
			return namedBeats{links, &beats[p.IP.As4()[3]]}
		},
	}, func(t *testing.T, c *Cluster) {
		g := startGrid(t, c, gateways)
		ctx, stop := context.WithCancel(t.Context())
		var saving sync.WaitGroup
		defer saving.Wait()
		defer stop()
		for i, gateway := range c.Gateways {
			m := g.controller(i).Via(gateway.Name)
			saving.Go(func() {
				for ctx.Err() == nil {
					_, err := m.Submit(t.Context(), m.Address(), []byte{1})
					must(t, err)
				}
			})
		}
		expect := func(after time.Duration, want time.Duration, why string) {
			t.Helper()
			time.Sleep(after)
			for i := range beats {
				if beat := time.Duration(beats[i].Load()); beat != want {
					t.Errorf("%s, the beat of gateway %d is %v", why, i, beat)
				}
			}
		}
		c.Nodes()[0].Load.Store(100)
		expect(8*time.Second, batch.ShortestBeat, "while a quorum has room")
		c.Nodes()[1].Load.Store(80)
		expect(3*time.Second, 2*batch.ShortestBeat, "once no quorum has")
		c.Nodes()[1].Load.Store(95)
		expect(3*time.Second, 2*batch.ShortestBeat, "while those that are full may be the liars and one more")
		c.Nodes()[2].Load.Store(95)
		expect(3*time.Second, batch.LongestBeat, "once most dealers are full")
	})
}
