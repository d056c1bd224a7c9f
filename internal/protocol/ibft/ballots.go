package ibft

// This file gathers single votes into quorums. Every dealer does that with whatever votes it is sent.

import (
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/seal"
)

// A ballot is a seat's latest vote of one kind.
type ballot struct {
	*Vote
	checked, lockChecked bool
}

func (m *Machine) onVote(from int, v *Vote) {
	old := &m.ballots[v.Own.Kind][from]
	switch {
	case v.Own.Seats != only(from):
		m.ignore(from)
	case old.Vote != nil && old.Own.Round >= v.Own.Round:
		m.compare(from, &old.Own, &v.Own)
	default:
		*old, m.fresh[v.Own.Kind] = ballot{Vote: v, checked: from == m.cfg.Seat}, true
	}
}

// gather puts together the ballots of some seats, which agree in their round and block.
func (m *Machine) gather(kind Kind, seats quorum.Seats) *Votes {
	v := &Votes{Kind: kind, Seats: seats, Signed: make([]Signed, 0, seats.Len())}
	for seat := range seats.Each() {
		own := &m.ballots[kind][seat].Own
		v.Round, v.Block, v.Signed = own.Round, own.Block, append(v.Signed, own.Signed[0])
	}
	return v
}

// count returns the seats that have cast a vote, if they are a quorum and there is news, and otherwise none.
// It checks signatures only then, in one batch.
func (m *Machine) count(kind Kind, round int, block seal.BlockID) (seats quorum.Seats) {
	if !m.fresh[kind] {
		return 0
	}
	m.fresh[kind] = false
	ballots := m.ballots[kind][:m.n]
	var unchecked quorum.Seats
	for seat, b := range ballots {
		if b.Vote != nil && b.Own.Round == round && b.Own.Block == block {
			seats.Add(seat)
			if !b.checked {
				unchecked.Add(seat)
			}
		}
	}
	if seats.Len() >= m.n.Quorum() && unchecked != 0 {
		forged := m.cfg.Signer.Forged(m.h, m.gather(kind, unchecked))
		for seat := range unchecked.Each() {
			ballots[seat].checked = true
		}
		for seat := range forged.Each() {
			ballots[seat] = ballot{}
			m.ignore(seat)
		}
		seats &^= forged
	}
	if seats.Len() < m.n.Quorum() {
		return 0
	}
	return seats
}

func (m *Machine) collectPrepares() {
	seats := m.count(Prepare, m.r, m.proposal.Block.ID())
	if seats == 0 {
		return
	}
	if v := m.gather(Prepare, seats); v.enough(m.n) {
		m.onPrepares(v)
		return
	}
	// Too many seats doubt the date. More time is of no use if all that are present have answered.
	if m.leads() && !slices.ContainsFunc(slices.Collect((m.n.All()&^seats).Each()), m.present) {
		m.passed, m.wake = true, m.now
	}
}

// collectCommits makes a seal of any round, because commits that come late still count, and it needs no lock of the
// dealer's own. It does wait for the block, which is likely to be on its way, and would otherwise be fetched as well.
func (m *Machine) collectCommits() {
	if !m.fresh[Commit] {
		return
	}
	v := m.majority(Commit)
	if v == nil || m.find(v.Block) == nil {
		return
	}
	if seats := m.count(Commit, v.Round, v.Block); seats != 0 {
		m.onSeal(m.cfg.Seat, m.gather(Commit, seats))
	}
}

// majority returns a vote that most ballots agree with, if there is such a vote, and otherwise any or nil.
// It is Boyer and Moore's majority vote.
func (m *Machine) majority(kind Kind) (candidate *Votes) {
	lead := 0
	for _, b := range m.ballots[kind][:m.n] {
		switch {
		case b.Vote == nil:
		case lead == 0:
			candidate, lead = &b.Own, 1
		case b.Own.Round == candidate.Round && b.Own.Block == candidate.Block:
			lead++
		default:
			lead--
		}
	}
	return candidate
}
