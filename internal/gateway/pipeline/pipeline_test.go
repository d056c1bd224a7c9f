package pipeline

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/gateway/admission"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
)

// A sim drives a pipeline on a simulated clock. It steps only when a driver must.
type sim struct {
	*sharetest.World
	t        *testing.T
	p        *Pipeline[int]
	prepared *batch.Prepared
	member   sign.PublicKey // who sends the next trades
	random   *rand.Rand
	now      time.Time
	wake     time.Time
	events   []event

	// How the world behaves.
	answer  func(seat int) (after time.Duration, acks bool)  // never, if after is negative
	signs   func(seat int) (after time.Duration, signs bool) // likewise, on a first trip
	refuses func(seat, trade int) bool
	orders  func() (after time.Duration, ok bool)

	trades            int
	outcomes          map[int]code.Code // empty for a trade that was ordered
	batches           [][]int
	offered           int
	closed            int
	tickets           map[batch.ID][]int
	listed            map[batch.ID]bool
	unsealed, callUps int
	shares            [quorum.MaxSeats]int // that each seat was sent
	relayed           [quorum.MaxSeats]int // batches for which each seat was a relay
	spares            int                  // columns in the deliveries that followed a first trip
	arrivals          map[int]time.Time
	waits             []time.Duration // of the trades that were ordered
	offerTimes        []time.Time
}

type event struct {
	at time.Time
	do func()
}

func newSim(t *testing.T, w *sharetest.World, seed uint64, keyless ...int) *sim {
	c := &committee.Committee{Epoch: w.Scope.Epoch}
	for seat := range w.Signing {
		c.Seats = append(c.Seats, committee.Seat{Signing: w.Signing[seat], Delivery: w.Delivery[seat]})
	}
	for _, seat := range keyless {
		c.Seats[seat].Delivery = group.Encoded{}
	}
	prepared, err := batch.Prepare(w.Scope, w.Splitter.Split(w.Draft(t, 100)))
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(seed, 0))
	p := New[int](w.Scope, c, random)
	// The dealers are known to answer full batches at once. Package admission tests how a gateway learns that.
	p.answers = []admission.Answer{{Stamp: admission.Stamp{InFlight: admission.MaxBatches * batch.MaxTrades}, Took: 30 * time.Millisecond}}
	return &sim{
		World: w, t: t, p: p, prepared: prepared, random: random, now: w.Now.Truncate(batch.LongestBeat), outcomes: map[int]code.Code{},
		tickets: map[batch.ID][]int{}, listed: map[batch.ID]bool{}, arrivals: map[int]time.Time{},
		answer:  func(int) (time.Duration, bool) { return 30 * time.Millisecond, true },
		signs:   func(int) (time.Duration, bool) { return 0, true },
		refuses: func(int, int) bool { return false },
		orders:  func() (time.Duration, bool) { return 200 * time.Millisecond, true },
	}
}

func (s *sim) after(d time.Duration, do func()) {
	e := event{s.now.Add(d), do}
	i, _ := slices.BinarySearchFunc(s.events, e, func(a, b event) int { return cmp.Or(a.at.Compare(b.at), -1) })
	s.events = slices.Insert(s.events, i, e)
}

func (s *sim) add() {
	s.arrivals[s.trades] = s.now
	s.trades++
	if s.p.Add(Trade[int]{Prepared: s.prepared, Member: s.member, Ticket: s.trades - 1}, s.now) {
		s.step()
	}
}

func (s *sim) end(trade int, outcome code.Code) {
	if _, again := s.outcomes[trade]; again {
		s.t.Fatalf("trade %d ended twice", trade)
	}
	s.outcomes[trade] = outcome
	if outcome == "" {
		s.waits = append(s.waits, s.now.Sub(s.arrivals[trade]))
	}
}

