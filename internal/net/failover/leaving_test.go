package failover

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

// ringOf returns a member whose gateways have the ranks from 0 up.
func ringOf(gateways int) (*Pool, *Caller) {
	l, m := bareMember()
	for i := range gateways {
		l.gateways = append(l.gateways, &Gateway{rank: uint64(i)})
	}
	return l, m
}

// timeOf returns how long a call takes, each attempt of which is the given function.
func timeOf(t *testing.T, m *Caller, d Duty, attempt func(context.Context, *Gateway) error) time.Duration {
	began := time.Now()
	_, err := Call(t.Context(), m, Policy{Duty: d}, func(ctx context.Context, g *Gateway) (none struct{}, _ error) {
		return none, attempt(ctx, g)
	})
	if err != nil {
		t.Error(err)
	}
	return time.Since(began)
}

func TestALiarThatNamesOneCommitteeAtATimeHoldsNoCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, m := ringOf(3)
		var named atomic.Int64
		took := timeOf(t, m, Reading, func(ctx context.Context, g *Gateway) error {
			if g.rank == 0 && retry.Sleep(ctx, 350*time.Millisecond) && named.Add(1) <= 96 {
				return ErrAgain
			}
			return ctx.Err()
		})
		if took > time.Second {
			t.Errorf("the read took %v", took)
		}
	})
}

func TestAMemberLeavesAGatewayThatHoldsAnyStepOfATrade(t *testing.T) {
	const ms = time.Millisecond
	honest := map[Duty]time.Duration{Proving: 50 * ms, Saving: prompt}
	for name, lying := range map[string]map[Duty]time.Duration{
		"the proof":     {Proving: 490 * ms, Saving: prompt},
		"each a little": {Proving: 300 * ms, Saving: 490 * ms},
	} {
		bubble.Test(t, func(t *testing.T) {
			_, m := ringOf(3)
			var took time.Duration
			for range 5 {
				took = 0
				for _, step := range []Duty{Proving, Saving} {
					took += timeOf(t, m, step, func(ctx context.Context, g *Gateway) error {
						retry.Sleep(ctx, map[bool]time.Duration{true: lying[step], false: honest[step]}[g.rank == 0])
						return ctx.Err()
					})
				}
			}
			if took != honest[Proving]+honest[Saving] {
				t.Errorf("beside a gateway that holds %s, the fifth trade took %v", name, took)
			}
		})
	}
}

// The liars hold each trade until a hedge is on its way, so every token is spent, and none shows a better gateway.
func TestLiarsCannotSpendWhatAMemberNeedsToLeave(t *testing.T) {
	for liars := 1; liars <= 3; liars++ {
		bubble.Test(t, func(t *testing.T) {
			l, m := ringOf(liars + 1)
			l.SpendAllTokens()
			for began, took := time.Now(), time.Hour; took > prompt; {
				if time.Since(began) > time.Duration(liars)*70*time.Second {
					t.Fatalf("%d liars still hold the member after %v", liars, time.Since(began))
				}
				var attempts atomic.Int64
				hedged, hedge := context.WithCancel(t.Context())
				took = timeOf(t, m, Saving, func(ctx context.Context, g *Gateway) error {
					switch {
					case attempts.Add(1) > 1:
						hedge()
						fallthrough
					case int(g.rank) == liars:
						retry.Sleep(ctx, prompt)
					default:
						retry.Sleep(hedged, 4500*time.Millisecond)
					}
					return ctx.Err()
				})
				hedge()
			}
		})
	}
}

// The ledger is slow for all, and the other gateways decline the dials that they may.
func TestTrialsCostAFullLedgerNoHandshakeAndNoCopy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const takes, minutes = 900 * time.Millisecond, 10
		l, m := ringOf(6)
		var mu sync.Mutex
		dials := make(map[*Gateway]int)
		for began := time.Now(); time.Since(began) < minutes*time.Minute; {
			l.SpendAllTokens()
			took := timeOf(t, m, Saving, func(ctx context.Context, g *Gateway) error {
				if g.rank == 0 {
					retry.Sleep(ctx, takes)
					return ctx.Err()
				}
				if !api.IsFallback(ctx) {
					t.Error("a dial could not be declined")
				}
				mu.Lock()
				defer mu.Unlock()
				dials[g]++
				return api.ErrDeclined
			})
			if took != takes {
				t.Fatalf("a trade took %v", took)
			}
		}
		for _, g := range l.gateways[1:] { // each has its turn, of two a minute at most
			if dials[g] == 0 || dials[g] > 2*minutes/5 {
				t.Errorf("gateway %d was dialled %d times", g.rank, dials[g])
			}
		}
	})
}

func TestACallReturnsToTheOnlyGatewayThatIsUpWithoutAToken(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l, m := ringOf(2)
		l.SpendAllTokens()
		var refused atomic.Bool
		took := timeOf(t, m, Saving, func(_ context.Context, g *Gateway) error {
			switch {
			case g.rank == 0:
				return code.Unavailable
			case !refused.Swap(true):
				return code.Overloaded.After(50*time.Millisecond, "full")
			}
			return nil
		})
		if took > 100*time.Millisecond {
			t.Errorf("the trade took %v", took)
		}
	})
}
