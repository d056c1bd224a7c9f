package handover

import (
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
)

const defaultRoundMs = 900_000

// Liars ask whenever the ledger takes a request.
func TestLiarsAddNoEpochAtTheDefaultPeriodAndFewInLongerOnes(t *testing.T) {
	t.Parallel()
	for minutes, most := range map[uint64]uint64{1: 0, 5: 0, 15: 0, 16: 1, 17: 1, 60: 3} {
		m := foundedAsShipped(t, 16, escrowVersion, minutes*60_000)
		m.corrupt(first(m.n.Faulty()), nagger{})
		m.until("draw", minutes*60_000+5_000, func() bool { return m.head().sitting.Round == 2 })
		if extra := m.epoch() - 2; extra != most {
			t.Errorf("a round of %d minutes had %d extra epochs, want %d", minutes, extra, most)
		}
	}
}

func TestALapsedDrawEarnsLiarsNoRenewal(t *testing.T) {
	t.Parallel()
	m := foundedAsShipped(t, 4, escrowVersion, defaultRoundMs)
	m.corrupt(first(1), nagger{})
	m.hold = func(_ *node, n *Note) bool { return n.Body.kind() == kindAccept && m.head().lapses == 0 }
	m.untilEpoch(2, 3*defaultRoundMs)
	if s := m.head(); s.lapses != 1 || s.sitting.Round != 3 {
		t.Fatalf("after %d lapses, the next epoch is of round %d", s.lapses, s.sitting.Round)
	}
}

// Rounds last a year, and the liars are silent, so that only one dealer asks.
func TestOneRequestRenewsTheSameSeatsInALongRound(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(m *sim, nd *node){
		"both copies of its secrets are lost": func(m *sim, nd *node) { m.rollBack(nd, 0) },
		"it is crammed":                       func(m *sim, nd *node) { nd.crammedIn = m.epoch() },
	} {
		m := newSim(t, 1, 7, 3, 365*dayMs)
		m.head().rules.RenewalMs = RenewalMs
		m.untilEpoch(1, 5_000)
		m.corrupt(first(m.n.Faulty()-1), silent{})
		founders := m.head().sitting
		for seat := 3; seat < 6; seat++ { // without renewals, the second loss would leave no quorum
			epoch := m.epoch()
			harm(m, m.dealer(seat))
			if took := m.untilEpoch(epoch+1, RenewalMs+15_000); took < RenewalMs-5_000 {
				t.Fatalf("%s: a renewal came after %d ms", name, took)
			}
			m.until("shares", 2_000, m.whole)
		}
		m.run(2 * RenewalMs)
		if c := m.head().sitting; c.Epoch != 4 || c.Round != 1 || c.Seed != founders.Seed || !slices.Equal(c.Nodes(), founders.Nodes()) {
			t.Errorf("%s: three requests led to epoch %d of round %d, or to a new throw", name, c.Epoch, c.Round)
		}
		m.checkKey()
	}
}

// A dealer misses every handover of a long round, which liars cause. They are silent when it returns.
func TestADealerThatMissesManyHandoversNeverWaitsForItsShares(t *testing.T) {
	t.Parallel()
	m := foundedAsShipped(t, 7, escrowVersion, dayMs)
	victim := m.dealer(2)
	for range 4 {
		m.crash(victim, dayMs)
		m.post(m.dealer(0), new(Ask))
		m.untilEpoch(m.epoch()+1, RenewalMs+15_000)
		m.crash(m.dealer(0), 15_000)
		m.crash(m.dealer(1), 15_000)
		victim.upAtMs = m.nowMs
		m.until("shares", 10_000, func() bool { return m.shares(victim) != nil })
	}
}

// A stall is an attempt that two liars of seven stall while an honest dealer, which missed its handover, is down.
type stall struct {
	draw     bool   // and not a renewal
	closes   bool   // the liars accept at the last moment, and not never
	liarAsks bool   // for a renewal, once, while the first attempt is Dealing
	downMs   uint64 // from the start of that Dealing
}

// wait returns how long after its return the dealer has shares.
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
	m.corrupt(first(2), plain{}) // they release nothing of use
	victim.upAtMs = m.nowMs
	return m.until("keys", 4*LapseMs, func() bool { return m.shares(victim) != nil })
}

func TestADealerWaitsForNoStalledAttempt(t *testing.T) {
	t.Parallel()
	for _, c := range []stall{{}, {closes: true}, {liarAsks: true}, {draw: true}, {draw: true, closes: true}, {draw: true, liarAsks: true}} {
		for _, c.downMs = range []uint64{0, 44_000, 46_000, 54_000, 92_000} {
			if waitMs := c.wait(t); waitMs > 10_000 {
				t.Errorf("%+v: the dealer waited %d s for keys", c, waitMs/1_000)
			}
		}
	}
}

// Two liars of seven ask at every step, and let no attempt close that needs them. One winner is late at first.
func TestRequestsPutOffNoRetry(t *testing.T) {
	t.Parallel()
	const liars = quorum.Seats(3)
	for _, draw := range []bool{true, false} {
		m := founded(t, 7, 3)
		m.call = draw
		m.post(m.dealer(0), new(Ask))
		m.hold = func(_ *node, n *Note) bool {
			return n.Seat == 2 && offers(n) && !m.head().retry || liars.Has(n.Seat) && n.Body.kind() == kindAccept
		}
		m.untilPhase(Keying)
		first := m.head()
		m.until("the new epoch", 2*LapseMs, func() bool {
			m.post(m.dealer(int(m.head().number%2)), new(Ask))
			if m.epoch() == 1 && m.head().drawsEnded() != 1 {
				t.Fatal("a draw counts as ended before its retry, so nodes would rekey too soon")
			}
			return m.epoch() == 2
		})
		s := m.head()
		if s.number != first.number+1 || s.sitting.Seed != first.seed || !slices.Equal(s.sitting.Nodes(), first.winners) || (s.sitting.Round == 2) != draw {
			t.Fatalf("attempt %d closed after attempt %d, or seated others than the winners", s.number, first.number)
		}
		m.until("shares", 1_000, m.whole)
		m.checkKey()
	}
}
