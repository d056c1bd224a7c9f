package node

import (
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/handover"
	"tidewater.example/sealed/internal/store"
)

// An epoch's secrets leave the disk as soon as the next committee has signed a block.
// Its term goes on for a grace, with the keys in memory alone, so that readers can
// finish by key shares. Neither step waits for a sync or for the node's other work, which
// a slow disk can hold up for longer. A restart ends the grace, at a cost only of time.
const grace = 10 * time.Second

// beginGrace is told the epoch of each sealed block, before that waits for the disk:
// the seal is proof enough, and the close of the epoch before is durable.
func (n *node) beginGrace(signed uint64) {
	if signed == n.signed.Load() {
		return
	}
	for _, t := range n.terms.all() {
		if t.scope.Epoch < signed {
			t.endAfter(grace)
		}
	}
	n.signed.Store(signed)
	n.running.Go(func() { n.must(n.keyring.Retire(signed), "erasing old secrets") })
	n.running.Go(func() {
		// After a restart there may be key shares whose term was never opened.
		if follow.Sleep(n.ctx, grace) {
			n.must(n.sweepKeyShares(func(epoch uint64) bool { return epoch >= signed }), "removing old key shares")
		}
	})
	n.changed.raise()
}

// endTerms ends the terms that have neither keys nor a grace, and removes whatever
// an earlier run left of past epochs.
func (n *node) endTerms(p *handover.Participant, v *view) error {
	held := p.Epochs()
	for _, t := range n.terms.all() {
		if !slices.Contains(held, t.scope.Epoch) {
			t.endAfter(0)
		}
	}
	err := n.sweepKeyShares(func(epoch uint64) bool { return epoch >= v.Committee.Epoch || slices.Contains(held, epoch) })
	if err != nil || v.Committee.Epoch == 0 {
		return err
	}
	return n.destroyFoundingKey()
}

// sweepKeyShares removes those that are not wanted, and that no term will remove.
func (n *node) sweepKeyShares(wanted func(epoch uint64) bool) error {
	keep := func(epoch uint64) bool { return wanted(epoch) || n.term(epoch) != nil }
	return store.DestroyKeyShares(n.FS, n.FS.PathJoin(n.Dir, KeySharesDir), keep)
}

// endAfter leaves nothing of the term, after a wait. Only the first call counts.
func (t *term) endAfter(wait time.Duration) {
	if t.ending.Swap(true) {
		return
	}
	n := t.node
	n.running.Go(func() {
		if t.keys.Delivery != nil { // or else it has nothing to serve
			follow.Sleep(n.ctx, wait)
		}
		var forgetting sync.WaitGroup
		forgetting.Go(t.forget)
		err := t.keyShares.Destroy()
		forgetting.Wait()
		if n.terms.remove(t); n.must(err, "ending a term") == nil {
			n.Log.Info("destroyed the secrets of an epoch", "epoch", t.scope.Epoch)
		}
	})
}
