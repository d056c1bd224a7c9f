package node

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/attest"
)

// attestInterval bounds a node's signatures of its tip to 50 a second, whoever asks.
const attestInterval = 20 * time.Millisecond

// awaitVoted waits for every block that this dealer has precommitted, because a
// block is sealed before most of its voters have stored it. It returns the dealer's
// term, and a view that holds those blocks and in which that term's epoch still sits.
// Only such a view is a ground for saying that something has not happened: once the
// epoch has closed, the next committee seals blocks that this dealer has no part in.
func (dl *dealer) awaitVoted(ctx context.Context) (*term, *view, error) {
	t := dl.rotation.term(dl.now().Committee.Epoch)
	if t == nil {
		return nil, nil, errNotVoting
	}
	e := t.engine.Load()
	if e == nil || !dl.answering.Load() {
		return nil, nil, errNotVoting
	}
	voted := e.Locked()
	if !await(ctx, &dl.changed, blockWait, func() bool { return dl.now().Tip.Height >= voted }) {
		return nil, nil, code.Unavailable.Errorf("block %d is undecided", voted)
	}
	v := dl.now()
	if v.Committee.Epoch != t.scope.Epoch {
		return nil, nil, code.Unavailable.Errorf("epoch %d has just closed", t.scope.Epoch)
	}
	return t, v, nil
}

var errNotVoting = code.Unavailable.Errorf("only a dealer that votes can say what the ledger lacks")

// sign signs with the term's voting key, unless that has been erased.
func (t *term) sign(h digest.Hash) (signature sign.Signature, ok bool) {
	t.running.Do(func() { signature, ok = t.keys.Signing.Sign(h), true })
	return signature, ok
}

// An attestedTip is a node's answer to one batch of challenges.
type attestedTip struct {
	remote.TipReply
	epoch uint64 // that sits after the tip
}

// attestTip returns the node's tip, with a claim that it is the last if the node is
// a dealer that can make one.
func (dl *dealer) attestTip(ctx context.Context, root digest.Hash) (*attestedTip, error) {
	t, v, err := dl.awaitVoted(ctx)
	if err != nil {
		v = dl.now()
	}
	a := &attestedTip{epoch: v.Committee.Epoch}
	if v.Tip.Height > 0 {
		b, err := dl.block(v.Tip.Height)
		if err != nil {
			return nil, err
		}
		a.Tip = b.Sealed()
	}
	if t != nil {
		if signature, ok := t.sign(attest.TipDigest(v.Ledger, a.epoch, v.Tip.Height, root)); ok {
			a.Claim = &attest.TipClaim{Seat: t.keys.Seat, Height: v.Tip.Height, Signature: signature}
		}
	}
	return a, nil
}

// tip answers a challenge, or proves the sitting committee to an asker that knows only an earlier one.
func (dl *dealer) tip(ctx context.Context, from peer.Caller, r *remote.TipRequest) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(dl.ctx, cancel)() // the batcher stops with the node
	a, inclusion, err := dl.challenges.Ask(ctx, r.Challenge)
	if err != nil {
		return nil, err
	}
	reply := remote.TipReply{Tip: a.Tip}
	switch {
	case r.Epoch < a.epoch:
		later, err := dl.server.serveCommittee(ctx, from, new(remote.Epoch(remote.LatestEpoch)))
		if err != nil {
			return nil, err
		}
		reply = remote.TipReply{Later: later}
	case r.Epoch == a.epoch && a.Claim != nil:
		reply.Claim = new(*a.Claim)
		reply.Claim.Inclusion = inclusion
	}
	return wire.Marshal(&reply), nil
}

// deny signs that a trade is not saved. Only gateways may ask, and each signature
// takes a turn among the questions.
func (dl *dealer) deny(ctx context.Context, from peer.Caller, r *remote.DenyRequest) ([]byte, error) {
	if err := dl.admitReader(from.Key); err != nil {
		return nil, err
	}
	// A dealer that can deny nothing still says that it has the trade.
	t, _, unsure := dl.awaitVoted(ctx)
	release, err := dl.takeQuestion(ctx, from.Key)
	if err != nil {
		return nil, err
	}
	defer release()
	_, saved, err := dl.store.Position(r.ID)
	switch {
	case err != nil:
		return nil, err
	case saved:
		return nil, code.Replayed.Errorf("the trade is saved")
	case unsure != nil:
		return nil, unsure
	}
	signature, ok := t.sign(attest.DenialDigest(t.scope.Ledger, t.scope.Epoch, r.ID, r.Challenge))
	if !ok || t.scope.Epoch != r.Epoch {
		return nil, code.Unavailable.Errorf("this node does not vote in epoch %d", r.Epoch)
	}
	return wire.Marshal(&signature), nil
}
