package gateway

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/gateway/admission"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/read"
)

// A promptColumns is dealers who answer a read of columns at once, whatever else they do.
type promptColumns struct{ *fakeDealers }

func (n promptColumns) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	var q read.Query
	if m.ID == remote.Read.ID && wire.Unmarshal(request, &q) == nil && q.Text == read.Columns {
		return []byte("column"), nil
	}
	return n.fakeDealers.Call(ctx, to, m, request)
}

// The dealers are all within reach, and save nothing.
func TestReadersAreToldToReturnWhileTradesWait(t *testing.T) {
	r := newRig(t, 4)
	r.client = r.startGatewayOn(promptColumns{r.fakeDealers})
	r.set(paused, seats(0, 4)...)
	r.submit(r.client, 0, r.split(r.draft(0)))
	ask := func(member int, text read.Text) error {
		answers, err := r.client.Read(r.ctx, r.as(member), &api.ReadRequest{Query: wire.Marshal(&read.Query{Epoch: 1, Trades: []int{0}, Text: text}), Want: 2})
		if text == read.Columns && len(answers) != 2 {
			t.Errorf("settlement got %d answers", len(answers))
		}
		return err
	}
	for refused := 0; refused == 0; {
		outcomes := make(chan error)
		for member := range rigMembers {
			go func() { outcomes <- ask(member, read.Pieces) }()
		}
		for range rigMembers {
			err := <-outcomes
			if e, ok := errors.AsType[*code.Error](err); !ok || e.Code != code.Overloaded || e.RetryAfter <= 0 {
				r.must(err)
			} else if refused++; refused == 1 {
				r.must(ask(0, read.Columns)) // settlement does not stand in that crowd, even for one trade
			}
		}
	}
}

func TestReadsDoNotYieldToALedgerWithoutAQuorum(t *testing.T) {
	t.Parallel() // the read that finds no place waits for its turn
	for quorate, want := range map[bool]int{true: queueBounds[readingOne].Least, false: queueBounds[readingOne].Most} {
		d, member := newLimiters(nil), new(account)
		d.trades.Enter(&member.trades, 1)
		for range 4 * admission.Patience / admission.Tick {
			d.adjust(quorate, admission.Decision{Room: admission.MaxWindow, Behind: true}, 0, time.Now())
		}
		taken := 0
		for ; ; taken++ {
			if _, err := d.send(context.WithValue(t.Context(), visitKey{}, &visit{member: new(account)}), readingOne, 1); err != nil {
				break
			}
		}
		if taken != want {
			t.Errorf("with a quorum %v, %d reads were let in, not %d", quorate, taken, want)
		}
	}
}

func TestHedgingWaitsLongerOnlyWhenMostDealersAreSlow(t *testing.T) {
	f := newFakeDealers(t, 64)
	g := &gateway{Config: Config{Network: f}, metrics: newMetrics(nil)}
	e := &epoch{g: g, committee: f.chain.Committee, scope: f.Scope}
	for seat, node := range remote.Dealers(f, e.committee) {
		e.dealers = append(e.dealers, newDealer(node, g.metrics.seat(seat)))
	}
	for seat, d := range e.dealers {
		d.answerDelay.Store(int64(2 * time.Second))
		e.survey()
		if waits := e.hedge(readHedge) > readHedge; waits != (seat >= 42) {
			t.Fatalf("with %d slow dealers, a read hedges after %v", seat+1, e.hedge(readHedge))
		}
	}
}

func TestAQuestionThatBusyDealersShedGoesNoFurther(t *testing.T) {
	r := newRig(t, 64)
	request := &api.ReadRequest{Query: wire.Marshal(&read.Query{Epoch: 1}), Want: 22}
	r.set(busy, seats(0, 21)...)
	if answers, err := r.client.Read(r.ctx, r.as(0), request); err != nil || len(answers) != 22 {
		t.Fatalf("21 who claim to be busy left %d answers: %v", len(answers), err)
	}
	_, err := r.lookup(r.client, share.ID{1})
	r.want(code.UnknownID, err)

	r.set(busy, seats(0, 64)...)
	r.with(func() { r.shed = 0 })
	_, err = r.lookup(r.client, share.ID{1})
	r.want(code.Overloaded, err)
	r.with(func() {
		if r.shed >= 64 {
			t.Errorf("a look-up was put to dealers %d times", r.shed)
		}
	})
	_, err = r.client.Read(r.ctx, r.as(0), request)
	r.want(code.Overloaded, err)
}

