// Package remotetest serves a ledger in memory as a node would.
package remotetest

import (
	"cmp"
	"context"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// Serving returns a node that gives l's blocks one at a time, with their manifests.
// It fails if asked for one that l has yet to add.
func Serving(l *ledgertest.Ledger) remote.Node { return remote.Node{Network: network{Ledger: l}} }

type network struct {
	peer.Network
	*ledgertest.Ledger
}

func (n network) Call(_ context.Context, _ peer.Addr, _ peer.Method, request []byte) ([]byte, error) {
	var r remote.BlocksRequest
	if err := wire.Unmarshal(request, &r); err != nil {
		return nil, err
	}
	if r.Height > uint64(len(n.Blocks)) {
		return nil, code.Unavailable.Errorf("no such block")
	}
	b := n.Blocks[r.Height-1]
	reply := remote.BlocksReply{Tip: uint64(len(n.Blocks)), CaughtUp: true, Blocks: []ledger.Block{*b}}
	for _, e := range b.Body.Entries {
		reply.Batches = append(reply.Batches, remote.Attachment{Batch: e.Certificate.Batch, Manifest: *n.Manifests[e.Certificate.Batch]})
	}
	return wire.Marshal(&reply), nil
}

// A Dealer answers challenges as one that holds Blocks would. Only the closing
// blocks and the last one are needed.
type Dealer struct {
	Ledger digest.Hash
	Blocks []*ledger.Block
	Seat   int
	Key    *sign.PrivateKey // nil if it does not vote
}

// Tip returns the reply to an encoded remote.TipRequest.
func (d Dealer) Tip(request []byte) ([]byte, error) {
	var r remote.TipRequest
	if err := wire.Unmarshal(request, &r); err != nil {
		return nil, err
	}
	if closed := d.closings(); uint64(len(closed)) > r.Epoch {
		later, err := d.Committee(wire.Marshal(new(remote.Epoch(remote.LatestEpoch))))
		return wire.Marshal(&remote.TipReply{Later: later}), err
	}
	reply := remote.TipReply{Tip: d.Blocks[len(d.Blocks)-1].Sealed()}
	if d.Key != nil {
		height, root := reply.Tip.Header.Height, attest.Combine([]digest.Hash{r.Challenge}).Root()
		reply.Claim = &attest.TipClaim{
			Seat: d.Seat, Height: height, Inclusion: attest.Inclusion{Count: 1},
			Signature: d.Key.Sign(attest.TipDigest(d.Ledger, r.Epoch, height, root)),
		}
	}
	return wire.Marshal(&reply), nil
}

// Committee returns the reply to an encoded remote.Epoch.
func (d Dealer) Committee(request []byte) ([]byte, error) {
	var asked remote.Epoch
	if err := wire.Unmarshal(request, &asked); err != nil {
		return nil, err
	}
	closed := d.closings()
	epoch := cmp.Or(uint64(asked), uint64(len(closed)))
	if epoch == 0 || epoch > uint64(len(closed)) {
		return nil, code.Unavailable.Errorf("no such committee")
	}
	proven, err := ledger.Prove(epoch, func(epoch uint64) (*ledger.Block, error) { return closed[epoch], nil })
	return proven.Encode(), err
}

// Handovers returns the reply to a request for remote.Anchor, of which it has none, or for remote.Steps.
func (d Dealer) Handovers(g *genesis.Genesis, m peer.Method, request []byte) ([]byte, error) {
	if m.ID == remote.Anchor.ID {
		return wire.Marshal(new(remote.AnchorReply)), nil
	}
	var epochs ledger.Stretch
	closed := d.closings()
	if wire.Unmarshal(request, &epochs) != nil || epochs.To > uint64(len(closed)) {
		return nil, code.Unavailable.Errorf("no such steps")
	}
	steps, err := ledger.StepsOf(epochs, g.Founders(), func(epoch uint64) (*ledger.Block, error) { return closed[epoch], nil })
	return wire.Marshal(&steps), err
}

func (d Dealer) closings() []*ledger.Block {
	return slices.DeleteFunc(slices.Clone(d.Blocks), func(b *ledger.Block) bool { return !b.Header.Closes() })
}

// Handovers returns the reply of a node that holds l to a request for remote.Anchor, remote.Steps or remote.Lineage.
func Handovers(l *ledgertest.Ledger, m peer.Method, request []byte) ([]byte, error) {
	if m.ID == remote.Anchor.ID {
		return wire.Marshal(&remote.AnchorReply{Decree: l.State.Anchor}), nil
	}
	var epochs ledger.Stretch
	if err := wire.Unmarshal(request, &epochs); err != nil {
		return nil, err
	}
	if epochs.To > l.State.Committee.Epoch {
		return nil, code.Unavailable.Errorf("no such committee")
	}
	if m.ID == remote.Steps.ID {
		return wire.Marshal(new(l.Steps(epochs))), nil
	}
	var lineage ledger.Lineage
	for epoch := epochs.From; epoch < epochs.To; epoch++ {
		lineage = append(lineage, l.Named(epoch+1))
	}
	return wire.Marshal(&lineage), nil
}
