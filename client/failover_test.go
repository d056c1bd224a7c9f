package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

const usual = 300 * time.Millisecond

// bareMember returns a Ledger that has only what a race needs, and no gateways yet, with a member on it.
func bareMember() (*Ledger, *Member) {
	l := &Ledger{options: Options{Patience: time.Second}, budget: budget{patience: time.Second, jittered: jittered}}
	return l, &Member{ledger: l, windows: new([duties]windows)}
}

// crowd makes 1,000 calls a second for 20 s of simulated time, at six gateways
// whose delay is given. It returns how many took over a second, and the attempts
// made beyond the first of each.
func crowd(t *testing.T, delay func(gateway int, at time.Duration) time.Duration) (slow, extra int64) {
	bubble.Test(t, func(t *testing.T) {
		l, m := bareMember()
		index := make(map[*gateway]int)
		for i := range 6 {
			l.gateways = append(l.gateways, new(gateway))
			index[l.gateways[i]] = i
		}
		var late, attempts atomic.Int64
		var calls sync.WaitGroup
		start := time.Now()
		attempt := func(ctx context.Context, g *gateway) (struct{}, error) {
			attempts.Add(1)
			select {
			case <-time.After(delay(index[g], time.Since(start))):
				return struct{}{}, nil
			case <-ctx.Done():
				return struct{}{}, ctx.Err()
			}
		}
		for range 20_000 {
			time.Sleep(time.Millisecond)
			calls.Go(func() {
				began := time.Now()
				if _, err := anyGateway(t.Context(), m, policy{duty: saving}, attempt); err != nil {
					t.Error(err)
				}
				if attempts.Add(-1); time.Since(began) > time.Second {
					late.Add(1)
				}
			})
		}
		calls.Wait()
		slow, extra = late.Load(), attempts.Load()
	})
	return slow, extra
}

func TestOneSlowGatewayDelaysNoCallByASecond(t *testing.T) {
	const from, until = 10 * time.Second, 15 * time.Second
	for name, delay := range map[string]func(at time.Duration) time.Duration{
		"stands still": func(at time.Duration) time.Duration { return until - at + usual },
		"crawls":       func(time.Duration) time.Duration { return 3 * time.Second },
		"limps":        func(time.Duration) time.Duration { return 1200 * time.Millisecond },
	} {
		slow, extra := crowd(t, func(gateway int, at time.Duration) time.Duration {
			if gateway == 0 && at > from && at < until {
				return delay(at)
			}
			return usual
		})
		if t.Logf("a gateway %s: %d slow calls, %d hedges", name, slow, extra); slow > 0 || extra > 110 {
			t.Fail()
		}
	}
}

func TestHedgesAddLittleToALedgerThatIsSlowForAll(t *testing.T) {
	var turn atomic.Int64
	_, extra := crowd(t, func(int, time.Duration) time.Duration {
		if turn.Add(1)%3 == 0 {
			return 4 * time.Second
		}
		return usual
	})
	if extra > 20_000/20 {
		t.Errorf("%d hedges for 20,000 calls", extra)
	}
}

// One liar denies a trade. Others use up the grace, and fail just as the honest gateway is asked.
func TestLiarsCannotUseUpAnHonestGatewaysGrace(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const gateways, grace = 8, 5 * time.Second
		l, m := bareMember()
		for range gateways {
			l.gateways = append(l.gateways, new(gateway))
		}
		var asked atomic.Int64
		honestAsked := make(chan struct{})
		p := policy{duty: listing, refusal: code.UnknownID, grace: grace}
		_, err := anyGateway(t.Context(), m, p, func(context.Context, *gateway) (none struct{}, _ error) {
			switch asked.Add(1) {
			case 1:
				return none, code.UnknownID
			case gateways:
				close(honestAsked)
				time.Sleep(usual)
				return none, nil
			}
			<-honestAsked
			return none, code.Unavailable
		})
		if time.Sleep(usual); err != nil {
			t.Errorf("a gateway had the trade, and the call ended with %v", err)
		}
	})
}

