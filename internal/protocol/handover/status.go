package handover

import (
	"fmt"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
)

// Status is a State as an operator wants to see it.
type Status struct {
	Phase   Phase
	Attempt uint64
	Round   uint64 // of the latest draw, even if it lapsed
	Renewal bool   // the running attempt keeps the sitting dealers
	Waiting string // what the running attempt lacks

	Partials, Reshared, Struck quorum.Seats // sitting dealers
	Offered, Accepted          quorum.Seats // winners
	Unclaimed                  quorum.Seats // sitting seats in escrow that have made no late offer

	DueMs  uint64       // block time of the next scheduled draw; 0 if there is none
	Called bool         // a draw follows the running attempt
	Asked  quorum.Seats // seats that wait for a renewal
	Lapses uint64       // since genesis
	Lapse  string       // why an attempt lapsed, until one succeeds

	Allowed uint32 // the highest version of the protocol that a handover may bring in
}

// Status describes s.
func (s *State) Status() Status {
	status := Status{
		Phase: s.phase, Attempt: s.number, Round: s.round, Renewal: s.renewal, Waiting: s.waitingFor(),
		Partials: s.partials, Reshared: dealersOf(s.deals), Struck: s.struck, Offered: s.offered, Accepted: s.acceptors(), Unclaimed: s.Unclaimed(),
		Called: s.called || s.paused != nil, Asked: s.asked, Lapses: s.lapses, Lapse: s.lapse, Allowed: s.allowed,
	}
	if s.rules.RoundMs > 0 {
		status.DueMs = s.dueMs
	}
	return status
}

// Awaited returns the seats whose winner, and those whose sitting dealer, has yet to do
// its part in the running phase.
func (s *State) Awaited() (winners, dealers quorum.Seats) {
	switch all := s.size().All(); {
	case s.phase == Drawing:
		return 0, all &^ s.partials
	case s.phase == Keying:
		return all &^ s.offered, 0
	case s.phase == Dealing && s.chosen() == 0:
		return 0, all &^ dealersOf(s.deals)
	case s.phase == Dealing:
		return s.offered &^ s.acceptors(), 0
	}
	return 0, 0
}

func (s *Status) Code(c *wire.Codec) {
	const maxReason = 1 << 10
	c.U8((*uint8)(&s.Phase))
	for _, n := range []*uint64{&s.Attempt, &s.Round, &s.DueMs, &s.Lapses} {
		c.U64(n)
	}
	for _, seats := range []*quorum.Seats{&s.Partials, &s.Reshared, &s.Struck, &s.Offered, &s.Accepted, &s.Unclaimed, &s.Asked} {
		seats.Code(c)
	}
	c.U32(&s.Allowed)
	c.Bool(&s.Renewal)
	c.Bool(&s.Called)
	c.String(&s.Waiting, maxReason)
	c.String(&s.Lapse, maxReason)
}

func (s *State) name() string {
	switch {
	case s.founding():
		return "the founding"
	case s.renewal:
		return "a renewal"
	}
	return fmt.Sprintf("round %d", s.round)
}

func (s *State) waitingFor() string {
	n := s.size()
	lack := func(have, want int, what string) string {
		return fmt.Sprintf("only %d of the %d needed %s", have, want, what)
	}
	switch {
	case s.phase == Drawing:
		return lack(s.partials.Len(), n.Threshold(), "dealers posted their part of the draw")
	case s.phase == Keying && s.offered.Len() < n.Quorum():
		return lack(s.offered.Len(), n.Quorum(), "winners posted keys")
	case s.phase == Keying:
		return fmt.Sprintf("%d of %d winners posted keys, and the rest get a little longer", s.offered.Len(), n)
	case s.phase == Dealing && s.chosen() == 0:
		return lack(len(s.deals)-s.struck.Len(), n.Threshold(), "dealers posted a re-sharing that stands")
	case s.phase == Dealing:
		return lack(s.acceptors().Len(), n.Quorum(), "winners accepted the re-sharings")
	}
	return ""
}

func (p Phase) String() string {
	if p < Drawing || p > Notice {
		return "unknown"
	}
	return [...]string{Drawing: "drawing", Keying: "keying", Dealing: "dealing", Notice: "notice", Closed: "closed", Idle: "idle"}[p]
}