func (s *sim) step() {
	out := s.p.Step(s.now)
	s.wake, s.closed = out.Wake, s.closed+len(out.Closed)
	for _, f := range out.Failed {
		s.end(f.Ticket, code.Of(f.Err))
	}
	for _, trades := range out.Build {
		s.after(time.Millisecond, func() { s.ship(trades) })
	}
	for _, c := range out.CallUps {
		if c.Late {
			s.callUps++
		}
		if wrong := batch.ForgedStored(s.Scope, c.Batch.ID, c.Trip.Signed, s.Signing); wrong != 0 {
			s.t.Errorf("a cover has the wrong signatures of seats %b", wrong)
		}
		s.spares += c.Seats.Len() * min(int(s.Scope.Size)-len(c.Trip.Signed), s.Scope.Size.Faulty())
		for _, r := range c.Trip.Relays {
			if !c.Late {
				s.relayed[r.From]++
			}
		}
		s.deliver(c.Batch.ID, c.Seats)
	}
	for _, encoded := range out.Offers {
		var o batch.Offer
		c := &o.Certificate
		if err := cmp.Or(wire.Unmarshal(encoded, &o), c.Verify(s.Scope, s.Signing)); err != nil {
			s.t.Fatal(err)
		}
		s.offered++
		s.offerTimes = append(s.offerTimes, s.now)
		if delay, ok := s.orders(); ok {
			s.after(delay, func() {
				s.listed[c.Batch] = true
				s.p.Ordered(c, func(_, trade int) { s.end(trade, "") })
				s.step()
			})
		}
	}
}

func (s *sim) ship(trades []Trade[int]) {
	b := &batch.Batch{ID: batch.ID(s.Bytes(32))}
	var tickets []int
	for _, t := range trades {
		tickets = append(tickets, t.Ticket)
	}
	s.batches = append(s.batches, tickets)
	s.tickets[b.ID] = tickets
	reserve := s.p.Built(trades, b, nil, s.now)
	s.step()
	s.deliver(b.ID, s.Scope.Size.All()&^reserve)
	for seat := range reserve.Each() {
		answer := s.answer
		if reserve == s.Scope.Size.All() {
			answer = s.signs
		}
		if delay, signs := answer(seat); delay >= 0 {
			s.after(delay, func() {
				var stored *batch.Stored
				if signs {
					stored = new(batch.NewStored(s.Scope, b.ID, seat, s.Signers[seat]))
				}
				s.p.Stored(b.ID, seat, stored)
				s.step()
			})
		}
	}
}

func (s *sim) deliver(id batch.ID, seats quorum.Seats) {
	for seat := range seats.Each() {
		s.unsealed++
		s.shares[seat] += len(s.tickets[id])
		if delay, acks := s.answer(seat); delay >= 0 {
			s.after(delay, func() {
				s.p.Answer(id, seat, s.ack(id, seat, s.Signers[seat], s.tickets[id], acks))
				s.step()
			})
		}
	}
}

func (s *sim) ack(id batch.ID, seat int, key *sign.PrivateKey, tickets []int, acks bool) *batch.Ack {
	if !acks {
		return nil
	}
	var refused batch.Bitmap
	for i, trade := range tickets {
		if s.refuses(seat, trade) {
			refused.Set(i)
		}
	}
	ack := batch.NewAck(s.Scope, id, seat, refused, key)
	return &ack
}

// run goes on until nothing more is due, and checks that nothing is left behind.
func (s *sim) run() {
	for len(s.events) > 0 || !s.wake.IsZero() {
		if len(s.events) == 0 || !s.wake.IsZero() && s.wake.Before(s.events[0].at) {
			s.now = s.wake
			s.step()
			continue
		}
		e := s.events[0]
		s.now, s.events = e.at, s.events[1:]
		e.do()
	}
	if len(s.outcomes) != s.trades || s.closed != len(s.batches) || len(s.p.flights)+len(s.p.queue)+len(s.p.building) > 0 {
		s.t.Fatalf("%d of %d trades ended, and %d of %d batches", len(s.outcomes), s.trades, s.closed, len(s.batches))
	}
}

func (s *sim) load(rate int, span time.Duration) {
	for at := time.Duration(0); at < span; at += time.Second / time.Duration(rate) {
		s.after(at, s.add)
	}
}

func TestBatchesFollowTheLoad(t *testing.T) {
	w := sharetest.New(t, 64)
	for rate, want := range map[int]int{2: 4, 500: 20, 5000: 20, 20_000: 40} {
		s := newSim(t, w, 1)
		s.load(rate, 2*time.Second)
		if s.run(); len(s.batches) != want || s.offered != want {
			t.Errorf("%d trades a second made %d batches and %d certificates, want %d", rate, len(s.batches), s.offered, want)
		}
		if rate > 2 && slices.IsSorted(s.batches[0]) {
			t.Errorf("at %d a second, the trades were not shuffled", rate)
		}
	}
}

