package node

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/bubble"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/disk/disktest"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/ledger/ledgertest"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/wire"
)

// A stalling network serves a ledger's blocks and manifests. The first f nodes that
// are called with one method are liars, and never answer it.
type stalling struct {
	peer.Network
	ledger *ledgertest.Ledger
	method peer.Method

	mu    sync.Mutex
	liars map[sign.PublicKey]bool
}

func (*stalling) Expect(map[sign.PublicKey]string) {}

func (n *stalling) lies(key sign.PublicKey) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.liars) < n.ledger.State.Committee.Size().Threshold()-1 {
		n.liars[key] = true
	}
	return n.liars[key]
}

func (n *stalling) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	var height remote.Height
	var id batch.ID
	switch {
	case m == n.method && n.lies(to.Key):
		<-ctx.Done()
		return nil, ctx.Err()
	case m == remote.Block && wire.Unmarshal(request, &height) == nil:
		return wire.Marshal(n.ledger.Blocks[height-1]), nil
	case m == remote.Manifest && wire.Unmarshal(request, &id) == nil:
		return wire.Marshal(n.ledger.Manifests[id]), nil
	}
	return nil, code.Unavailable
}

// The order in which a node asks others is public, so liars can be the first in it.
func TestLiarsThatStallCannotKeepANodeBehind(t *testing.T) {
	l := ledgertest.New(t, 64)
	l.Add(ledger.Proposal{Offers: []ledger.Offer{l.Offer(nil, l.Draft())}})
	for range 30 {
		l.Add(ledger.Proposal{})
	}
	for _, method := range []peer.Method{remote.Block, remote.Manifest} {
		history := emptyHistory(t)
		bubble.Test(t, func(t *testing.T) {
			// The time is simulated. It allows for a few searches past the liars, and not for one a block.
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			n := bare(l, l.State.Committee.Seats[0].Key)
			n.view.Store(n.newView(ledger.NewState(l.Genesis), nil, nil))
			n.ctx, n.store, n.Log, n.FS = ctx, history, slog.New(slog.DiscardHandler), disktest.NewMem()
			n.Network = &stalling{ledger: l, method: method, liars: map[sign.PublicKey]bool{}}
			n.metrics = newMetrics(n)
			n.raiseFloor(l.State.Tip.Height)
			n.running.Go(n.tendHistory)
			defer n.fetcher.Close()
			defer n.running.Close()
			defer cancel()
			if !await(ctx, &n.changed, time.Minute, func() bool { return n.now().Tip.Height == l.State.Tip.Height }) {
				t.Errorf("with liars that stall %s, the node has %d of %d blocks", method.Name, n.now().Tip.Height, l.State.Tip.Height)
			}
		})
	}
}
