package failover

import (
	"context"
	"errors"
	"time"

	"tidewater.example/sealed/internal/base/code"
)

// quorumWait is how many times the Patience a stream waits for a quorum of dealers
// to answer its challenge. None does for a moment at each handover.
const quorumWait = 10

// WithQuorum is Call for an attempt that may need a quorum's word. It fails
// with Unconfirmed if no gateway that answers can get that. A gateway that is still
// at work is waited for, so a liar cannot cut a slow and honest one short.
func WithQuorum[T any](ctx context.Context, m *Caller, onDoubt func(Doubt), attempt func(context.Context, *Gateway) (T, error)) (T, error) {
	patience := m.pool.patience
	giveUp := time.Now().Add(quorumWait * patience)
	p := Policy{Duty: Listing, Refusal: code.Unconfirmed, Grace: 2 * patience, OnDoubt: onDoubt}
	return Call(ctx, m, p, func(ctx context.Context, g *Gateway) (T, error) {
		value, err := attempt(ctx, g)
		switch {
		case !errors.Is(err, code.Unconfirmed):
			return value, err
		case time.Now().Before(giveUp):
			return value, code.Unconfirmed.After(patience/4, "no quorum of dealers answers")
		}
		return value, code.Unconfirmed.Errorf("no quorum of dealers answers")
	})
}
