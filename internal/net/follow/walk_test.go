package follow_test

import (
	"context"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote/remotetest"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// A crowdedNetwork loses its link at every second call, as when other strangers displace it.
type crowdedNetwork struct {
	peer.Network
	calls int
}

func (n *crowdedNetwork) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	n.calls++
	if n.calls%2 == 0 {
		return nil, code.Unavailable.Errorf("no link: EOF")
	}
	return n.Network.Call(ctx, to, m, request)
}

func TestAWalkOutlastsADisplacedLink(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.Add(ledger.Proposal{Offers: []ledger.Offer{l.Offer(nil, l.Draft())}})
	node := remotetest.Serving(l)
	node.Network = &crowdedNetwork{Network: node.Network}

	visited := 0
	err := follow.Walk(t.Context(), node, l.Genesis, func(*ledger.Block, []*batch.Manifest) error {
		visited++
		return nil
	})
	if err != nil || visited != len(l.Blocks) {
		t.Errorf("visited %d of %d blocks: %v", visited, len(l.Blocks), err)
	}
}
