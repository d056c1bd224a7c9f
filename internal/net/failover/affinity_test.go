package failover

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

// prompt is how long an honest gateway takes while the ledger is well.
const prompt = 200 * time.Millisecond

// A behaviour says how long a gateway takes over a controller's nth attempt, and how that ends.
type behaviour func(gateway int, nth int64) (time.Duration, error)

// controller makes one Pool trade at a steady rate in simulated time, with six gateways that
// it ranks from 0 up. It returns each trade's wait, and the attempts made at each gateway.
func controller(t *testing.T, trades int, every time.Duration, behave behaviour) (waits []time.Duration, attempts [6]int) {
	waits = make([]time.Duration, trades)
	bubble.Test(t, func(t *testing.T) {
		l, m := bareMember()
		for i := range attempts {
			l.gateways = append(l.gateways, &Gateway{Entry: Entry{Name: fmt.Sprint(i)}, rank: uint64(i)})
		}
		var made [len(attempts)]atomic.Int64
		attempt := func(ctx context.Context, g *Gateway) (none struct{}, _ error) {
			delay, err := behave(int(g.rank), made[g.rank].Add(1))
			select {
			case <-time.After(delay):
				return none, err
			case <-ctx.Done():
				return none, ctx.Err()
			}
		}
		var calls sync.WaitGroup
		for i := range trades {
			calls.Go(func() {
				began := time.Now()
				if _, err := Call(t.Context(), m, Policy{Duty: Saving}, attempt); err != nil {
					t.Error(err)
				}
				waits[i] = time.Since(began)
			})
			time.Sleep(every)
		}
		calls.Wait()
		for i := range made {
			attempts[i] = int(made[i].Load())
		}
	})
	return waits, attempts
}

func TestALyingGatewayCannotHoldItsControllers(t *testing.T) {
	const ms = time.Millisecond
	lies := map[string]func(nth int64) (time.Duration, error){
		"answers just in time":         func(int64) (time.Duration, error) { return 950 * ms, nil },
		"answers just before a hedge":  func(int64) (time.Duration, error) { return 1150 * ms, nil },
		"refuses just in time":         func(int64) (time.Duration, error) { return 950 * ms, code.Overloaded },
		"answers every other call":     func(nth int64) (time.Duration, error) { return prompt + time.Duration(nth%2)*time.Hour, nil },
		"is a little slower each time": func(nth int64) (time.Duration, error) { return min(prompt+time.Duration(nth)*10*ms, 4900*ms), nil },
	}
	for name, lie := range lies {
		for _, every := range []time.Duration{400 * ms, 2 * time.Second, 20 * time.Second} {
			waits, _ := controller(t, 1000, every, func(gateway int, nth int64) (time.Duration, error) {
				if gateway == 0 {
					return lie(nth)
				}
				return prompt, nil
			})
			slow := 0
			for _, wait := range waits {
				if wait > 800*ms {
					slow++
				}
			}
			if slow > len(waits)/100 {
				t.Errorf("a gateway that %s held up %d of %d trades, sent every %v; the last took %v", name, slow, len(waits), every, waits[len(waits)-1])
			}
		}
	}
}

// The first liar refuses every call at once, so that the second is never the controller's own gateway.
func TestTwoLyingGatewaysCannotHoldAController(t *testing.T) {
	for _, refusal := range []error{code.Unavailable, code.Overloaded} {
		waits, _ := controller(t, 30, 5*time.Second, func(gateway int, _ int64) (time.Duration, error) {
			switch gateway {
			case 0:
				return 0, refusal
			case 1:
				return 950 * time.Millisecond, nil
			}
			return prompt, nil
		})
		if last := waits[len(waits)-1]; last != prompt {
			t.Errorf("beside a liar that says %v, the last trade took %v", refusal, last)
		}
	}
}

// A controller sees only its own few calls, so a slow ledger looks to it like a slow gateway.
// Every copy that it sends is dealt in full, by a ledger that has no time to spare.
func TestControllersAddLittleToASlowLedger(t *testing.T) {
	const warm = 400 // trades, which earn hedges
	for name, c := range map[string]struct {
		delay        time.Duration
		trades, most int // and attempts at them
	}{
		"stalls":        {5 * time.Second, 1, 3},
		"is overloaded": {2 * time.Second, 100, 110},
	} {
		for _, before := range []int{0, warm} {
			var attempts atomic.Int64
			controller(t, before+c.trades, 5*time.Second, func(int, int64) (time.Duration, error) {
				if attempts.Add(1) <= int64(before) {
					return prompt, nil
				}
				return c.delay, nil
			})
			if sent := int(attempts.Load()) - before; sent > c.most {
				t.Errorf("after %d prompt trades the ledger %s, and %d more are sent %d times", before, name, c.trades, sent)
			}
		}
	}
}

