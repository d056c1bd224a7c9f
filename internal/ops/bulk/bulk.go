// Package bulk does one thing to each of many deals, so that a deal for which it fails holds up no other.
package bulk

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
)

// atOnce bounds the deals in hand. Each waits for one read and two saves in turn.
const atOnce = 64

// A Ledger is asked for its roster to learn whether it answers at all.
type Ledger interface {
	RosterInForce(context.Context) (*client.Roster, client.RosterRef, error)
}

// Each calls do for each deal, with a time limit for each, and returns the outcomes in order.
//
// An error cannot tell a deal that is out of reach from a ledger that is. So after a failure Each asks the ledger, and goes on
// if that answers. Otherwise it returns the ledger's error, which is also the outcome of the deals that it has not tried.
func Each[Deal any](ctx context.Context, ledger Ledger, deals []Deal, timeout time.Duration, do func(context.Context, Deal) error) (outcomes []error, _ error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var asking sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(atOnce)
	outcomes = make([]error, len(deals))
	for i, d := range deals {
		workers.Go(func() error {
			outcomes[i] = context.Cause(ctx)
			if outcomes[i] != nil {
				return nil
			}
			outcomes[i] = within(ctx, timeout, func(ctx context.Context) error { return do(ctx, d) })
			isOwn := outcomes[i] == nil || errors.Is(outcomes[i], client.ErrWrittenOff)
			if isOwn || !asking.TryLock() { // one question serves all that fail meanwhile
				return nil
			}
			defer asking.Unlock()
			if err := within(ctx, timeout, func(ctx context.Context) error { return answers(ctx, ledger) }); err != nil {
				stop(err)
			}
			return nil
		})
	}
	workers.Wait() // no worker returns an error
	return outcomes, context.Cause(ctx)
}

func answers(ctx context.Context, ledger Ledger) error {
	_, _, err := ledger.RosterInForce(ctx)
	return err
}

func within(ctx context.Context, timeout time.Duration, do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return do(ctx)
}