// prompt returns what a controller decides while its batches have been in flight for so long, as all before them were.
func prompt(age time.Duration) admission.Decision {
	answer := admission.Answer{Stamp: admission.Stamp{InFlight: 100, Prior: age}, Took: age}
	_, d := admission.Controller{}.Step(admission.Facts{InFlight: 100, Batches: 1, Flown: age, Answers: []admission.Answer{answer, answer}})
	return d
}

// late returns what it decides when a batch has been in flight for so long, and the one before was answered at once.
func late(age time.Duration) admission.Decision {
	answer := admission.Answer{Stamp: admission.Stamp{InFlight: 1}, Took: time.Millisecond}
	_, d := admission.Controller{}.Step(admission.Facts{InFlight: 100, Batches: 1, Flown: age, Answers: []admission.Answer{answer}})
	return d
}

// The dealers answer 2,000 trades a second, and all reads are prompt.
func TestReadsYieldToTradesOnlyUnderOverload(t *testing.T) {
	const capacity, ticks = 2000, int(time.Second / admission.Tick)
	for _, latency := range []time.Duration{300 * time.Millisecond, 1200 * time.Millisecond} {
		d, now := newLimiters(nil), time.Now()
		run := func(rate, span int) (reads int, bulk float64) {
			for range span {
				now = now.Add(admission.Tick)
				decision := prompt(latency)
				decision.Rate = capacity
				if rate > capacity {
					decision.Room, decision.Full = 2*capacity, true
					for range (rate - capacity) / ticks {
						d.trades.Book(new(admission.Share), now)
					}
				}
				d.adjust(true, decision, 0, now)
			}
			return d.queues[readingOne].Places(), float64(d.bulk.Limit())
		}
		open, resting := run(1500, 20*ticks)
		if open != queueBounds[readingOne].Most || resting < 1e6 {
			t.Errorf("latency %v: %d reads at once and %.0f bulk bytes a second within capacity", latency, open, resting)
		}
		run(10_000, 20*ticks)
		for range 100 {
			if reads, bulk := run(10_000, 1); reads < queueBounds[readingOne].Least || reads > 100 || bulk > resting/4 {
				t.Fatalf("latency %v: %d reads at once and %.0f bulk bytes a second under overload", latency, reads, bulk)
			}
		}
		if reads, _ := run(500, 20*ticks); reads != open {
			t.Errorf("latency %v: %d reads at once after it", latency, reads)
		}
	}
}

// The window opens while those whom it refused are away. Reads that took the link meanwhile would close it again.
func TestReadsYieldUntilTheRefusedHaveReturned(t *testing.T) {
	d, now := newLimiters(nil), time.Now()
	tick := func(oldest time.Duration) (reads int) {
		now = now.Add(admission.Tick)
		d.adjust(true, late(oldest), 0, now)
		return d.queues[readingOne].Places()
	}
	for d.trades.Book(new(admission.Share), now) < 8*time.Second {
	}
	tick(2 * admission.Patience)
	for range 8 * time.Second / admission.Tick {
		if reads := tick(time.Millisecond); reads > 100 {
			t.Fatalf("%d reads at once, while members wait to trade", reads)
		}
		if !d.overloaded() {
			t.Fatal("look-ups of recent trades pass their queue, while members wait to trade")
		}
	}
}

func TestLookUpsOfRecentTradesYieldToo(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		id, _ := r.trade(0)
		live := r.gateway.Load()
		g := &gateway{limiters: newLimiters(nil), recent: live.recent, started: live.started}
		g.sitting.Store(live.sitting.Load())
		ctx := context.WithValue(r.ctx, visitKey{}, &visit{member: new(account)})
		for overloaded, want := range map[bool]int{false: 100, true: queueBounds[lookingUp].Least} {
			g.limiters.trades.Ration(overloaded)
			g.limiters.adjustQueues(0, time.Now())
			served := 0
			for range 100 {
				if _, err := g.lookup(ctx, id, attest.NewChallenge()); err == nil {
					served++
				}
			}
			if served != want {
				t.Errorf("overloaded %v: %d look-ups were served in one tick, not %d", overloaded, served, want)
			}
		}
	})
}

