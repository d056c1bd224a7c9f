package node

import (
	"sync"
	"time"

	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/store"
)

// An epoch's secrets leave the disk as soon as its closing block is durable there. Its term
// goes on for a grace, with the keys in memory alone, so that readers can finish by key
// shares. Neither step waits for the node's other work, which a slow disk can hold up for
// longer. A restart ends the grace, at a cost only of time.
const grace = 10 * time.Second

// beginGrace starts the grace of every term before the sitting epoch.
func (n *node) beginGrace(sitting uint64) {
	for _, t := range n.terms.all() {
		if t.scope.Epoch < sitting {
			t.endAfter(grace)
		}
	}
	n.running.Go(func() { n.must(n.sweepKeyShares(sitting), "removing old key shares") })
}

// sweepKeyShares removes the key shares of past epochs that no term will remove, as after a restart.
func (n *node) sweepKeyShares(sitting uint64) error {
	keep := func(epoch uint64) bool { return epoch >= sitting || n.term(epoch) != nil }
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
		n.terms.remove(t)
		if n.must(err, "ending a term") == nil {
			n.Log.Info("destroyed the secrets of an epoch", "epoch", t.scope.Epoch)
		}
	})
}
