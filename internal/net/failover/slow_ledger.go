package failover

import (
	"context"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/monotonic"
	"tidewater.example/sealed/internal/base/retry"
)

const (
	// largeSplit is the size above which an attempt has twice the time. Its hedges may be sharing a narrow link with it.
	largeSplit = 32 << 10
	// longestSubmit ends an attempt to save, however slow the whole ledger is.
	longestSubmit = 4 * CallTimeout
)

// LimitSubmit runs a call that sends a split of some size to g, and ends it as timed out once waiting is of no more use.
func (l *Pool) LimitSubmit(ctx context.Context, g *Gateway, size int, submit func(context.Context) error) error {
	began, limit := time.Now(), CallTimeout
	if size > largeSplit {
		limit *= 2
	}
	call, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	watch := time.AfterFunc(limit, func() {
		for time.Since(began) < longestSubmit && l.slowEverywhere(g, began) && call.Err() == nil {
			retry.Sleep(call, time.Second)
		}
		giveUp(ErrNoAnswer)
	})
	defer watch.Stop()
	err := submit(call)
	if err != nil && context.Cause(call) == ErrNoAnswer {
		return context.DeadlineExceeded
	}
	return err
}

// slowEverywhere reports whether a trade that g has had since some time would fare no better elsewhere: trades are usually slow,
// no other gateway is idle and in good standing, and none has gone on serving through a long silence of this one.
//
// To end such an attempt would throw its receipt away, and shun a gateway that is not at fault. Once all
// are shunned, each repeat costs a token, so a busy member would get few receipts though its trades are saved.
func (l *Pool) slowEverywhere(g *Gateway, since time.Time) bool {
	heard := monotonic.Later(since, g.health[Saving].get().won)
	better := func(other *Gateway) bool {
		s := other.health[Saving].get()
		return other != g && (s.fit() && s.calls == 0 || s.won.Sub(monotonic.Later(heard, s.serving)) >= CallTimeout)
	}
	return l.usual[Saving].get(l.patience) > l.patience && !slices.ContainsFunc(l.InUse(), better)
}