// What one liar says is first. The call has a grace of five seconds, and ten in all.
func TestOneGatewayCannotChooseACallsCode(t *testing.T) {
	throttled := code.Throttled.After(time.Minute, "calm down")
	const down, unknown, token = code.Unavailable, code.UnknownID, code.Unauthenticated
	for _, c := range []struct {
		duty  duty
		words []error // nil for silence
		want  code.Code
	}{
		{saving, []error{throttled, nil}, down},
		{saving, []error{throttled, down}, down},
		{saving, []error{throttled, code.Overloaded}, code.Overloaded},
		{saving, []error{throttled, throttled}, code.Throttled},
		{listing, []error{throttled, throttled}, down}, // only trades are ever throttled
		{listing, []error{code.Throttled, down, down}, down},
		{listing, []error{code.UnknownMember, down, nil}, down},
		{listing, []error{token, down, down}, down},
		{listing, []error{unknown, token, token}, down},
		{listing, []error{token, unknown, unknown}, unknown},
		{listing, []error{token, token, token}, token},
		{listing, []error{unknown, down, down}, unknown},
		{listing, []error{unknown, down, nil}, down}, // the silent one may be honest and slow
	} {
		var err error
		bubble.Test(t, func(t *testing.T) {
			l, m := bareMember()
			says := make(map[*gateway]error)
			for i, word := range c.words {
				l.gateways = append(l.gateways, new(gateway))
				says[l.gateways[i]] = word
			}
			m.first, m.timeout = l.gateways[0], 10*time.Second
			p := policy{duty: c.duty, refusal: unknown, grace: 5 * time.Second}
			_, err = anyGateway(t.Context(), m, p, func(ctx context.Context, g *gateway) (none struct{}, _ error) {
				if says[g] == nil {
					<-ctx.Done()
					return none, ctx.Err()
				}
				return none, says[g]
			})
		})
		if code.Of(err) != c.want {
			t.Errorf("%v: got %v, want %v", c.words, code.Of(err), c.want)
		}
	}
}

// The dealers have just gone, so gateways decline fallbacks for a while, and the member's trades use up its tokens.
func TestADeclinedFallbackDoesNotHoldUpARefusal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l, m := bareMember()
		l.gateways = []*gateway{new(gateway), new(gateway), new(gateway)}
		m.first, m.timeout = l.gateways[0], 30*time.Second
		l.usual[listing].estimate.Store(int64(600 * time.Millisecond)) // so no hedge is free
		began := time.Now()
		_, err := withQuorum(t.Context(), m, func(ctx context.Context, g *gateway) (none struct{}, _ error) {
			if g != m.first && time.Since(began) < 5*time.Second {
				return none, api.ErrDeclined
			}
			pause(ctx, time.Second)
			l.SpendAllTokens()
			return none, code.Unconfirmed
		})
		if took := time.Since(began); code.Of(err) != code.Unconfirmed || took > 15*time.Second {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestAStreamsTimeoutQuotesTheGateways(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l, m := bareMember()
		l.gateways, m.timeout = []*gateway{new(gateway)}, 10*time.Second
		page := &transfer{link: newCongestion(nil)}
		err := page.run(t.Context(), m, func(ctx context.Context, m *Member) error {
			return saveAt(ctx, m, func(*gateway) (time.Duration, error) { return 0, code.Unavailable.Errorf("no dealers") })
		})
		if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "no dealers") {
			t.Errorf("the stream ended with: %v", err)
		}
	})
}

// Each member of one process makes one trade. A gateway that is full serves one call in five.
func TestAProcessWithManyMembersDetoursOnlyToGatewaysWithRoom(t *testing.T) {
	const gateways, members = 4, 2000
	play := func(full int) (saved, attempts int64) {
		var saves, calls atomic.Int64
		bubble.Test(t, func(t *testing.T) {
			l, _ := bareMember()
			for range gateways {
				l.gateways = append(l.gateways, new(gateway))
			}
			serve := func(g *gateway) (time.Duration, error) {
				if calls.Add(1)%5 > 0 && slices.Index(l.gateways, g) < full {
					return usual, code.Overloaded.After(10*time.Second, "full")
				}
				return usual, nil
			}
			var trades sync.WaitGroup
			for range members {
				time.Sleep(5 * time.Millisecond)
				trades.Go(func() {
					if saveAt(t.Context(), &Member{ledger: l, windows: new([duties]windows), timeout: 2 * time.Second}, serve) == nil {
						saves.Add(1)
					}
				})
			}
			trades.Wait()
		})
		return saves.Load(), calls.Load()
	}
	if _, attempts := play(gateways); attempts > members*3/2 {
		t.Errorf("with every gateway full, %d trades were sent %d times", members, attempts)
	}
	if saved, _ := play(gateways - 1); saved < members*9/10 {
		t.Errorf("one gateway had room, and %d of %d trades were saved", saved, members)
	}
}
