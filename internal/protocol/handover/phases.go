package handover

import (
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/draw"
)

// How long the ledger waits. All nodes must agree on these.
const (
	// PatienceMs is how long the last winners get once a quorum has posted keys.
	PatienceMs = 7_000
	// LapseMs is how long a quorum gets to post keys, and then to accept.
	LapseMs = 45_000
	// RenewalMs is every ledger's Rules.RenewalMs. It equals the default round,
	// at which the next draw is always due first, so that liars can add no epoch by asking.
	RenewalMs = 900_000

	// Waits are counted in ticks, which are at least tickMs apart and count for at
	// most tickWorthMs each. So neither an outage nor a proposer's lie about the
	// time uses up a wait at a stroke.
	tickMs      = 1_000
	tickWorthMs = 2_000
)

// A schedule decides when the next attempt opens.
type schedule struct {
	round   uint64 // of the latest draw, even if it lapsed
	dueMs   uint64 // when the next draw is due
	called  bool   // the authority wants it sooner
	endedMs uint64 // when the last attempt ended; in version 1, when the last one closed

	asked quorum.Seats // want a renewal
	spent reasons      // for the urgent renewals of this round
	refreshes

	lapses uint64
	lapse  string // why the last attempt lapsed, if it did
}

// Call brings the next draw forward to now, or to the end of the running attempt.
func (s *State) Call(env Env) {
	s.called = true
	s.settle(env)
}

// Due returns a note that the proposer of a block should add because time has
// passed or a renewal is urgent, or nil. Time alone never changes the state.
func (s *State) Due(env Env) []byte {
	var body Body
	switch {
	case s.tickDue(env):
		body = new(Tick)
	case s.takesUrges() && s.unspent() != reasons{}:
		body = new(Urge)
	default:
		return nil
	}
	return wire.Marshal(&Note{Epoch: s.sitting.Epoch, Attempt: s.number, Body: body})
}

func (s *State) tickDue(env Env) bool {
	switch s.phase {
	case Keying, Dealing, Notice:
		return env.TimeMs >= s.tickMs+tickMs
	case Idle:
		return s.paused != nil || s.drawDue(env) || s.renewalDue(env)
	}
	// A draw never lapses. Liars may know its outcome before the ledger does, and
	// with too few shares to finish it no other attempt could succeed either.
	return false
}

func (s *State) drawDue(env Env) bool {
	return s.called || s.rules.RoundMs > 0 && env.TimeMs >= s.dueMs
}

func (s *State) renewalDue(env Env) bool {
	if !s.dealsEverySeat() {
		return s.refreshDue(env)
	}
	if env.TimeMs >= s.endedMs+s.rules.RenewalMs {
		return s.asked != 0 || s.dealerHasMoved()
	}
	return s.lapse == "" && s.dealerHasMoved() // only the authority can cause this, so it need not wait
}

// settle follows every change, and makes the move that has become legal, if any.
func (s *State) settle(env Env) {
	s.progress++
	n := s.size()
	switch s.phase {
	case Idle:
		if s.paused != nil {
			s.resumeDraw(env)
		} else if s.drawDue(env) {
			s.openDraw(env)
		} else if s.renewalDue(env) {
			s.openRenewal(env)
		}
	case Drawing:
		if s.partials.Len() == n.Threshold() {
			s.nameWinners()
			s.enter(Keying, env)
		}
	case Keying:
		// Ticks show that the ledger was running, but liars can hurry them by
		// claiming later times. A threshold of Enough includes an honest clock.
		patient := !s.retry && s.waitedMs >= PatienceMs && s.enough.Len() >= n.Threshold()
		patient = patient || s.unreachable.Len() >= n.Quorum() // only in version 1
		expired := s.waitedMs >= LapseMs
		if s.offered == n.All() || s.offered.Len() >= n.Quorum() && (patient || expired) {
			s.enter(Dealing, env)
		} else if expired {
			s.giveUp(env)
		}
	case Dealing:
		if s.acceptors().Len() >= n.Quorum() {
			s.beginNotice(env)
			s.closeIfDue(env)
		} else if s.waitedMs >= LapseMs {
			s.giveUp(env)
		}
	case Notice:
		s.closeIfDue(env)
	}
}

// enter starts a phase's wait, or starts it again.
func (s *State) enter(phase Phase, env Env) { s.phase, s.tickMs, s.waitedMs = phase, env.TimeMs, 0 }

func (s *State) openDraw(env Env) {
	s.round++
	s.spent = reasons{}
	s.called, s.dueMs = false, env.TimeMs+s.rules.RoundMs
	s.attempt = attempt{number: s.number + 1, phase: Drawing, pools: s.drawable(env.Pools)}
	s.keys = s.keys.Renew(idsOf(slices.Concat(env.Pools...)))
}

// openRenewal opens a handover to the sitting dealers. A draw in its place would sell a new throw for one request.
func (s *State) openRenewal(env Env) {
	if !s.dealsEverySeat() {
		s.chargeRefresh(env)
	}
	s.asked = 0
	s.openKeying(attempt{renewal: true, seed: s.sitting.Seed, winners: s.sitting.Nodes()}, env)
}

// openKeying opens an attempt whose winners are known.
func (s *State) openKeying(a attempt, env Env) {
	a.number, a.winners = s.number+1, s.readdressed(a.winners)
	s.attempt, s.keys = a, s.keys.Renew(idsOf(a.winners))
	s.enter(Keying, env)
}

func (s *State) drawing() draw.Round { return draw.Round{Ledger: s.rules.Ledger, Number: s.round} }

func (s *State) nameWinners() {
	var encoded []group.Encoded
	for seat := range s.partials.Each() {
		encoded = append(encoded, s.values[seat])
	}
	values := make([]group.Point, len(encoded))
	group.DecodeEach(encoded, values, make([]bool, len(encoded))) // verified when posted
	s.seed = s.drawing().Seed(s.partials, values)
	s.winners, s.pools = s.readdressed(draw.Winners(s.seed, s.pools)), nil
}

// giveUp ends an attempt and leaves the sitting committee in place. The next draw
// is a whole round away, so making one lapse buys no quick second throw.
//
// Liars can offer keys, so that Dealing starts without an honest winner that is a little
// late, and then withhold their accepts. Such a handover is tried once more with the same winners.
func (s *State) giveUp(env Env) {
	s.lapses++
	s.lapse = s.name() + " lapsed: " + s.waitingFor()
	mayRetry := !s.retry && !s.founding() && (s.dealsEverySeat() || !s.renewal)
	switch {
	case mayRetry && s.phase == Dealing && s.offered != s.size().All():
		if !s.dealsEverySeat() && s.refreshDue(env) {
			s.pauseDraw(env)
		} else {
			s.openKeying(attempt{retry: true, renewal: s.renewal, seed: s.seed, winners: s.winners}, env)
		}
	case s.paused != nil:
		s.resumeDraw(env)
	case s.founding():
		s.openRenewal(env)
	default:
		if !s.renewal {
			s.dueMs = env.TimeMs + s.rules.RoundMs
		}
		if s.dealsEverySeat() {
			s.endedMs = env.TimeMs
		}
		s.attempt = attempt{number: s.number, phase: Idle}
	}
}
