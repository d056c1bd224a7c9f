package failover

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

const (
	roundTrip = 80 * time.Millisecond
	// escapeAfter is how long a gateway at that distance may leave a ping unanswered.
	escapeAfter = roundTrip*3/2 + time.Second/8
)

// A pingedGateway answers pings and trades after set times.
type pingedGateway struct {
	mu           sync.Mutex
	pong, answer time.Duration
	pingedAt     time.Time
	attempts     int
}

func (g *pingedGateway) Pulse() (time.Time, time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.pingedAt) >= g.pong {
		return time.Time{}, roundTrip
	}
	return g.pingedAt, roundTrip
}

func (g *pingedGateway) set(pong, answer time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.pong, g.answer = pong, answer
}

func (g *pingedGateway) forgetPing() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.pingedAt = time.Time{}
}

func (g *pingedGateway) tried() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.attempts
}

func (g *pingedGateway) submit() (time.Duration, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.pingedAt.IsZero() || time.Since(g.pingedAt) >= g.pong {
		g.pingedAt = time.Now()
	}
	g.attempts++
	return g.answer, nil
}

// pingingMember returns a member whose gateways are all well, and ranked in the order returned.
func pingingMember(gateways int) (*Caller, []*pingedGateway) {
	l, m := bareMember()
	var all []*pingedGateway
	for i := range gateways {
		all = append(all, &pingedGateway{pong: roundTrip, answer: usual})
		l.gateways = append(l.gateways, &Gateway{rank: uint64(i), pulse: all[i]})
	}
	return m, all
}

// tradeEvery makes so many trades, one after each pause, and returns their waits.
func tradeEvery(t *testing.T, m *Caller, pause time.Duration, trades int) (waits []time.Duration) {
	for range trades {
		time.Sleep(pause)
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		err := saveAt(ctx, m, func(g *Gateway) (time.Duration, error) { return g.pulse.(*pingedGateway).submit() })
		cancel()
		if err != nil {
			t.Fatal(err)
		}
		waits = append(waits, time.Since(began))
	}
	return waits
}

func TestAQuietMemberLeavesASilentGatewayAtOnceAndComesBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m, gateways := pingingMember(4)
		gateways[0].set(time.Hour, time.Hour)
		m.pool.Budget.Credit(-budgetReserve, time.Now()) // as after a slow spell of the whole ledger
		waits := tradeEvery(t, m, 10*time.Second, 30)
		if waits[0] != escapeAfter+usual || slices.Max(waits) > waits[0] || gateways[0].tried() > 10 {
			t.Errorf("the silent gateway got %d of the trades, which took %v", gateways[0].tried(), waits)
		}
		if unused := slices.DeleteFunc(slices.Clone(gateways), func(g *pingedGateway) bool { return g.tried() > 0 }); len(unused) != 2 {
			t.Errorf("the member has used %d further gateways, and needs one", 3-len(unused))
		}

		gateways[0].set(roundTrip, usual)
		tradeEvery(t, m, 10*time.Second, 5)
		before := gateways[0].tried()
		tradeEvery(t, m, 10*time.Second, 10)
		if got := gateways[0].tried() - before; got != 10 {
			t.Errorf("a minute after its return, the member's own gateway got %d of 10 trades", got)
		}
	})
}

func TestEachSilentGatewayCostsTheSameShortWait(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for range 20 {
			m, gateways := pingingMember(4)
			for _, g := range gateways[:3] {
				g.set(time.Hour, time.Hour)
			}
			if wait := tradeEvery(t, m, time.Second, 1)[0]; wait > 3*escapeAfter+usual {
				t.Fatalf("beside three silent gateways a trade took %v", wait)
			}
		}
	})
}

func TestAHedgeGoesToAnotherSite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for range 20 {
			m, gateways := pingingMember(4)
			for i, g := range m.pool.gateways {
				g.site = []string{"north", "north", "north", "south"}[i]
			}
			gateways[0].set(roundTrip, time.Hour)
			tradeEvery(t, m, time.Second, 1)
			if gateways[3].tried() != 1 || gateways[1].tried()+gateways[2].tried() > 0 {
				t.Fatalf("the hedge went to the other site %d times", gateways[3].tried())
			}
		}
	})
}

