package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

// ringOf returns a member whose gateways have the ranks from 0 up.
func ringOf(gateways int) (*Ledger, *Member) {
	l, m := bareMember()
	for i := range gateways {
		l.gateways = append(l.gateways, &gateway{rank: uint64(i)})
	}
	return l, m
}

// timeOf returns how long a call takes, each attempt of which is the given function.
func timeOf(t *testing.T, m *Member, d duty, attempt func(context.Context, *gateway) error) time.Duration {
	began := time.Now()
	_, err := anyGateway(t.Context(), m, policy{duty: d}, func(ctx context.Context, g *gateway) (none struct{}, _ error) {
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
		took := timeOf(t, m, reading, func(ctx context.Context, g *gateway) error {
			if g.rank == 0 && outlasts(ctx, 350*time.Millisecond) && named.Add(1) <= 96 {
				return errAgain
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
	honest := map[duty]time.Duration{proving: 50 * ms, saving: prompt}
	for name, lying := range map[string]map[duty]time.Duration{
		"the proof":     {proving: 490 * ms, saving: prompt},
		"each a little": {proving: 300 * ms, saving: 490 * ms},
	} {
		bubble.Test(t, func(t *testing.T) {
			_, m := ringOf(3)
			var took time.Duration
			for range 5 {
				took = 0
				for _, step := range []duty{proving, saving} {
					took += timeOf(t, m, step, func(ctx context.Context, g *gateway) error {
						outlasts(ctx, map[bool]time.Duration{true: lying[step], false: honest[step]}[g.rank == 0])
						return ctx.Err()
					})
				}
			}
			if took != honest[proving]+honest[saving] {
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
				took = timeOf(t, m, saving, func(ctx context.Context, g *gateway) error {
					switch {
					case attempts.Add(1) > 1:
						hedge()
						fallthrough
					case int(g.rank) == liars:
						outlasts(ctx, prompt)
					default:
						outlasts(hedged, 4500*time.Millisecond)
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
		dials := make(map[*gateway]int)
		for began := time.Now(); time.Since(began) < minutes*time.Minute; {
			l.SpendAllTokens()
			took := timeOf(t, m, saving, func(ctx context.Context, g *gateway) error {
				if g.rank == 0 {
					outlasts(ctx, takes)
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
		took := timeOf(t, m, saving, func(_ context.Context, g *gateway) error {
			switch {
			case g.rank == 0:
				return ErrUnavailable
			case !refused.Swap(true):
				return ErrOverloaded.After(50*time.Millisecond, "full")
			}
			return nil
		})
		if took > 100*time.Millisecond {
			t.Errorf("the trade took %v", took)
		}
	})
}
