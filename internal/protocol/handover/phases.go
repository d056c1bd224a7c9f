package handover

import (
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/draw"
)

// How long the ledger waits. All nodes must agree on these.
const (
	// PatienceMs is how long the last winners get once a quorum has posted keys.
	PatienceMs = 7_000
	// LapseMs is how long a quorum gets to post keys, and then to accept.
	LapseMs = 45_000

	// Waits are counted in ticks, which are at least tickMs apart and count for at
	// most tickWorthMs each. So neither an outage nor a proposer's lie about the
	// time uses up a wait at a stroke.
	tickMs      = 1_000
	tickWorthMs = 2_000
)

// restMs is how long after the last refresh opened the ledger serves a seat's first, second and later
// requests in one round. Were it counted from that refresh's end, liars could add their stalling to it.
var restMs = [...]uint64{settleMs, 30_000, 30_000}

const (
	settleMs = 3_000                  // how long after a closing no refresh opens
	later    = uint8(len(restMs) - 1) // the index of a seat's later requests
	// rationMs is how much of a round earns one refresh for later requests, whichever seat makes them.
	rationMs = 120_000
)

// A schedule decides when the next attempt opens.
type schedule struct {
	round     uint64 // of the latest draw, even if it lapsed
	dueMs     uint64 // when the next draw is due
	called    bool   // the authority wants it sooner
	closedMs  uint64 // when the last handover closed
	refreshMs uint64 // when the last refresh opened

	asked   quorum.Seats           // want a refresh
	served  [quorum.MaxSeats]uint8 // index into restMs, by seat
	laterMs uint64                 // when the round will have earned its next refresh for later requests

	paused *pause // nil unless a draw waits for its retry

	lapses uint64
	lapse  string // why the last attempt lapsed, if it did
}

// A pause is a draw between its first attempt and its retry, while the sitting committee is refreshed.
// Clones share it, so nothing is written through it.
type pause struct {
	seed    digest.Hash
	winners []committee.Node
}

// Call brings the next draw forward to now, or to the end of the running attempt.
func (s *State) Call(env Env) {
	s.called = true
	s.settle(env)
}

// Due returns a note that the proposer of a block should add because time has
// passed, or nil. Time alone never changes the state.
func (s *State) Due(env Env) []byte {
	if !s.tickDue(env) {
		return nil
	}
	return wire.Marshal(&Note{Epoch: s.sitting.Epoch, Attempt: s.number, Body: new(Tick)})
}

func (s *State) tickDue(env Env) bool {
	switch s.phase {
	case Keying, Dealing:
		return env.TimeMs >= s.tickMs+tickMs
	case Idle:
		return s.paused != nil || s.drawDue(env) || s.refreshDue(env)
	}
	// A draw never lapses. Liars may know its outcome before the ledger does, and
	// with too few shares to finish it no other attempt could succeed either.
	return false
}

func (s *State) drawDue(env Env) bool {
	return s.called || s.rules.RoundMs > 0 && env.TimeMs >= s.dueMs
}

func (s *State) refreshDue(env Env) bool {
	if env.TimeMs < s.closedMs+settleMs {
		return false
	}
	for seat := range s.asked.Each() {
		earned := s.served[seat] < later || env.TimeMs >= s.laterMs
		if earned && env.TimeMs >= s.refreshMs+restMs[s.served[seat]] {
			return true
		}
	}
	return false
}

// ration returns how much of a round earns one refresh for later requests. Liars may cause 2f refreshes
// in a round, and one for each rationMs. Where the rests alone keep them to that, nothing need be earned,
// and so they cannot use up what an honest dealer will need.
func (s *State) ration() uint64 {
	f, roundMs := uint64(s.size().Faulty()), s.rules.RoundMs
	most := f + (roundMs-min(roundMs, f*restMs[0]))/restMs[later]
	if roundMs > 0 && most <= 2*f+roundMs/rationMs {
		return 0
	}
	return rationMs
}