// The sim's pipelines otherwise know their dealers already.
func TestANewPipelineOpensWithinAFewTrips(t *testing.T) {
	s := newSim(t, sharetest.New(t, 4), 1)
	s.p.answers = nil
	s.load(20_000, 2*time.Second)
	s.run()
	if len(s.waits) != s.trades || len(s.batches) > 40+2*admission.MaxBatches || slices.Max(s.waits) > 400*time.Millisecond {
		t.Errorf("%d of %d trades were saved in %d batches, after up to %v", len(s.waits), s.trades, len(s.batches), slices.Max(s.waits))
	}
}

func TestSilentDealersGetABoundedNumberOfBatches(t *testing.T) {
	s := newSim(t, sharetest.New(t, 7), 1)
	s.answer = func(int) (time.Duration, bool) { return -1, false }
	s.load(100, 10*time.Second)
	if s.run(); len(s.batches) != admission.MaxBatches || s.outcomes[0] != code.Unavailable || s.outcomes[999] != code.Overloaded {
		t.Errorf("%d batches; the first trade ended as %q and the last as %q", len(s.batches), s.outcomes[0], s.outcomes[999])
	}
}

// A lone doubtful trade is never certified, and must not hold up the next batch.
func TestDoubtfulBatchesDoNotBlockThePipeline(t *testing.T) {
	s := newSim(t, sharetest.New(t, 7), 1)
	s.answer = func(seat int) (time.Duration, bool) { return time.Duration(5-seat)*time.Millisecond - 1, true }
	s.refuses = func(seat, trade int) bool { return seat == 0 && trade < 2*admission.MaxBatches }
	s.load(10, 2*time.Second)
	if s.run(); s.outcomes[0] != code.Unavailable || s.outcomes[19] != "" {
		t.Errorf("the doubtful trade ended as %q and the good one as %q", s.outcomes[0], s.outcomes[19])
	}
}

func TestASeatWithoutAKeyAccusesNobody(t *testing.T) {
	s := newSim(t, sharetest.New(t, 7), 1, 2)
	s.refuses = func(seat, _ int) bool { return seat <= 2 }
	s.add()
	if s.run(); s.outcomes[0] != code.Unavailable {
		t.Errorf("two liars and an empty seat ended a good trade as %q", s.outcomes[0])
	}
}

// Up to f seats are dead, silent, slow or lying; certificates get lost; and some
// trades are spoilt for any number of seats.
func TestUnderFaults(t *testing.T) {
	w := sharetest.New(t, 7)
	for seed := range uint64(300) {
		s := newSim(t, w, seed)
		faulty := w.Seats(s.random.IntN(w.Scope.Size.Faulty() + 1))
		jitter := func(limit time.Duration) time.Duration { return time.Duration(s.random.Int64N(int64(limit))) }
		s.answer = func(seat int) (time.Duration, bool) {
			if faulty.Has(seat) {
				return jitter(20*time.Second)>>s.random.IntN(12) - 10*time.Millisecond, s.random.IntN(4) > 0
			}
			return jitter(400 * time.Millisecond), true
		}
		victims := make([]quorum.Seats, 60)
		for trade := range victims {
			if s.random.IntN(5) == 0 {
				victims[trade] = w.Seats(1 + s.random.IntN(7))
			}
		}
		s.refuses = func(seat, trade int) bool {
			return victims[trade].Has(seat) || faulty.Has(seat) && s.random.IntN(2) == 0
		}
		s.orders = func() (time.Duration, bool) { return jitter(2 * time.Second), s.random.IntN(3) > 0 }
		s.load(300, 200*time.Millisecond-time.Microsecond)
		s.run()
		for trade, spoilt := range victims {
			certain := (spoilt &^ faulty).Len() > w.Scope.Size.Faulty()
			if outcome := s.outcomes[trade]; spoilt == 0 && outcome != "" || certain && outcome != code.BadShare {
				t.Fatalf("seed %d: a trade spoilt for seats %07b, with %07b faulty, ended as %q", seed, spoilt, faulty, outcome)
			}
		}
	}
}

