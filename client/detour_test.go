package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

// besideTwoLiars returns a way to save for a member with no tokens, whom two gateways of three have just shed.
// The third takes 1.5 s over a trade. The next token comes after 24 s.
func besideTwoLiars(t *testing.T) (save func(timeout time.Duration) error) {
	l, m := bareMember()
	l.budget.credit(-budgetReserve, time.Now())
	l.gateways = []*gateway{{rank: 0}, {rank: 1}, {rank: 2}}
	lies := []error{code.Overloaded.After(maxRetryWait, "full"), code.Throttled.After(maxRetryWait, "bad shares")}
	for i, lie := range lies {
		m.windows[saving].begin(l.gateways[i], time.Now())
		m.windows[saving].end(l.gateways[i], lie, l.budget.backoff, time.Now())
	}
	return func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return saveAt(ctx, m, func(g *gateway) (time.Duration, error) {
			if int(g.rank) < len(lies) {
				return time.Millisecond, lies[g.rank]
			}
			return 1500 * time.Millisecond, nil
		})
	}
}

func TestAMembersOnlyTokenGoesToATradeWithTimeToUseIt(t *testing.T) {
	knownbug.Fails(t, 237, `nothing was saved in 30 s`, func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			save := besideTwoLiars(t)
			var saved atomic.Bool
			var trades sync.WaitGroup
			for range 60 {
				trades.Go(func() {
					if save(10*time.Second) == nil {
						saved.Store(true)
					}
				})
				time.Sleep(time.Second / 2)
			}
			if !saved.Load() {
				t.Error("nothing was saved in 30 s")
			}
			trades.Wait()
		})
	})
}
