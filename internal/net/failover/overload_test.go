package failover

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

const overloadedMembers = 20

// An overload is how every gateway treats every attempt.
type overload struct {
	takes    time.Duration
	asks     time.Duration // the wait that it refuses with, or zero if it serves
	declines bool          // fallbacks
}

// play has the members, each on a Pool of its own, save every 0.7 s for two minutes of simulated time. It returns their
// attempts, and their handshakes with gateways other than their own, whose connections close after 10 idle seconds.
func (o overload) play(t *testing.T, gateways int, tokens float64, timeout time.Duration) (attempts, handshakes int) {
	bubble.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var running sync.WaitGroup
		used := make(map[*Gateway]time.Time)
		member := func() {
			l, m := bareMember()
			l.Budget.Credit(tokens-budgetReserve, time.Now())
			for i := range gateways {
				l.gateways = append(l.gateways, &Gateway{rank: uint64(i)})
			}
			connects := func(ctx context.Context, g *Gateway) bool {
				mu.Lock()
				defer mu.Unlock()
				attempts++
				if g.rank > 0 && time.Since(used[g]) > orderMemory {
					if o.declines && api.IsFallback(ctx) {
						return false
					}
					handshakes++
				}
				used[g] = time.Now().Add(min(o.takes, timeout))
				return true
			}
			attempt := func(ctx context.Context, g *Gateway) (none struct{}, _ error) {
				if !connects(ctx, g) {
					return none, api.ErrDeclined
				}
				if retry.Sleep(ctx, o.takes) && o.asks > 0 {
					return none, code.Overloaded.After(o.asks, "full")
				}
				return none, ctx.Err()
			}
			time.Sleep(random.Duration(time.Second))
			for range 173 {
				running.Go(func() { Call(t.Context(), m.WithTimeout(timeout), Policy{Duty: Saving}, attempt) })
				time.Sleep(700 * time.Millisecond)
			}
		}
		for range overloadedMembers {
			running.Go(member)
		}
		running.Wait()
	})
	return attempts, handshakes
}

func TestMembersSendLittleToGatewaysThatAreAllFull(t *testing.T) {
	t.Parallel()
	const s = time.Second
	// A member asks one gateway in 5 s, after a few that its tokens pay for. It dials one that declines only for a token.
	for name, c := range map[string]struct {
		overload
		timeout              time.Duration
		attempts, handshakes int // for each member
	}{
		"refuse":                  {overload{s / 10, 5 * s, false}, 10 * s, 33, 27},
		"decline":                 {overload{s / 10, 5 * s, true}, 10 * s, 32, 3},
		"decline for a long time": {overload{s / 10, 15 * s, true}, 30 * s, 36, 8},
	} {
		attempts, handshakes := c.play(t, 12, budgetReserve, c.timeout)
		if attempts > overloadedMembers*c.attempts || handshakes > overloadedMembers*c.handshakes {
			t.Errorf("gateways %s: %d members made %d attempts and %d handshakes", name, overloadedMembers, attempts, handshakes)
		}
	}
}

// All gateways have just served the member when they go down.
func TestAnOutageDoesNotMultiplyABusyMembersAttempts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const trades = 1000
		l, m := bareMember()
		l.gateways, m.Timeout = []*Gateway{{rank: 0}, {rank: 1}, {rank: 2}}, 10*time.Second
		down := time.Now().Add(time.Second)
		var attempts atomic.Int64
		var running sync.WaitGroup
		for range trades {
			running.Go(func() {
				saveAt(t.Context(), m, func(*Gateway) (time.Duration, error) {
					attempts.Add(1)
					if time.Now().Before(down) {
						return prompt, nil
					}
					return time.Millisecond, code.Unavailable
				})
			})
			time.Sleep(10 * time.Millisecond)
		}
		running.Wait()
		if attempts.Load() > trades*5/4 {
			t.Errorf("%d trades were sent %d times", trades, attempts.Load())
		}
	})
}