// Dealers that are slow at any load are given a few large batches in each trip, and not one on each beat.
func TestSlowAcksMakeFewerBatches(t *testing.T) {
	const trip, span = 2400 * time.Millisecond, time.Minute
	s := newSim(t, sharetest.New(t, 4), 1)
	s.answer = func(int) (time.Duration, bool) { return trip, true }
	s.load(100, span)
	s.run()
	if len(s.waits) != s.trades || len(s.batches) > 4*int(span/trip) || slices.Max(s.waits[s.trades/2:]) > trip*3/2 {
		t.Errorf("%d of %d trades were saved in %d batches, after up to %v", len(s.waits), s.trades, len(s.batches), slices.Max(s.waits))
	}
}

func TestAQuietMemberDoesNotWaitForABusyOnesBacklog(t *testing.T) {
	s := newSim(t, sharetest.New(t, 4), 1)
	s.answer = func(int) (time.Duration, bool) { return 500 * time.Millisecond, true }
	for range 5000 {
		s.add()
	}
	quiet := s.trades
	s.member = sign.PublicKey{1}
	s.add()
	s.run()
	if at := slices.IndexFunc(s.batches, func(b []int) bool { return slices.Contains(b, quiet) }); at < 0 || at > admission.MaxBatches {
		t.Errorf("its trade was in batch %d of %d", at, len(s.batches))
	}
}

func TestDealersThatAreBehindGetFewerBatches(t *testing.T) {
	s := newSim(t, sharetest.New(t, 4), 1)
	var free [4]time.Time // each dealer takes a second over a batch, one after another
	var worst time.Duration
	noticed := s.now.Add(2 * time.Second)
	s.answer = func(seat int) (time.Duration, bool) {
		wait := max(free[seat].Sub(s.now), 0) + time.Second
		if free[seat] = s.now.Add(wait); s.now.After(noticed) {
			worst = max(worst, wait)
		}
		return wait, true
	}
	s.load(2000, 20*time.Second)
	if s.run(); worst == 0 || worst > 4*time.Second || len(s.batches) < 20 || len(s.waits) < 20*batch.MaxTrades {
		t.Errorf("%d trades were saved in %d batches, of which one waited %v at the dealers", len(s.waits), len(s.batches), worst)
	}
}

func TestSlowBlocksCauseOneRepeatASecond(t *testing.T) {
	const stall = 5 * time.Second
	s := newSim(t, sharetest.New(t, 7), 1)
	resumes := s.now.Add(stall)
	s.orders = func() (time.Duration, bool) { return max(resumes.Sub(s.now), 0), true }
	s.load(100, 4*time.Second)
	s.after(stall-time.Millisecond, func() {
		if repeats := s.offered - len(s.batches); repeats > int(stall/time.Second) {
			t.Errorf("%d certificates that waited for a block were repeated %d times", len(s.batches), repeats)
		}
	})
	s.run()
}

// The dealers restart, and forget every certificate.
func TestLostCertificatesFollowTheFirstThatGetsThrough(t *testing.T) {
	const outage, block = 6 * time.Second, 200 * time.Millisecond
	s := newSim(t, sharetest.New(t, 7), 1)
	back := s.now.Add(outage)
	s.orders = func() (time.Duration, bool) { return block, s.now.After(back) }
	s.load(100, 4*time.Second)
	s.run()
	if last := s.offerTimes[s.offered-1].Sub(back); len(s.waits) != s.trades || last > maxRepeat {
		t.Errorf("%d of %d trades were saved, and the last offer went %v after the outage", len(s.waits), s.trades, last)
	}
}

// A balancer sends nothing to a gateway that is not ready, so the verdict must not outlast the batches that it rests on.
func TestTheVerdictOnUnacknowledgedBatchesLapses(t *testing.T) {
	s := newSim(t, sharetest.New(t, 4), 1)
	s.answer = func(int) (time.Duration, bool) { return 2 * time.Second, false }
	s.load(1, 30*time.Second)
	for at, want := range map[time.Duration]bool{10 * time.Second: false, 20 * time.Second: true, 40 * time.Second: true, time.Minute: false} {
		s.after(at, func() {
			if got := s.p.Unacknowledged(s.now); got != want {
				t.Errorf("after %v it is %v", at, got)
			}
		})
	}
	s.run()
}
