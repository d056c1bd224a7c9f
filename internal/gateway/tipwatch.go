package gateway

import (
	"context"
	"crypto/rand"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/monotonic"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/crypto/digest"
)

const (
	// proofEvery is how long the ledger may be quiet before the gateway asks for a proof of its own accord.
	proofEvery = 10 * time.Second
	// unprovenFor is how long every proof must have failed before the gateway says that it is not ready.
	unprovenFor = 10 * time.Second
)

// A tipWatch knows whether a quorum of dealers votes, which their links alone do not show. Its times are monotonic.
type tipWatch struct {
	provenAt     atomic.Int64
	endedAt      atomic.Int64 // of the last proof, whatever came of it
	proving      atomic.Int32
	failingSince atomic.Int64 // 0 if the last proof succeeded
}

// note ends a proof that was counted in proving.
func (w *tipWatch) note(err error) {
	defer w.proving.Add(-1)
	w.endedAt.Store(monotonic.Now())
	if now := monotonic.Now(); err != nil {
		w.failingSince.CompareAndSwap(0, now)
	} else {
		w.provenAt.Store(now)
		w.failingSince.Store(0)
	}
}

// unproven reports whether members have long been unable to trade by name, which takes a proof of the tip.
func (w *tipWatch) unproven() bool {
	since := w.failingSince.Load()
	return since != 0 && monotonic.Since(since) >= unprovenFor
}

// watchTip keeps the verdict fresh while no member asks, until ctx ends.
func (g *gateway) watchTip(ctx context.Context) {
	for retry.Sleep(ctx, time.Second) {
		quiet := min(g.stillFor(), monotonic.Since(g.tips.provenAt.Load())) >= proofEvery
		rested := g.tips.proving.Load() == 0 && monotonic.Since(g.tips.endedAt.Load()) >= time.Second
		if g.ready.Load() && rested && (quiet || g.tips.failingSince.Load() != 0) {
			var challenge digest.Hash
			rand.Read(challenge[:])
			_, _, _ = g.challenges.Ask(ctx, challenge) // proveTip notes the result
		}
	}
}

// serving is what the gateway tells others of itself. It takes trades even while the tip is unproven, since liars may
// vote and not attest, and while its batches get no acks, since only a further batch can show that they do again.
func (g *gateway) serving() bool {
	return g.ready.Load() && !g.tips.unproven() && !g.unacked.Load() && !g.members.clock.wrong()
}
