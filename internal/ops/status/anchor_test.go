package status

import (
	"context"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/net/remote/remotetest"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/protocol/seal/sealtest"
)

// In a forkedNetwork one founder answers before the others, and has a committee of its own for one epoch.
type forkedNetwork struct {
	network
	chain *ledgertest.Ledger
	own   *ledger.ProvenCommittee
}

func (n forkedNetwork) Up(peer.Addr) bool { return true }

func (n forkedNetwork) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	lies := to.Key == n.chain.Genesis.Founders().Seats[0].Key
	if !lies && !retry.Sleep(ctx, 700*time.Millisecond) {
		return nil, code.Unavailable
	}
	proven := func(epoch uint64) *ledger.ProvenCommittee {
		if lies && epoch == n.own.Epoch {
			return n.own
		}
		return n.chain.Proven(epoch)
	}
	var epoch remote.Epoch
	var epochs ledger.Stretch
	switch {
	case m == remote.Committee && wire.Unmarshal(request, &epoch) == nil:
		return proven(uint64(epoch)).Encode(), nil
	case m == remote.Lineage && wire.Unmarshal(request, &epochs) == nil:
		return wire.Marshal(&ledger.Lineage{proven(epochs.To).Hash()}), nil
	}
	return remotetest.Handovers(n.chain, m, request)
}

// An anchor file, an anchor and a roster's pin are each made from a trail, and are then trusted for ever.
func TestOldVotingKeysPutNoCommitteeInAnAnchor(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.Handover()
	robbed := l.Proven(2)
	var stolen []*sign.PrivateKey
	for seat := range robbed.Seats {
		stolen = append(stolen, l.Keys(seat).Signing)
	}
	for range 3 {
		l.Handover()
	}
	closing := wire.Clone(l.Closing(2))
	for seat := range closing.Body.Next.Seats {
		closing.Body.Next.Seats[seat].Signing = sign.NewKey().Public()
	}
	closing.Header.Next = closing.Body.Next.Hash()
	closing.Seal = sealtest.Sign(ledger.SealChain(l.State.Ledger, robbed.Committee), stolen, closing.Header.Height, wire.Marshal(&closing.Header), nil)

	for name, c := range map[string]struct {
		own, surveyed *ledger.ProvenCommittee
		want          code.Code
	}{
		"old voting keys have fooled the survey": {robbed.Then(closing), robbed.Then(closing), code.BadCommittee},
		"the chain key cannot hold up an anchor": {l.Forge(5), l.Proven(5), ""},
	} {
		bubble.Test(t, func(t *testing.T) {
			wrong := 0
			for range 20 { // nodes take their turns at random
				o := &Observer{Genesis: l.Genesis, links: forkedNetwork{chain: l, own: c.own}, verifier: ledger.NewVerifier(l.Genesis)}
				if _, err := o.verifier.Resume(c.surveyed.Encode()); err != nil {
					t.Fatal(err)
				}
				if _, err := o.AnchorFile(t.Context()); code.Of(err) != c.want {
					wrong++
				}
			}
			if wrong > 0 {
				t.Errorf("%s: %d runs of 20 did not end with %q", name, wrong, c.want)
			}
		})
	}
}

// In a laggingNetwork the founder that answers first has not seen the anchor.
type laggingNetwork struct{ forkedNetwork }

func (n laggingNetwork) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Anchor && to.Key == n.chain.Genesis.Founders().Seats[0].Key {
		return wire.Marshal(new(remote.AnchorReply)), nil
	}
	if m == remote.Lineage {
		return remotetest.Handovers(n.chain, m, request)
	}
	return n.forkedNetwork.Call(ctx, to, m, request)
}

func TestANodeThatLagsHidesNoAnchor(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.Handover()
	l.Add(ledger.Proposal{Notes: []ledger.Note{l.Anchor(2)}})
	bubble.Test(t, func(t *testing.T) {
		for range 20 { // nodes take their turns at random
			o := &Observer{Genesis: l.Genesis, links: laggingNetwork{forkedNetwork{chain: l, own: l.Proven(2)}}, verifier: l.Verifier()}
			if f, err := o.AnchorFile(t.Context()); err != nil || f.Decree.AnchoredEpoch() != 2 {
				t.Fatalf("the file does not rest on the anchor: %v", err)
			}
			if trail, err := o.AnchoredTrail(t.Context()); err != nil || len(trail.Since) > 0 {
				t.Fatalf("the anchored committee would be anchored again: %v", err)
			}
		}
	})
}
