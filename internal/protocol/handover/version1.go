package handover

import (
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/committee"
)

// Version 1 of the protocol dealt nothing to an absent winner, which asked for a refresh instead: a handover
// to the same seats, limited by rests and a ration. This file has those rules, so that old blocks replay.
// They must never change. No node asks for a refresh any more, and no dealer votes for such a request.

// Unreachable said that a sitting dealer had long had no answer from any dealer whose offer a refresh lacked.
type Unreachable struct{}

func (*Unreachable) kind() uint8      { return kindUnreachable }
func (*Unreachable) Code(*wire.Codec) {}

// CheckRetired returns code.Replayed for a note that a sealed block may hold, but no new one.
func (s *State) CheckRetired(note []byte) error {
	var n Note
	if wire.Unmarshal(note, &n) != nil {
		return nil
	}
	if kind := n.Body.kind(); !s.dealsEverySeat() && (kind == kindAsk || kind == kindUnreachable) {
		return code.Replayed.Errorf("a ledger of version 1 takes no new %s; allow version 2, or call a round", n.Kind())
	}
	if rekey, ok := n.Body.(*Rekey); ok && s.seatsOldBuild(rekey) {
		return code.Replayed.Errorf("%v offers keys from a build of version 1, which cannot vote beside this one; upgrade it", rekey.Node)
	}
	// Its offer was ordered before the upgrade, and nothing shows that its maker has followed.
	if n.Body.kind() == kindAccept && s.phase == Dealing && s.offered.Has(n.Seat) && s.offers[n.Seat].Version < escrowVersion {
		return code.Replayed.Errorf("the winner of seat %d offered keys from a build of version 1, so its accept does not count", n.Seat)
	}
	return nil
}

// seatsOldBuild reports whether r has an offer that would count, from a build that supports only version 1.
// Once the offer is too late the rekey must be taken, since its node signs no other, even after an upgrade.
func (s *State) seatsOldBuild(r *Rekey) bool {
	if offer := r.Offer(); offer == nil || offer.Version >= escrowVersion {
		return false
	}
	_, offer := s.timelyOffer(r)
	return offer != nil
}

// refreshes is the part of a schedule that only version 1 uses.
type refreshes struct {
	refreshMs uint64                 // when the last refresh opened
	served    [quorum.MaxSeats]uint8 // index into restMs, by seat
	laterMs   uint64                 // when the round will have earned its next refresh for later requests
	paused    *pause                 // nil unless a draw waits for its retry
}

// restMs is how long after the last refresh opened the ledger serves a seat's first, second and later
// requests in one round. Were it counted from that refresh's end, liars could add their stalling to it.
var restMs = [...]uint64{settleMs, 30_000, 30_000}

const (
	settleMs = 3_000                  // how long after a closing no refresh opens
	later    = uint8(len(restMs) - 1) // the index of a seat's later requests
	// rationMs is how much of a round earns one refresh for later requests, whichever seat makes them.
	rationMs = 120_000
)

// A pause is a draw between its first attempt and its retry, while the sitting committee is refreshed.
// Clones share it, so nothing is written through it.
type pause struct {
	seed    digest.Hash
	winners []committee.Node
}

func (s *State) refreshDue(env Env) bool {
	if env.TimeMs < s.endedMs+settleMs {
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

// chargeRefresh counts a refresh that opens now against every seat that has asked.
func (s *State) chargeRefresh(env Env) {
	rationed := s.asked != 0
	for seat := range s.asked.Each() {
		rationed = rationed && s.served[seat] == later
		s.served[seat] = min(s.served[seat]+1, later)
	}
	if rationed {
		s.laterMs += s.ration()
	}
	s.refreshMs = env.TimeMs
}

// resetRation begins the rests and the ration of a new round.
func (s *State) resetRation(env Env) {
	clear(s.served[:])
	s.laterMs = env.TimeMs + s.ration()
}

// pauseDraw opens a refresh between a draw's first attempt and its retry.
func (s *State) pauseDraw(env Env) {
	s.paused = &pause{seed: s.seed, winners: s.winners}
	s.openRenewal(env)
}

// resumeDraw opens the retry of the paused draw.
func (s *State) resumeDraw(env Env) {
	s.openKeying(attempt{retry: true, seed: s.paused.seed, winners: s.paused.winners}, env)
	s.paused = nil
}

func (p *pause) Code(c *wire.Codec) {
	p.seed.Code(c)
	wire.List(c, &p.winners, quorum.MaxSeats)
}
