package failover

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

// saveAt makes a call whose attempts last and end as serve says.
func saveAt(ctx context.Context, m *Caller, serve func(*Gateway) (time.Duration, error)) error {
	_, err := Call(ctx, m, Policy{Duty: Saving}, func(ctx context.Context, g *Gateway) (none struct{}, _ error) {
		takes, err := serve(g)
		select {
		case <-time.After(takes):
			return none, err
		case <-ctx.Done():
			return none, ctx.Err()
		}
	})
	return err
}

// Trades are shed, give up and end at random. Every one that does not give up is served, and none keeps its place.
func TestAWindowStrandsNobody(t *testing.T) {
	for seed := range uint64(200) {
		bubble.Test(t, func(t *testing.T) {
			l, m := bareMember()
			l.gateways = []*Gateway{new(Gateway)}
			var trades sync.WaitGroup
			for i := range uint64(50) {
				trades.Go(func() {
					random := rand.New(rand.NewPCG(seed, i))
					while := func() time.Duration { return time.Duration(random.IntN(10)) * time.Second }
					time.Sleep(while())
					limit := time.Hour
					if random.IntN(2) == 0 {
						limit = 2 * while()
					}
					ctx, cancel := context.WithTimeout(t.Context(), limit)
					defer cancel()
					err := saveAt(ctx, m, func(*Gateway) (time.Duration, error) { return while(), []error{nil, code.Overloaded}[random.IntN(2)] })
					if err != nil && limit == time.Hour {
						t.Errorf("seed %d: %v", seed, err)
					}
				})
			}
			trades.Wait()
			if w := m.windows[Saving].at[l.gateways[0]]; w.calls != 0 {
				t.Fatalf("seed %d: %d calls have kept their places", seed, w.calls)
			}
		})
	}
}

func TestAWindowDoublesOnceACallIsThrough(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const rounds, round = 8, 100 * time.Millisecond
		l, m := bareMember()
		l.gateways = []*Gateway{new(Gateway)}
		opens := time.Now().Add(time.Minute)
		var first atomic.Pointer[time.Time]
		var trades sync.WaitGroup
		for range 2<<rounds - 1 {
			trades.Go(func() {
				saveAt(t.Context(), m, func(*Gateway) (time.Duration, error) {
					if time.Now().Before(opens) {
						return 0, code.Overloaded
					}
					first.CompareAndSwap(nil, new(time.Now()))
					return round, nil
				})
			})
		}
		trades.Wait()
		if took := time.Since(*first.Load()) - round; took != rounds*round {
			t.Errorf("after the first call the rest took %v, and not %d rounds of %v", took, rounds, round)
		}
	})
}
