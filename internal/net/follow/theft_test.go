package follow

import (
	"context"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/net/remote/remotetest"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// A pastForger is a node with old shares of the chain key. It has forged a committee that
// has left, and by that committee's seal a block whose registry counts one decree too many.
type pastForger struct {
	peer.Network
	*ledgertest.Ledger
	block    *ledger.Block
	sealedBy *ledger.ProvenCommittee
	record   ledger.RegistryRecord
}

func forgePast(l *ledgertest.Ledger, height uint64) *pastForger {
	n := &pastForger{Ledger: l, record: *l.State.RegistryRecord()}
	n.record.Decrees++
	n.block, n.sealedBy = l.ForgeBlock(height, n.record.Digest())
	return n
}

func (n *pastForger) Call(_ context.Context, _ peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	switch m {
	case remote.Committee:
		return n.sealedBy.Encode(), nil
	case remote.Registry:
		var proof ledger.RegistryProof
		proof.Header, proof.Seal, proof.Record = n.block.Header, n.block.Seal, n.record
		return wire.Marshal(&proof), nil
	}
	return remotetest.Handovers(n.Ledger, m, request)
}

// Just after a handover, the tip is a block of a committee that has left.
func TestTheChainKeyForgesNoRegistryBesideAClosingBlock(t *testing.T) {
	t.Parallel()
	l := ledgertest.Old(t, 4, 5)
	tip := &l.Closing(4).Header
	thief := remote.Node{Network: forgePast(l, tip.Height)}
	if _, err := Registry(t.Context(), thief, l.Verifier(), tip, remote.RegistryRequest{}); err == nil {
		t.Error("the thief's registry was taken")
	}
}

func TestTheChainKeyForgesNoBlockForAFollowerThatIsBehind(t *testing.T) {
	t.Parallel()
	l := ledgertest.Old(t, 4, 5)
	naming := l.Closing(4)
	for _, height := range []uint64{l.Closing(3).Header.Height, naming.Header.Height} {
		var given []ledger.Header
		follower := &tail{verifier: l.Verifier(), height: height - 1}
		follower.Block = func(b *ledger.Block, _ *committee.Committee) { given = append(given, b.Header) }
		honest := &pastForger{Ledger: l, block: naming, sealedBy: l.Proven(4)}
		for _, n := range []*pastForger{forgePast(l, height), honest} {
			reply := &remote.BlocksReply{Tip: naming.Header.Height, Blocks: []ledger.Block{*n.block}}
			if _, err := follower.take(t.Context(), remote.Node{Network: n}, n.block.Header.Height, reply); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Equal(given, []ledger.Header{naming.Header}) {
			t.Errorf("with block %d forged, the follower was given %d blocks, and not the true one alone", height, len(given))
		}
	}
}

// A node that could move the pin further could then pass off a false committee for an epoch in between.
func TestNextMovesThePinByOneHandoverAtMost(t *testing.T) {
	t.Parallel()
	l := ledgertest.Old(t, 4, 5)
	l.Add(ledger.Proposal{Notes: []ledger.Note{l.Anchor(5)}})
	v := ledger.NewVerifier(l.Genesis)
	_, err := Next(t.Context(), remote.Node{Network: &pastForger{Ledger: l, sealedBy: l.Proven(5)}}, v)
	if err == nil || v.Pin().Epoch != 0 {
		t.Errorf("the pin is of epoch %d (%v)", v.Pin().Epoch, err)
	}
}
