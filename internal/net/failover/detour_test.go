package failover

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

// besideTwoLiars returns a way to save for a member with no tokens, whom two gateways of three have just shed.
// The third takes 1.5 s over a trade. The next token comes after 24 s.
func besideTwoLiars(t *testing.T) (save func(timeout time.Duration) error) {
	l, m := bareMember()
	l.Budget.Credit(-budgetReserve, time.Now())
	l.gateways = []*Gateway{{rank: 0}, {rank: 1}, {rank: 2}}
	lies := []error{code.Overloaded.After(maxRetryWait, "full"), code.Throttled.After(maxRetryWait, "bad shares")}
	for i, lie := range lies {
		m.windows[Saving].of(l.gateways[i]).calls++
		m.windows[Saving].end(l.gateways[i], lie, &l.Budget, time.Now())
	}
	return func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return saveAt(ctx, m, func(g *Gateway) (time.Duration, error) {
			if int(g.rank) < len(lies) {
				return time.Millisecond, lies[g.rank]
			}
			return 1500 * time.Millisecond, nil
		})
	}
}

func TestAMembersOnlyTokenGoesToATradeWithTimeToUseIt(t *testing.T) {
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
}

// In a burst, a member hedges its proof of the tip and then its trade, before its gateway refuses that.
func TestSpentHedgesDoNotPutOffAFirstDetour(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l, m := bareMember()
		l.gateways = []*Gateway{{rank: 0}, {rank: 1}}
		began := time.Now()
		l.Budget.Credit(-2, began)
		err := saveAt(t.Context(), m, func(g *Gateway) (time.Duration, error) {
			if g.rank == 0 {
				return 0, code.Overloaded.After(5*time.Second, "full")
			}
			return prompt, nil
		})
		if took := time.Since(began); err != nil || took != prompt {
			t.Errorf("the trade ended after %v with %v", took, err)
		}
	})
}

// firstReceipt returns how long a member with no tokens waits for a receipt from the last gateway that it tries, which takes 1.5 s
// over a trade. Each of the others treats its nth attempt as the lie says. The member gives up after five minutes.
func firstReceipt(t *testing.T, liars int, every, timeout time.Duration, lie func(nth int) (time.Duration, error)) (waited time.Duration) {
	bubble.Test(t, func(t *testing.T) {
		l, m := bareMember()
		l.SpendAllTokens()
		for i := range liars + 1 {
			l.gateways = append(l.gateways, &Gateway{rank: uint64(i)})
		}
		ctx, stop := context.WithTimeout(t.Context(), 5*time.Minute)
		defer stop()
		var mu sync.Mutex
		lies := make(map[*Gateway]int)
		attempt := func(ctx context.Context, g *Gateway) (none struct{}, err error) {
			takes := 1500 * time.Millisecond
			mu.Lock()
			honest := lies[g] == 0 && len(lies) == liars
			if !honest {
				lies[g]++
				takes, err = lie(lies[g])
			}
			mu.Unlock()
			if retry.Sleep(ctx, takes) && honest {
				stop()
			}
			return none, cmp.Or(ctx.Err(), err)
		}
		var trades sync.WaitGroup
		began := time.Now()
		for ctx.Err() == nil {
			trades.Go(func() { Call(ctx, m.WithTimeout(timeout), Policy{Duty: Saving}, attempt) })
			retry.Sleep(ctx, every)
		}
		waited = time.Since(began)
		trades.Wait()
	})
	return waited
}

func TestGatewaysThatPleadOverloadHoldAMemberForATurnEach(t *testing.T) {
	const s = time.Second
	pleads := func(takes, asks time.Duration) func(int) (time.Duration, error) {
		return func(int) (time.Duration, error) { return takes, code.Overloaded.After(asks, "full") }
	}
	for name, lie := range map[string]func(nth int) (time.Duration, error){
		"ask for a minute":   pleads(s/100, time.Minute),
		"ask for a turn":     pleads(s/100, 4*s),
		"ask for no wait":    pleads(s/100, 0),
		"are slow to refuse": pleads(3*s, s),
		"plead, and then lie": func(nth int) (time.Duration, error) {
			if nth == 1 {
				return s / 100, code.Overloaded.After(s, "full")
			}
			return 450 * time.Millisecond, code.BadShare
		},
		"change their excuse": func(nth int) (time.Duration, error) {
			return s / 100, []error{code.BadShare, code.Overloaded.After(2*s, "full"), code.Throttled.After(2*s, "bad shares")}[nth%3]
		},
	} {
		for _, liars := range []int{1, 2, 5, 11} {
			for _, c := range []struct{ every, timeout time.Duration }{{s / 10, 10 * s}, {s / 2, 30 * s}, {5 * s, 5 * s}, {time.Hour, time.Hour}} {
				limit := 15*s + time.Duration(liars)*6*s
				if waited := firstReceipt(t, liars, c.every, c.timeout, lie); waited > limit {
					t.Errorf("%d gateways that %s held a member for %v. It saved every %v, with a timeout of %v", liars, name, waited, c.every, c.timeout)
				}
			}
		}
	}
}

func TestGatewaysThatHangCannotHoldAMemberWithShortTimeouts(t *testing.T) {
	hang := func(int) (time.Duration, error) { return CallTimeout, code.Unavailable }
	if waited := firstReceipt(t, 2, 5*time.Second, 5*time.Second, hang); waited > time.Minute {
		t.Errorf("two gateways that hang held a member for %v", waited)
	}
}
