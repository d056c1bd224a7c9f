package node

import (
	"errors"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/catchup"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/signing"
	"tidewater.example/sealed/internal/storage/watermark"
)

// A node's data folder may come back old or empty, and nothing in it would show that. So the node
// keeps a watermark beside its key, and neither votes nor answers until it is level with that again.

// A keyKeeper is the keeper of the node's secrets, as far as the watermark needs it.
type keyKeeper interface {
	watermark.Keeper
	LastSeated() uint64
}

// openWatermark loads the watermark, and brings the files beside it level with the data folder.
func (n *node) openWatermark(folder watermark.Folder) error {
	if err := n.loadWatermark(folder, n.keeper); err != nil {
		return err
	}
	v := n.now()
	return errors.Join(n.backfill.noteDebt(), n.keepTip(v, v.block), n.hold(v.State))
}

// loadWatermark compares the data folder with the watermark, which must lie in the folder in which the keeper has looked for the key.
func (rp *replica) loadWatermark(folder watermark.Folder, keeper keyKeeper) (err error) {
	v, past := rp.now(), watermark.Mark{Signed: signing.SignedHeight(rp.FS, rp.engineDir())}
	if seated := keeper.LastSeated(); seated > 0 {
		past.Epochs = seated + 1
	}
	// The watermark is older than any block or signature, so if it is missing beside one, it was lost.
	past.Unsure = v.Tip.Height > 0 || past.Signed > 0 || past.Epochs > 0
	rp.mark, err = folder.Open(keeper, rp.Genesis.ID(), rp.self, past)
	if errors.Is(err, watermark.ErrForeign) {
		return code.BadConfig.Errorf("key: %v; check key, id and genesis in the config, and remove that file only if the node that wrote it will never run again", err)
	}
	if err != nil {
		return err
	}
	rp.before = rp.mark.Mark()
	if rp.before.Height > v.Tip.Height {
		rp.Log.Warn("the data folder lacks blocks that this node has held; it neither votes nor answers until it has caught up",
			"height", v.Tip.Height, "held", rp.before.Height, "decrees", v.Decrees, "decrees_seen", rp.before.Decrees)
	}
	switch {
	case !rp.before.Unsure:
	case rp.mark.StandsIn(): // no consent counts here, since the true watermark would miss the votes, and be trusted on its return
		rp.Log.Error("the key's folder has neither the key nor its watermark, so this node does not vote; "+
			"mount that volume or correct the config, and restart, or reset the key if both are lost", "key", rp.KeyFile)
	case signing.HasConsent(rp.FS, rp.engineDir(), v.Tip.Height+1):
		rp.Log.Error("trusting the data folder although the watermark is lost, as the operator has ordered", "height", v.Tip.Height)
		err = rp.mark.Confirm(v.Committee.Epoch)
	default:
		rp.Log.Warn("the watermark is lost, so the data folder may be old, and this node needs a quorum of other dealers to catch up",
			"file", rp.KeyFile+watermark.Suffix)
	}
	return err
}

// confirmWatermark ends the doubt after a lost watermark, once a survey bounds what the node can have signed.
// A stand-in waits for a key.
func (fo *follower) confirmWatermark(level, now catchup.Place) error {
	if !fo.mark.Mark().Unsure || fo.mark.StandsIn() || !level.Bounds(now) {
		return nil
	}
	defer fo.changed.Raise()
	return fo.mark.Confirm(now.Epoch)
}

// hold raises the watermark to a state whose blocks are durable. It comes before anyone is told of them.
func (rp *replica) hold(s *ledger.State) error {
	if rp.readOnly != nil {
		rp.noteDecrees(s.Decrees)
		rp.noteSealedIn(s.Tip.Epoch)
	}
	return rp.mark.Hold(s.Tip.Height, s.Decrees)
}

// keepTip puts a block beside the watermark, if the node is a dealer in v. It comes before hold.
func (rp *replica) keepTip(v *view, b *ledger.Block) error {
	if !v.dealer || b == nil {
		return nil
	}
	return rp.mark.SetTip(b.Header.Height, wire.Append(b.Body.Room(), b))
}

// keptTip returns the block that keepTip last put beside the watermark. The caller must check it.
func (rp *replica) keptTip() (*ledger.Block, error) {
	b := new(ledger.Block)
	return b, wire.Unmarshal(rp.mark.Tip(), b)
}

// restoreTip adds the block from beside the watermark, if the node comes to lack only that one.
// It has gone on from there, and so may not vote for it again, and no other honest dealer need have its seal.
func (fo *follower) restoreTip() {
	b, err := fo.keptTip()
	if err != nil {
		return
	}
	for {
		changed := fo.changed.Next()
		v := fo.now()
		if !fo.rolledBack(v) {
			return
		}
		if v.Tip.Height+1 >= b.Header.Height {
			if good, _ := v.Chain.CheckRun([]ledger.Block{*b}); good == 1 {
				fo.addSealed(b)
			}
			return
		}
		select {
		case <-changed:
		case <-fo.ctx.Done():
			return
		}
	}
}

// addSealed queues a checked block, as if it had been fetched.
func (fo *follower) addSealed(b *ledger.Block) {
	reply := &remote.BlocksReply{Blocks: []ledger.Block{*b}}
	_, _ = fo.takeBlocks(pulled{BlocksReply: reply, first: b.Header.Height}) // only a false block is refused
}

// rolledBack reports whether v is too far below the watermark for the node to vote, or to tell its height.
// It may lack the last block that it held: if every copy of that is lost, its voters decide it again.
func (rp *replica) rolledBack(v *view) bool {
	return v.Tip.Height+1 < max(rp.before.Height, rp.before.Signed) || v.Committee.Epoch+1 < rp.before.Epochs
}

// restored reports whether v has every block, and so every decree, that the node has ever held.
func (rp *replica) restored(v *view) bool { return v.Tip.Height >= rp.before.Height }

// mendWatermark puts back a watermark that was removed while the node ran.
func (rp *replica) mendWatermark() error {
	mended, err := rp.mark.Mend()
	if mended {
		rp.Log.Warn("the watermark was gone, and is written again", "file", rp.KeyFile+watermark.Suffix)
	}
	return err
}

// everyKey stands for the keys of a block with several revocations. Each decree names the
// block of the one before, so only an authority that works with the proposer can make one.
var everyKey group.Encoded

// precommitting notes the revocation, if any, in a block that the dealer is about to precommit.
// The block may be sealed, and the revocation confirmed, with no further word to this dealer.
func (rp *replica) precommitting(height uint64, b *ledger.Body) error {
	var revoked *group.Encoded
	for _, note := range b.Notes {
		switch d := note.Decree; {
		case d == nil || d.Act != ledger.RevokeGrant:
		case revoked == nil:
			revoked = &d.Grant.Key
		default:
			revoked = &everyKey
		}
	}
	return rp.mark.Precommit(height, revoked)
}

// revoking reports whether the dealer may have seen or precommitted a block after v that revokes a key's grants.
func (rp *replica) revoking(v *view, key group.Encoded) bool {
	if rp.lacksDecrees(v) {
		return true
	}
	m := rp.mark.Mark()
	if m.Revoking == v.Tip.Height+1 {
		return m.Revoked == key || m.Revoked == everyKey
	}
	return m.Revoking > v.Tip.Height // v has gone stale, and another revocation may lie between
}
