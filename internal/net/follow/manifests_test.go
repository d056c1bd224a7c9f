package follow_test

import (
	"context"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// A farNode serves manifests, and takes a round trip of 200 ms over each call.
type farNode struct {
	peer.Network
	manifests map[batch.ID]*batch.Manifest
}

func (n farNode) Call(ctx context.Context, _ peer.Addr, _ peer.Method, request []byte) ([]byte, error) {
	if !retry.Sleep(ctx, 200*time.Millisecond) {
		return nil, ctx.Err()
	}
	return wire.Marshal(n.manifests[batch.ID(request)]), nil
}

// A gateway allows ten seconds for a block and its manifests. A block that it cannot
// fetch in that time would stop every stream that has to pass it, for good.
func TestTheManifestsOfAFullBlockTakeFewRoundTrips(t *testing.T) {
	l := ledgertest.New(t, 4)
	var p ledger.Proposal
	for range ledger.MaxEntries {
		p.Offers = append(p.Offers, l.Offer(nil, l.Draft()))
	}
	b := l.Add(p)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		from := remote.Node{Network: farNode{manifests: l.Manifests}}
		manifests, err := follow.Manifests(ctx, from, l.State.Scope(b.Header.Epoch), b, new(remote.BlocksReply), 8)
		if err != nil || len(manifests) != ledger.MaxEntries {
			t.Fatalf("%d manifests, and %v", len(manifests), err)
		}
		for i, m := range manifests {
			if m.ID(0) != p.Offers[i].Manifest.ID(0) {
				t.Errorf("entry %d has another batch's manifest", i)
			}
		}
	})
}
