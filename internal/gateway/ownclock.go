package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/net/remote"
)

const (
	// clockOff is less than tokens tolerate, so that a clock which refuses them cannot pass for right.
	clockOff = 5 * time.Minute
	// clockAskGap bounds how often the dealers are asked for their time, and how long they may take.
	clockAskGap = 2 * time.Second
)

// A clockWatch finds out that the gateway's own clock is wrong. That takes two witnesses, since either may be wrong
// itself: a member whose token is out of date by that clock, and the clocks of a quorum of dealers.
type clockWatch struct {
	refused  atomic.Bool // such a token has come since the last good one
	outvoted atomic.Bool // by the dealers, when they were last asked
}

func (w *clockWatch) wrong() bool { return w.refused.Load() && w.outvoted.Load() }

// watchClock asks the dealers while a member disagrees, until ctx ends.
func (g *gateway) watchClock(ctx context.Context) {
	for w := &g.members.clock; retry.Sleep(ctx, clockAskGap); {
		w.outvoted.Store(w.refused.Load() && g.clockIsOutvoted(ctx))
	}
}

func (g *gateway) clockIsOutvoted(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, clockAskGap)
	defer cancel()
	var asking sync.WaitGroup
	var differing atomic.Int32
	sitting := g.verifier.Latest()
	for _, dealer := range remote.Dealers(g.Network, sitting) {
		asking.Go(func() {
			if theirs, err := dealer.Clock(ctx); err == nil && time.Until(time.UnixMilli(int64(theirs.TimeMs))).Abs() > clockOff {
				differing.Add(1)
			}
		})
	}
	asking.Wait()
	return int(differing.Load()) >= sitting.Size().Quorum()
}
