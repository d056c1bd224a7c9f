package node

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/handover"
	"tidewater.example/sealed/internal/store"
)

// An epoch's secrets leave the disk as soon as the next committee has signed a block.
// Its term goes on for a grace, with the keys in memory alone, so that readers can
// finish by key shares. The end of the grace thus needs no write that could be slow,
// and no date that could be wrong. A restart ends it early, which costs readers only time.
const grace = 10 * time.Second

// beginGrace is told the epoch of each sealed block, before that waits for the disk:
// the seal is proof enough, and the close of the epoch before is durable.
func (n *node) beginGrace(signed uint64) {
	if n.signed.Swap(signed) == signed {
		return
	}
	for _, t := range n.terms.all() {
		if t.scope.Epoch < signed {
			t.graceEnd()
		}
	}
	n.changed.raise()
}

// erasureDue reports whether the participant's next step will give up an epoch's keys.
func (n *node) erasureDue(p *handover.Participant) bool {
	return slices.ContainsFunc(p.Epochs(), func(epoch uint64) bool { return epoch < n.signed.Load() })
}

// endTerms sees off the terms whose secrets the participant has destroyed, and
// whatever an earlier run left of past epochs.
func (n *node) endTerms(p *handover.Participant, v *view) error {
	held := p.Epochs()
	for _, t := range n.terms.all() {
		if !t.ending && !slices.Contains(held, t.scope.Epoch) {
			t.ending = true
			t.stopVoting()
			n.running.Go(t.linger)
		}
	}
	keep := func(epoch uint64) bool {
		return epoch >= v.Committee.Epoch || slices.Contains(held, epoch) || n.term(epoch) != nil
	}
	if err := store.DestroyKeyShares(n.FS, n.FS.PathJoin(n.Dir, KeySharesDir), keep); err != nil || v.Committee.Epoch == 0 {
		return err
	}
	return n.destroyFoundingKey()
}

// linger serves out the grace, and then leaves nothing of the term.
func (t *term) linger() {
	n := t.node
	if t.keys.Delivery != nil { // or else it has nothing to serve
		follow.Sleep(n.ctx, time.Until(t.graceEnd()))
	}
	t.forget()
	err := t.keyShares.Destroy()
	if n.terms.remove(t); n.must(err, "ending a term") == nil {
		n.Log.Info("destroyed the secrets of an epoch", "epoch", t.scope.Epoch)
	}
}
