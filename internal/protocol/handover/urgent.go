package handover

import (
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/committee"
)

// A request waits for Rules.RenewalMs, since any liar can make one. This file has the renewals that open
// at once, because more than one node's word is behind them: an operator's, a threshold's, or the authority's.
//
// Whether one is due must follow from what builds of version 2 keep too, since a node may resume from their snapshots.

// An Urge opens an urgent renewal. Any proposer may add one, unsigned.
type Urge struct{}

func (*Urge) kind() uint8      { return kindUrge }
func (*Urge) Code(*wire.Codec) {}

// IsUrge reports whether an encoded note is one.
func IsUrge(note []byte) bool {
	var n Note
	return wire.Unmarshal(note, &n) == nil && n.Body.kind() == kindUrge
}

// reasons are the grounds for an urgent renewal. Each serves once in a round, so lying operators add at most f epochs to it.
type reasons struct {
	reset quorum.Seats // have been reset, so that a thief may have their keys, and show by asking that they can offer new ones
	moved quorum.Seats
	crowd bool // so many have asked that one is honest
}

// unspent returns the reasons that hold, and have not served in this round.
func (s *State) unspent() (r reasons) {
	if s.phase != Idle || !s.dealsEverySeat() || s.asked == 0 && s.lapse == "" {
		return r
	}
	for seat := range s.sitting.Seats {
		dealer := &s.sitting.Seats[seat]
		e := s.keys.Entry(dealer.Key)
		if e.WasReset() && s.asked.Has(seat) && !s.spent.reset.Has(seat) {
			r.reset.Add(seat)
		}
		if e.Address != dealer.Address && !s.spent.moved.Has(seat) {
			r.moved.Add(seat)
		}
	}
	r.crowd = !s.spent.crowd && s.asked.Len() >= s.size().Threshold()
	return r
}

// takesUrges says whether a new block may have one. A sealed block always may: a node
// that saw the founding with an earlier build does not know what that allowed.
func (s *State) takesUrges() bool {
	return max(s.allowed, s.sitting.Version) >= committee.UrgentVersion
}

// CheckUrge returns code.Replayed for an urge that no new block may have.
func (s *State) CheckUrge(note []byte) error {
	if !s.takesUrges() && IsUrge(note) {
		return code.Replayed.Errorf("an urgent renewal needs version %d, which the authority does not allow", committee.UrgentVersion)
	}
	return nil
}

func (s *State) applyUrge(env Env) error {
	r := s.unspent()
	if r == (reasons{}) || s.tickDue(env) {
		return code.Replayed.Errorf("no renewal is urgent")
	}
	s.spent = reasons{s.spent.reset | r.reset, s.spent.moved | r.moved, s.spent.crowd || r.crowd}
	s.openRenewal(env)
	return nil
}

// allowWhatFoundersSupport spares a new ledger the decree for urgent renewals.
func (s *State) allowWhatFoundersSupport() {
	if s.dealsEverySeat() && !slices.ContainsFunc(s.offers[:], func(o *Offer) bool { return o != nil && o.Version < committee.UrgentVersion }) {
		s.allowed = max(s.allowed, committee.UrgentVersion)
	}
}

// codeAsExtension codes r in front of a list. The zero value takes no bytes.
func (r *reasons) codeAsExtension(c *wire.Codec) {
	if !c.Extension(*r != reasons{}) {
		return
	}
	r.reset.Code(c)
	r.moved.Code(c)
	if c.Bool(&r.crowd); *r == (reasons{}) {
		c.Fail("an urgent renewal with no reason")
	}
}
