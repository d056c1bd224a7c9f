package failover

import (
	"context"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

// slowDown saves ten trades a second at two gateways. For 20 s both take the usual time, and then each its own.
// It returns how many attempts timed out, and the longest.
func slowDown(t *testing.T, usual time.Duration, then [2]time.Duration) (timeouts int, longest time.Duration) {
	bubble.Test(t, func(t *testing.T) {
		l, m := bareMember()
		l.gateways, m.Timeout = []*Gateway{{rank: 0}, {rank: 1}}, 90*time.Second
		var mu sync.Mutex
		slower := time.Now().Add(20 * time.Second)
		attempt := func(ctx context.Context, g *Gateway) (none struct{}, err error) {
			began, takes := time.Now(), usual
			if began.After(slower) {
				takes = then[g.rank]
			}
			err = l.LimitSubmit(ctx, g, 0, func(ctx context.Context) error {
				retry.Sleep(ctx, takes)
				return ctx.Err()
			})
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, time.Since(began))
			if err == context.DeadlineExceeded && began.Sub(slower) < 20*time.Second { // a later one may find the other gateway idle
				timeouts++
			}
			return none, err
		}
		var running sync.WaitGroup
		for range 600 {
			running.Go(func() { Call(t.Context(), m, Policy{Duty: Saving}, attempt) })
			time.Sleep(100 * time.Millisecond)
		}
		running.Wait()
	})
	return timeouts, longest
}

func TestNoAttemptTimesOutWhileEveryGatewayIsSlow(t *testing.T) {
	const slow = 25 * time.Second
	if timeouts, longest := slowDown(t, 3*time.Second, [2]time.Duration{slow - 3*time.Second, slow}); timeouts > 0 || longest != slow {
		t.Errorf("%d attempts timed out, and none had over %v", timeouts, longest)
	}
}

func TestAHungGatewayKeepsAnAttemptLongerOnlyIfAllAreSlowAndNoneServes(t *testing.T) {
	const slow, hung = 3 * time.Second, time.Hour
	for _, c := range []struct{ usual, other, limit time.Duration }{
		{prompt, prompt, CallTimeout},
		{prompt, hung, CallTimeout},
		{slow, slow, CallTimeout + slow + time.Second},
		{slow, hung, longestSubmit},
	} {
		if _, longest := slowDown(t, c.usual, [2]time.Duration{hung, c.other}); longest > c.limit {
			t.Errorf("trades took %v, and the other gateway then %v: an attempt lasted %v", c.usual, c.other, longest)
		}
	}
}