// Every trade goes to the controller's own gateway first, and only a slow one gets a copy, just one.
func TestAControllerStaysWithAGatewayThatIsSeldomSlow(t *testing.T) {
	_, attempts := controller(t, 2000, time.Second, func(_ int, nth int64) (time.Duration, error) {
		if nth%120 == 0 {
			return 600 * time.Millisecond, nil
		}
		return prompt, nil
	})
	copies := 0
	for _, made := range attempts[1:] {
		copies += made
	}
	if attempts[0] != 2000 || copies > 2000/120 {
		t.Errorf("attempts by gateway: %v", attempts)
	}
}

// Dealers see by which gateways a slow call comes, so whatever lasts in that order names the member.
func TestOnlyAControllersFirstGatewayLasts(t *testing.T) {
	const gateways = 6
	start := time.Now()
	for name, mark := range map[string]func(*race){
		"no earlier call":         func(*race) {},
		"a gateway that failed":   func(r *race) { r.failed(&r.lanes[1], code.Unavailable, start) },
		"a gateway that stood in": func(r *race) { r.won(&r.lanes[1], start) },
	} {
		l, m := bareMember()
		for i := range gateways {
			l.gateways = append(l.gateways, &Gateway{rank: uint64(i)})
		}
		seen := make(map[[2]int]bool)
		mark(m.newRace(Policy{Duty: Reading}, start))
		for range 1000 {
			for place, lane := range m.newRace(Policy{Duty: Reading}, start.Add(11*time.Second)).lanes {
				seen[[2]int{place, int(lane.rank)}] = true
			}
		}
		if want := 1 + (gateways-1)*(gateways-1); len(seen) != want {
			t.Errorf("after %s, gateways take only %d of %d places in the order", name, len(seen), want)
		}
	}
}

// Every trade of so quiet a controller is a probe of its own gateway.
func TestASilentGatewayCostsItsControllersAQuarterOfASecond(t *testing.T) {
	waits, _ := controller(t, 50, 20*time.Second, func(gateway int, _ int64) (time.Duration, error) {
		if gateway == 0 {
			return time.Hour, nil
		}
		return prompt, nil
	})
	if worst := slices.Max(waits[1:]); worst > prompt+250*time.Millisecond {
		t.Errorf("after the first trade, one took %v", worst)
	}
}

func TestADeadGatewaysControllersHaveEachTradeDealtOnce(t *testing.T) {
	const trades = 50
	var dealt atomic.Int64
	controller(t, trades, 5*time.Second, func(gateway int, _ int64) (time.Duration, error) {
		if gateway == 0 {
			return 0, code.Unavailable
		}
		dealt.Add(1)
		return usual, nil
	})
	if dealt.Load() != trades {
		t.Errorf("%d trades were dealt %d times", trades, dealt.Load())
	}
}

func TestProbesOfASilentGatewayNeitherHoldATradeNorMoveTheController(t *testing.T) {
	for _, others := range []time.Duration{usual, 1200 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			l, m := bareMember()
			l.gateways = []*Gateway{{rank: 0}, {rank: 1}}
			l.usual[Saving].estimate.Store(int64(others))
			if others > usual { // hedges then get no token back
				l.StayUntil(time.Now().Add(24 * time.Hour))
			}
			for range 20 {
				err := saveAt(t.Context(), m.WithTimeout(6*time.Second), func(g *Gateway) (time.Duration, error) {
					return []time.Duration{time.Hour, others}[g.rank], nil
				})
				if err != nil || l.affinity.origin != 0 {
					t.Fatalf("beside a gateway that takes %v, the controller keeps to gateway %d, and a trade ended with %v", others, l.affinity.origin, err)
				}
				time.Sleep(2 * time.Second)
			}
		})
	}
}

func TestCallsOfAllDutiesGoOnToTheSameFurtherGateway(t *testing.T) {
	l, m := bareMember()
	for i := range 6 {
		l.gateways = append(l.gateways, &Gateway{rank: uint64(i)})
	}
	now := time.Now()
	l.gateways[3].health[Proving].begin()
	l.gateways[3].health[Proving].end(now, errAbandoned, now)
	for range 100 {
		if second := m.newRace(Policy{Duty: Saving}, now.Add(time.Second)).lanes[1]; second.rank != 3 {
			t.Fatalf("a trade would dial gateway %d, though gateway 3 has a connection", second.rank)
		}
	}
}
