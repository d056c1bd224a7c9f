package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// deadArchives are dealers that cannot serve the blocks below a height.
type deadArchives struct {
	*fakeDealers
	base atomic.Uint64
}

func (n *deadArchives) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	var r remote.BlocksRequest
	if m.ID == remote.Blocks.ID && wire.Unmarshal(request, &r) == nil && r.Height < n.base.Load() {
		time.Sleep(time.Millisecond)
		return nil, code.Unavailable
	}
	return n.fakeDealers.Call(ctx, to, m, request)
}

func TestAGatewayThatWasAwayNeedsNoArchive(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		dealers := &deadArchives{fakeDealers: r.fakeDealers}
		client := r.startGatewayOn(dealers)
		dealers.base.Store(4)
		time.Sleep(3 * time.Second) // until its open requests have ended
		for range 3 {
			r.trade(0)
			r.handOver()
		}
		began := time.Now()
		r.until(client, "the gateway has the sitting committee", func(s *api.StatusResponse) bool { return s.Epoch == 4 })
		_, err := r.submit(client, 0, r.split(r.draft(0)))()
		if r.must(err); time.Since(began) > 10*time.Second {
			t.Errorf("saving resumed after %v", time.Since(began))
		}
	})
}