// settle follows every change, and makes the move that has become legal, if any.
func (s *State) settle(env Env) {
	s.progress++
	n := s.size()
	switch s.phase {
	case Idle:
		if s.paused != nil {
			s.openRetry(env)
		} else if s.drawDue(env) {
			s.openDraw(env)
		} else if s.refreshDue(env) {
			s.openRefresh(env)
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
		// Dealers that a quorum cannot reach have had their time before the refresh began.
		patient = patient || s.unreachable.Len() >= n.Quorum()
		expired := s.waitedMs >= LapseMs
		if s.offered == n.All() || s.offered.Len() >= n.Quorum() && (patient || expired) {
			s.enter(Dealing, env)
		} else if expired {
			s.giveUp(env)
		}
	case Dealing:
		if s.acceptors().Len() >= n.Quorum() {
			s.close(env)
		} else if s.waitedMs >= LapseMs {
			s.giveUp(env)
		}
	}
}

// enter starts a phase's wait, or starts it again.
func (s *State) enter(phase Phase, env Env) { s.phase, s.tickMs, s.waitedMs = phase, env.TimeMs, 0 }

func (s *State) openDraw(env Env) {
	s.round++
	s.called, s.dueMs = false, env.TimeMs+s.rules.RoundMs
	s.attempt = attempt{number: s.number + 1, phase: Drawing, pools: clonePools(env.Pools)}
	s.keys = s.keys.Renew(idsOf(slices.Concat(s.pools...)))
}

// openRefresh serves every seat that has asked, and any other that posts keys in time.
func (s *State) openRefresh(env Env) {
	rationed := s.asked != 0
	for seat := range s.asked.Each() {
		rationed = rationed && s.served[seat] == later
		s.served[seat] = min(s.served[seat]+1, later)
	}
	if rationed {
		s.laterMs += s.ration()
	}
	s.asked, s.refreshMs = 0, env.TimeMs
	s.attempt = attempt{number: s.number + 1, refresh: true, seed: s.sitting.Seed}
	for _, seat := range s.sitting.Seats {
		s.winners = append(s.winners, seat.Node)
	}
	s.keys = s.keys.Renew(idsOf(s.winners))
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
	s.winners, s.pools = draw.Winners(s.seed, s.pools), nil
}

// giveUp ends an attempt and leaves the sitting committee in place. The next draw
// is a whole round away, so making one lapse buys no quick second throw.
//
// Liars can offer keys, so that Dealing starts without an honest winner that is a little
// late, and then withhold their accepts. Such a draw is tried once more with the same winners.
// That retry may wait in full, while saving needs a sitting dealer that has no keys. So one
// refresh may come before it. A second may not, or liars could hold off the draw.
func (s *State) giveUp(env Env) {
	s.lapses++
	s.lapse = s.name() + " lapsed: " + s.waitingFor()
	if s.phase == Dealing && s.offered != s.size().All() && !s.refresh && !s.retry {
		s.paused = &pause{seed: s.seed, winners: s.winners}
		if s.refreshDue(env) {
			s.openRefresh(env)
			return
		}
	}
	if s.paused != nil {
		s.openRetry(env)
		return
	}
	if !s.refresh {
		s.dueMs = env.TimeMs + s.rules.RoundMs
	}
	s.attempt = attempt{number: s.number, phase: Idle}
	if s.founding() {
		s.openRefresh(env)
	}
}

func (s *State) openRetry(env Env) {
	s.attempt = attempt{number: s.number + 1, retry: true, seed: s.paused.seed, winners: s.paused.winners}
	s.paused = nil
	s.keys = s.keys.Renew(idsOf(s.winners))
	s.enter(Keying, env)
}

func (s *State) close(env Env) {
	next := &committee.Committee{Version: s.nextVersion(env), Epoch: s.sitting.Epoch + 1, Round: s.sitting.Round, First: env.Height + 1, Seed: s.seed}
	for seat, node := range s.winners {
		keys := committee.Seat{Node: node, Signing: s.IncomingKey(seat)}
		if offer := s.offers[seat]; offer != nil {
			keys.Delivery = offer.Delivery
		}
		next.Seats = append(next.Seats, keys)
	}
	next.Vault, next.Draw = interpolate(s.chosenDeals())

	switch {
	case s.founding():
		s.round, next.Round, s.dueMs = 1, 1, env.TimeMs+s.rules.RoundMs
	case !s.refresh:
		next.Round = s.round
		// A slow handover must not leave its committee no time to serve.
		s.dueMs = max(s.dueMs, env.TimeMs+s.rules.RoundMs/2)
		clear(s.served[:])
	}
	if next.Round != s.sitting.Round {
		s.laterMs = env.TimeMs + s.ration()
	}
	s.asked, s.closedMs, s.lapse = 0, env.TimeMs, ""
	s.phase, s.next = Closed, next
}
