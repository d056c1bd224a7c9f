package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/disk/disktest"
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
			n.running.Go(n.follower.tendHistory)
			defer n.sources.fetcher.Close()
			defer n.running.Close()
			defer cancel()
			if !await(ctx, &n.changed, time.Minute, func() bool { return n.now().Tip.Height == l.State.Tip.Height }) {
				t.Errorf("with liars that stall %s, the node has %d of %d blocks", method.Name, n.now().Tip.Height, l.State.Tip.Height)
			}
		})
	}
}

// No other node has the last block. The copy beside the watermark is taken only if it is sealed and comes next.
func TestADealerMendsItsLastBlockFromBesideItsWatermark(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.Add(ledger.Proposal{})
	l.Add(ledger.Proposal{})
	last := *l.Blocks[len(l.Blocks)-1]
	unsealed := last
	unsealed.Seal.Round++
	for name, c := range map[string]struct {
		kept   *ledger.Block
		mended bool
	}{
		"the last block":    {&last, true},
		"with a false seal": {&unsealed, false},
		"the block before":  {l.Blocks[len(l.Blocks)-2], false},
	} {
		t.Run(name, func(t *testing.T) {
			n := bare(l, l.State.Committee.Seats[0].Key)
			n.view.Store(n.newView(ledger.NewState(l.Genesis), nil, nil))
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			n.ctx, n.store, n.Log, n.FS = ctx, emptyHistory(t), slog.New(slog.DiscardHandler), disktest.NewMem()
			n.Network = &lacking{stalling{ledger: l}, last.Header.Height, cancel}
			n.metrics = newMetrics(n)
			defer n.sources.fetcher.Close()
			defer n.running.Close()
			n.raiseFloor(last.Header.Height)
			if err := errors.Join(n.mark.SetTip(c.kept.Header.Height, wire.Marshal(c.kept)), n.hold(l.State)); err != nil {
				t.Fatal(err)
			}
			for n.follower.fillHole() {
			}
			want := last.Header.Height
			if !c.mended {
				want--
			}
			if got := n.now().Tip.Height; got != want {
				t.Errorf("the node has %d blocks, want %d", got, want)
			}
		})
	}
}

// A lacking network serves every block but one, and reports a search for that one, which would never end.
type lacking struct {
	stalling
	height   uint64
	searched func()
}

func (n *lacking) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	var height remote.Height
	if m == remote.Block && wire.Unmarshal(request, &height) == nil && uint64(height) == n.height {
		n.searched()
		return nil, code.Unavailable
	}
	return n.stalling.Call(ctx, to, m, request)
}
