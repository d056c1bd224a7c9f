package follow_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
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
	err := follow.WalkPast(t.Context(), node, l.Genesis, 0, func(*ledger.Block, []*batch.Manifest) error {
		visited++
		return nil
	})
	if err != nil || visited != len(l.Blocks) {
		t.Errorf("visited %d of %d blocks: %v", visited, len(l.Blocks), err)
	}
}

// A slowArchive is a node whose archive fails each request for two minutes, and then takes 4 s over it.
// Its blocks come without manifests, as they do when the node's time for the reply has run out.
type slowArchive struct {
	peer.Network
	manifests map[batch.ID]*batch.Manifest
	asked     map[string]time.Time
	served    map[string]int
}

func (n slowArchive) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if n.asked[string(request)].IsZero() {
		n.asked[string(request)] = time.Now()
	}
	if !retry.Sleep(ctx, 4*time.Second) {
		return nil, ctx.Err()
	}
	if time.Since(n.asked[string(request)]) < 2*time.Minute {
		return nil, code.Unavailable.After(time.Second, "the archive does not supply that just now")
	}
	n.served[string(request)]++
	if m.ID == remote.Manifest.ID {
		return wire.Marshal(n.manifests[batch.ID(request)]), nil
	}
	var reply remote.BlocksReply
	data, err := n.Network.Call(ctx, to, m, request)
	err = errors.Join(err, wire.Unmarshal(data, &reply))
	reply.Batches = nil
	return wire.Marshal(&reply), err
}

func TestAWalkOutlastsASlowArchiveAndFetchesNothingTwice(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.Add(ledger.Proposal{Offers: []ledger.Offer{l.Offer(nil, l.Draft()), l.Offer(nil, l.Draft())}})
	bubble.Test(t, func(t *testing.T) {
		node := remotetest.Serving(l)
		archive := slowArchive{node.Network, l.Manifests, map[string]time.Time{}, map[string]int{}}
		node.Network = archive
		visited := 0
		err := follow.WalkPast(t.Context(), node, l.Genesis, 0, func(_ *ledger.Block, manifests []*batch.Manifest) error {
			visited += len(manifests)
			return nil
		})
		if err != nil || visited != 2 {
			t.Errorf("visited %d of 2 manifests: %v", visited, err)
		}
		for request, times := range archive.served {
			if times > 1 {
				t.Errorf("request %x was served %d times", request, times)
			}
		}
	})
}