func TestAFallbackFromSilenceWaitsOnlyWhileCPUIsShortHereToo(t *testing.T) {
	d, now := newLimiters(nil), time.Now()
	d.adjust(true, late(2*admission.Patience), 0, now)
	if wait := d.waitOf(api.FromSilence); wait != 0 || d.waitOf(api.FromSlowness) != api.DeclineFallbacks {
		t.Errorf("while trades are late it waits %v, and one from slowness %v", wait, d.waitOf(api.FromSlowness))
	}
	d.adjust(true, late(0), 2*promptTurn, now.Add(time.Minute))
	if wait := d.waitOf(api.FromSilence); wait != api.DeclineFallbacks {
		t.Errorf("while calls wait for the CPU it waits %v", wait)
	}
}

func TestAFallbackWaitsOnlyWhileTradesAreLateHereToo(t *testing.T) {
	d, now := newLimiters(nil), time.Now()
	after := func(ticks int, quorate bool, oldest time.Duration) time.Duration {
		for range ticks {
			now = now.Add(admission.Tick)
			d.adjust(quorate, late(oldest), 0, now)
		}
		return time.Duration(d.fallbackWait.Load())
	}
	if wait := after(8, true, 300*time.Millisecond); wait != 0 {
		t.Errorf("while trades are prompt it waits %v", wait)
	}
	if wait := after(1, true, time.Second); wait < time.Second/2 || wait > 2*time.Second {
		t.Errorf("while trades take a second it waits %v", wait)
	}
	if wait := after(1, true, 2*admission.Patience); wait != api.DeclineFallbacks {
		t.Errorf("in an overload it waits %v", wait)
	}
	if wait := after(1, false, 2*admission.Patience); wait != 0 {
		t.Errorf("without a quorum it waits %v", wait)
	}
	if wait := after(16, true, 100*time.Millisecond); wait != 0 {
		t.Errorf("4 s after the overload it waits %v", wait)
	}
}

func TestAGatewayThatIsShortOfCPURefusesTradesLast(t *testing.T) {
	_, idle, token := idleLimiters(t)
	for _, c := range []struct {
		turn            time.Duration
		yields, refuses bool
	}{{100 * time.Millisecond, false, false}, {2 * time.Second, true, false}, {5 * time.Second, true, true}} {
		d, now := newLimiters(idle.members), time.Now()
		for range 40 {
			now = now.Add(admission.Tick)
			d.adjust(true, late(100*time.Millisecond), c.turn, now)
		}
		for range 100 {
			d.enter(api.Call{Procedure: api.GatewayServiceSubmitProcedure, Token: token(0), Waited: c.turn}, now)
		}
		reads, declines := d.queues[readingOne].Places(), time.Duration(d.fallbackWait.Load()) == api.DeclineFallbacks
		if declines != c.yields || (reads < 100) != c.yields || (d.trades.Taken() < 100) != c.refuses {
			t.Errorf("with turns after %v: %d trades got in, reads have %d places, and declines is %v", c.turn, d.trades.Taken(), reads, declines)
		}
	}
}

func TestTheReceiptOfATradeThatWasSentTwiceDoesNotYield(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		id, _ := r.trade(0)
		live := r.gateway.Load()
		g := &gateway{limiters: newLimiters(nil), recent: live.recent, started: live.started}
		g.sitting.Store(live.sitting.Load())
		g.limiters.trades.Ration(true)
		g.limiters.adjustQueues(0, time.Now())
		ctx, began := context.WithValue(r.ctx, visitKey{}, &visit{member: new(account)}), time.Now()
		for range 100 {
			if _, err := g.duplicate(ctx, id); err != nil || time.Since(began) > 0 {
				t.Fatalf("after %v: %v", time.Since(began), err)
			}
		}
	})
}

// The backlog is in the sockets, so the dealers are prompt and the window stays open.
func TestATradeThatHasWaitedTooLongForCPUIsRefused(t *testing.T) {
	r, d, token := idleLimiters(t)
	enter := func(procedure string, waited time.Duration) error {
		_, err := d.enter(api.Call{Procedure: procedure, Token: token(0), Waited: waited}, time.Now())
		return err
	}
	for range leastServed {
		r.must(enter(api.GatewayServiceSubmitProcedure, time.Minute))
	}
	r.want(code.Overloaded, enter(api.GatewayServiceSubmitProcedure, longestWait+1))
	r.must(enter(api.GatewayServiceSubmitProcedure, longestWait))
	r.must(enter(api.GatewayServiceTipProcedure, time.Minute))
}