// Every trade is slow here, so the times of trades alone would not tell this gateway from the others.
func TestAMemberLeavesAGatewayThatIsStarved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m, gateways := pingingMember(4)
		for _, g := range gateways {
			g.set(roundTrip, time.Second)
		}
		gateways[0].set(600*time.Millisecond, 2*time.Second)
		m.pool.usual[Saving].estimate.Store(int64(time.Second))
		tradeEvery(t, m, 2*time.Second, 8)
		if gateways[0].tried() != 1 {
			t.Errorf("the starved gateway got %d of 8 trades", gateways[0].tried())
		}
	})
}

// The member has more calls at the silent gateway than it has tokens.
func TestCallsThatAreStuckTogetherFollowTheFirstToEscape(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m, gateways := pingingMember(4)
		gateways[0].set(time.Hour, time.Hour)
		m.pool.Budget.Credit(-budgetReserve, time.Now())
		m.pool.usual[Saving].estimate.Store(int64(time.Second)) // so that no hedge is free
		var calls sync.WaitGroup
		for range spreadAbove {
			calls.Go(func() {
				if wait := tradeEvery(t, m, 0, 1)[0]; wait > escapeAfter+2*usual+time.Second/8 {
					t.Errorf("a trade took %v", wait)
				}
			})
		}
		calls.Wait()
	})
}

// Every gateway answers its ping late, so each escape is in vain.
func TestEscapesComeFromABudget(t *testing.T) {
	attempts := func(pong time.Duration) (sum int) {
		bubble.Test(t, func(t *testing.T) {
			m, gateways := pingingMember(4)
			for _, g := range gateways {
				g.set(pong, 450*time.Millisecond)
			}
			tradeEvery(t, m, time.Second/2, 100)
			for _, g := range gateways {
				sum += g.tried()
			}
		})
		return sum
	}
	if heard, late := attempts(roundTrip), attempts(400*time.Millisecond); heard != 100 || late <= 100 || late > 108 {
		t.Errorf("100 trades were sent %d times, and %d times when pings were answered late", heard, late)
	}
}

// Each gateway here is silent or not as suits it, and holds up every trade that it can.
func TestASilenceDoesNotBindAMemberToABadGateway(t *testing.T) {
	const pause, trades, justInTime = 10 * time.Second, 1000, 510 * time.Millisecond
	type conduct struct{ pong, answer time.Duration }
	silent, holding, slow := conduct{time.Hour, time.Hour}, conduct{roundTrip, time.Hour}, conduct{roundTrip, justInTime}
	for name, conducts := range map[string]func(attempt int) conduct{
		"slow":                       func(int) conduct { return slow },
		"silent once, then slow":     func(n int) conduct { return []conduct{silent, slow}[min(n, 1)] },
		"silent once, then holding":  func(n int) conduct { return []conduct{silent, holding}[min(n, 1)] },
		"slow, and silent in time":   func(n int) conduct { return []conduct{silent, slow, slow, slow, slow, slow}[n%6] },
		"silent after each comeback": func(n int) conduct { return []conduct{silent, {roundTrip, usual}}[n%2] },
		"silent":                     func(int) conduct { return silent },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				m, gateways := pingingMember(4)
				delayed := 0
				for i := range 2 * trades {
					next := conducts(gateways[0].tried())
					gateways[0].set(next.pong, next.answer)
					gateways[0].forgetPing()
					if wait := tradeEvery(t, m, pause, 1)[0]; wait > usual && i >= trades {
						delayed++
					}
				}
				if delayed > trades/50 {
					t.Errorf("after three hours, the gateway still delayed %d of %d trades", delayed, trades)
				}
			})
		})
	}
}

func TestAGatewayThatIsOftenDownForAMomentHasItsMemberBackEachTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m, gateways := pingingMember(4)
		for outage := range 20 {
			gateways[0].set(time.Hour, time.Hour)
			gateways[0].forgetPing()
			tradeEvery(t, m, 10*time.Second, 6)
			gateways[0].set(roundTrip, usual)
			tradeEvery(t, m, 10*time.Second, 5)
			before := gateways[0].tried()
			tradeEvery(t, m, 15*time.Minute, 10)
			if got := gateways[0].tried() - before; got != 10 {
				t.Fatalf("a minute after outage %d, the member's own gateway got %d of 10 trades", outage, got)
			}
		}
	})
}
