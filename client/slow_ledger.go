package client

import (
	"context"
	"slices"
	"time"
)

const (
	// largeSplit is the size above which an attempt has twice the time. Its hedges may be sharing a narrow link with it.
	largeSplit = 32 << 10
	// longestSubmit ends an attempt to save, however slow the whole ledger is.
	longestSubmit = 4 * callTimeout
)

// limitSubmit runs a call that sends a split of some size to g, and ends it as timed out once waiting is of no more use.
func (l *Ledger) limitSubmit(ctx context.Context, g *gateway, size int, submit func(context.Context) error) error {
	began, limit := time.Now(), callTimeout
	if size > largeSplit {
		limit *= 2
	}
	call, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	watch := time.AfterFunc(limit, func() {
		for time.Since(began) < longestSubmit && l.slowEverywhere(g, began) && call.Err() == nil {
			outlasts(call, time.Second)
		}
		giveUp(errNoAnswer)
	})
	defer watch.Stop()
	err := submit(call)
	if err != nil && context.Cause(call) == errNoAnswer {
		return context.DeadlineExceeded
	}
	return err
}

// slowEverywhere reports whether a trade that g has had since some time would fare no better elsewhere: trades are usually slow,
// no other gateway is idle and in good standing, and none has gone on serving through a long silence of this one.
//
// To end such an attempt would throw its receipt away, and shun a gateway that is not at fault. Once all
// are shunned, each repeat costs a token, so a busy member would get few receipts though its trades are saved.
func (l *Ledger) slowEverywhere(g *gateway, since time.Time) bool {
	heard := later(since, g.health[saving].get().won)
	better := func(other *gateway) bool {
		s := other.health[saving].get()
		return other != g && (s.fit() && s.calls == 0 || s.won.Sub(later(heard, s.serving)) >= callTimeout)
	}
	return l.usual[saving].get(l.options.Patience) > l.options.Patience && !slices.ContainsFunc(l.inUse(), better)
}
