package handover

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/committee"
)

// contest plays one round of the schedule alone, in which every refresh closes at once. After each
// refresh a liar asks for the next. It returns how many refreshes there were, and the longest that
// a dealer which has used its first two requests would have waited, had it asked just after one of them.
func contest(t *testing.T, n quorum.Size, roundMs uint64, liar func(refreshes int) (seat int)) (refreshes int, longestMs uint64) {
	s := newSim(t, 1, n, 1, roundMs).head().Clone()
	s.sitting = &committee.Committee{Epoch: 1, Round: 1, Seats: s.sitting.Seats}
	s.laterMs = s.ration()
	victim := int(n) - 1
	s.served[victim] = later
	servedAt := func(seat int) (atMs uint64) {
		s.asked = 1 << seat
		for atMs = s.closedMs; !s.refreshDue(Env{TimeMs: atMs}); atMs += 1_000 {
		}
		return atMs
	}
	for {
		longestMs = max(longestMs, servedAt(victim)-s.closedMs)
		atMs := servedAt(liar(refreshes))
		if atMs >= roundMs {
			return refreshes, longestMs
		}
		s.openRefresh(Env{TimeMs: atMs})
		s.closedMs = atMs
		refreshes++
	}
}

// orders are ways in which f liars can spend their requests.
func orders(f int) map[string]func(int) int {
	rng := rand.New(rand.NewPCG(1, 1))
	return map[string]func(int) int{
		"in turn":        func(i int) int { return i % f },
		"one alone":      func(int) int { return 0 },
		"one by one":     func(i int) int { return i / 3 % f },
		"later at first": func(i int) int { return max(0, i-6) % f },
		"at random":      func(int) int { return rng.IntN(f) },
	}
}

func TestNoOrderOfRequestsGivesLiarsMoreRefreshes(t *testing.T) {
	t.Parallel()
	for _, n := range []quorum.Size{4, 16, 49, 64} {
		for _, minutes := range []uint64{1, 5, 15, 16, 17, 60} {
			for name, order := range orders(n.Faulty()) {
				refreshes, longestMs := contest(t, n, minutes*60_000, order)
				if limit := 2*n.Faulty() + int(minutes/2); refreshes > limit || longestMs > 120_000 {
					t.Errorf("%d seats, %d minutes, %s: %d refreshes where %d are allowed, and a rest of %d ms", n, minutes, name, refreshes, limit, longestMs)
				}
			}
		}
	}
}

// A refresh beside silent dealers takes about 10 s, so this rest leaves saving a margin within its minute.
func restsBriefly(t *testing.T, n quorum.Size, roundMs uint64) {
	for name, order := range orders(n.Faulty()) {
		if _, longestMs := contest(t, n, roundMs, order); longestMs > 45_000 {
			t.Errorf("liars that ask %s make an honest request rest for %d s", name, longestMs/1_000)
		}
	}
}

func TestLiarsCannotLengthenAnHonestRestAmongSixtyFour(t *testing.T) {
	t.Parallel()
	restsBriefly(t, 64, 15*60_000)
}

func TestLiarsCannotLengthenAnHonestRestInALongRound(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 51, `make an honest request rest for \d+ s`, func(t *testing.T) { restsBriefly(t, 64, 60*60_000) })
}

// A stall is an attempt that two liars of seven stall while an honest dealer, which has no keys, is down.
type stall struct {
	draw     bool   // and not a refresh
	closes   bool   // the liars accept at the last moment, and not never
	liarAsks bool   // for a refresh, once, while the first attempt is Dealing
	downMs   uint64 // from the start of that Dealing
}

// wait returns how long after its return the dealer has keys. It has made one request in this round already.
func (c stall) wait(t *testing.T) uint64 {
	m := founded(t, 7, 1)
	victim := m.dealer(2)
	m.rollBack(victim, 0)
	m.untilEpoch(2, 5_000)
	m.crash(victim, dayMs)
	m.post(m.dealer(0), new(Ask))
	m.untilEpoch(3, 15_000)
	m.hold = func(nd *node, n *Note) bool {
		lastMoment := c.closes && m.head().waitedMs >= LapseMs-2_000
		return nd.seat < 2 && (offers(n) && victim.p != nil || n.Body.kind() == kindAccept && !lastMoment)
	}
	m.call = c.draw
	if !c.draw {
		m.post(m.dealer(1), new(Ask))
	}
	m.untilPhase(Dealing)
	if c.liarAsks {
		m.post(m.dealer(1), new(Ask))
	}
	m.run(c.downMs)
	victim.upAtMs = m.nowMs
	return m.until("keys", 4*LapseMs, func() bool { return m.shares(victim) != nil })
}

func (c stall) mustEndWithinAMinute(t *testing.T) {
	if waitMs := c.wait(t); waitMs > 58_000 {
		t.Errorf("%+v: the dealer waited %d s for keys", c, waitMs/1_000)
	}
}

func TestADealerWaitsForOneStalledAttemptAtMost(t *testing.T) {
	t.Parallel()
	for _, c := range []stall{{}, {closes: true}, {liarAsks: true}, {draw: true}, {draw: true, closes: true}} {
		for _, c.downMs = range []uint64{0, 44_000, 46_000, 54_000, 92_000} {
			c.mustEndWithinAMinute(t)
		}
	}
	stall{draw: true, liarAsks: true}.mustEndWithinAMinute(t)
}

// The liars use up the one refresh that may precede a retry, and stall that too.
func TestADealerWaitsForNoRetryAfterAStalledRefresh(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 52, `the dealer waited \d+ s for keys`, stall{draw: true, liarAsks: true, downMs: 54_000}.mustEndWithinAMinute)
}

// Two liars of seven ask whenever they may, and let no attempt close that needs them. One winner is late at first.
func TestRequestsPutOffARetryOnlyOnce(t *testing.T) {
	t.Parallel()
	for _, lapses := range []bool{false, true} {
		m := founded(t, 7, 3)
		m.call = true
		m.hold = func(_ *node, n *Note) bool {
			s := m.head()
			late := n.Seat == 2 && offers(n) && !s.retry && (lapses || !s.refresh)
			return late || n.Seat < 2 && n.Body.kind() == kindAccept
		}
		m.untilPhase(Keying)
		first := m.head()
		m.until("the new round", 3*LapseMs, func() bool {
			s := m.head()
			if s.takesAsks() {
				m.post(m.dealer(int(s.number%2)), new(Ask))
			}
			if s.sitting.Round == 1 && s.drawsEnded() != 1 {
				t.Fatal("a draw counts as ended before its retry, so nodes would rekey too soon")
			}
			return s.sitting.Round == 2
		})
		s := m.head()
		if s.number != first.number+2 || s.sitting.Seed != first.seed || !slices.Equal(s.sitting.Nodes(), first.winners) {
			t.Fatalf("attempt %d closed after attempt %d, or seated others than the winners", s.number, first.number)
		}
		for _, b := range m.blocks {
			if again := decode[State](t, wire.Marshal(b.state)); !reflect.DeepEqual(again.schedule, b.state.schedule) {
				t.Fatalf("a snapshot of block %d has another schedule", b.env.Height)
			}
		}
		m.until("shares", 1_000, m.whole)
		m.checkKey()
	}
}
