package failover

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
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

const usual = 300 * time.Millisecond

// bareMember returns a Pool that has no gateways yet, with a member on it.
func bareMember() (*Pool, *Caller) {
	l := NewPool(time.Second)
	return l, l.NewCaller()
}

// SpendAllTokens leaves the Pool as trades that are shed for a while do.
func (l *Pool) SpendAllTokens() { l.Budget.Credit(-l.Budget.Balance(time.Now()), time.Now()) }

// crowd makes 1,000 calls a second for 20 s of simulated time, at six gateways
// whose delay is given. It returns how many took over a second, and the attempts
// made beyond the first of each.
func crowd(t *testing.T, delay func(gateway int, at time.Duration) time.Duration) (slow, extra int64) {
	bubble.Test(t, func(t *testing.T) {
		l, m := bareMember()
		index := make(map[*Gateway]int)
		for i := range 6 {
			l.gateways = append(l.gateways, new(Gateway))
			index[l.gateways[i]] = i
		}
		var late, attempts atomic.Int64
		var calls sync.WaitGroup
		start := time.Now()
		attempt := func(ctx context.Context, g *Gateway) (struct{}, error) {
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
				if _, err := Call(t.Context(), m, Policy{Duty: Saving}, attempt); err != nil {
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
			l.gateways = append(l.gateways, new(Gateway))
		}
		var asked atomic.Int64
		honestAsked := make(chan struct{})
		p := Policy{Duty: Listing, Refusal: code.UnknownID, Grace: grace}
		_, err := Call(t.Context(), m, p, func(context.Context, *Gateway) (none struct{}, _ error) {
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
		Duty  Duty
		words []error // nil for silence
		want  code.Code
	}{
		{Saving, []error{throttled, nil}, down},
		{Saving, []error{throttled, down}, down},
		{Saving, []error{throttled, code.Overloaded}, code.Overloaded},
		{Saving, []error{throttled, throttled}, code.Throttled},
		{Listing, []error{throttled, throttled}, down}, // only trades are ever throttled
		{Listing, []error{code.Throttled, down, down}, down},
		{Listing, []error{code.UnknownMember, down, nil}, down},
		{Listing, []error{token, down, down}, down},
		{Listing, []error{unknown, token, token}, down},
		{Listing, []error{token, unknown, unknown}, unknown},
		{Listing, []error{token, token, token}, token},
		{Listing, []error{unknown, down, down}, unknown},
		{Listing, []error{unknown, down, nil}, down}, // the silent one may be honest and slow
	} {
		var err error
		bubble.Test(t, func(t *testing.T) {
			l, m := bareMember()
			says := make(map[*Gateway]error)
			for i, word := range c.words {
				l.gateways = append(l.gateways, new(Gateway))
				says[l.gateways[i]] = word
			}
			m.first, m.Timeout = l.gateways[0], 10*time.Second
			p := Policy{Duty: c.Duty, Refusal: unknown, Grace: 5 * time.Second}
			_, err = Call(t.Context(), m, p, func(ctx context.Context, g *Gateway) (none struct{}, _ error) {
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
		l.gateways = []*Gateway{new(Gateway), new(Gateway), new(Gateway)}
		m.first, m.Timeout = l.gateways[0], 30*time.Second
		l.usual[Listing].estimate.Store(int64(600 * time.Millisecond)) // so no hedge is free
		began := time.Now()
		_, err := WithQuorum(t.Context(), m, nil, func(ctx context.Context, g *Gateway) (none struct{}, _ error) {
			if g != m.first && time.Since(began) < 5*time.Second {
				return none, api.ErrDeclined
			}
			retry.Sleep(ctx, time.Second)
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
		l.gateways, m.Timeout = []*Gateway{new(Gateway)}, 10*time.Second
		page := &Transfer{link: NewCongestion(nil)}
		err := page.Run(t.Context(), m, func(ctx context.Context, m *Caller) error {
			return saveAt(ctx, m, func(*Gateway) (time.Duration, error) { return 0, code.Unavailable.Errorf("no dealers") })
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
				l.gateways = append(l.gateways, new(Gateway))
			}
			serve := func(g *Gateway) (time.Duration, error) {
				if calls.Add(1)%5 > 0 && slices.Index(l.gateways, g) < full {
					return usual, code.Overloaded.After(10*time.Second, "full")
				}
				return usual, nil
			}
			var trades sync.WaitGroup
			for range members {
				time.Sleep(5 * time.Millisecond)
				trades.Go(func() {
					if saveAt(t.Context(), l.NewCaller().WithTimeout(2*time.Second), serve) == nil {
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
