package agent

import (
	"context"
	"sync"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/retry"
)

// pledgeHealth says whether the ledger saves the pledges that new offers need. A failed pledge is not queued, and a controller
// may make no offer while health fails. So the agent tries a pledge of its own from the first failure until the first success.
type pledgeHealth struct {
	doubted chan struct{} // has room for one signal

	mu      sync.Mutex
	inDoubt bool  // a pledge has failed since the last that was saved
	failure error // of the last such pledge that had its whole time
}

// note takes the result of a pledge. One that was cut short, as by a caller who left, only raises a doubt.
func (h *pledgeHealth) note(err error, cutShort bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case err == nil:
		h.inDoubt, h.failure = false, nil
		return
	case concernsOnlyKey(err):
		return
	case !cutShort:
		h.failure = err
	}
	h.inDoubt = true
	select {
	case h.doubted <- struct{}{}:
	default:
	}
}

func (h *pledgeHealth) isInDoubt() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.inDoubt
}

// fault returns why new offers fail, or nil.
func (h *pledgeHealth) fault() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.failure == nil || blocks(h.failure) {
		return h.failure
	}
	return client.ErrUnavailable.Errorf("the ledger is not saving this member's pledges, so no new offer can be signed (%v)", withoutTradeID(h.failure))
}

// keepChecking settles each doubt, until the context ends. Its attempts are at least the backlog's gap apart,
// and share one key, so an outage costs the ledger at most one trade for each agent.
func (h *pledgeHealth) keepChecking(ctx context.Context, gap func() time.Duration, newKey func() string, pledge func(context.Context, string) error) {
	for {
		select {
		case <-h.doubted:
		case <-ctx.Done():
			return
		}
		key := newKey()
		for pause := leastCensusPause; ; pause = min(2*pause, mostUnhealthyPause) {
			least := max(pause, gap())
			if !retry.Sleep(ctx, least+random.Duration(least)) || !h.isInDoubt() {
				break
			}
			err := pledge(ctx, key)
			if concernsOnlyKey(err) { // that is an answer too
				err = nil
			}
			h.note(err, ctx.Err() != nil)
		}
	}
}

// pledgeNothing pledges a key that no offer has.
func (a *Agent) pledgeNothing(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := a.savePledge(ctx, key, deal.Terms{})
	return err
}

// renewFailedPledge tries a pledge now if the last one stands in health's way, since its cause may be mended.
func (a *Agent) renewFailedPledge(ctx context.Context) {
	if a.pledges.fault() == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, censusPatience)
	defer cancel()
	a.pledges.note(a.pledgeNothing(ctx, a.member.NewKey()), true)
}

func concernsOnlyKey(err error) bool { return client.IsRefusal(err) || client.CodeOf(err).Final() }
