package ibft

// This file decides what a dealer signs, and what must be durable first.

import (
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/protocol/turn"
)

// abstaining reports whether the dealer may have signed at this height what its record does not show.
func (m *Machine) abstaining() bool { return m.h <= m.before.Forgotten || m.h < m.before.Height }

// spent reports whether the dealer may have proposed or prepared in this round before it restarted.
func (m *Machine) spent() bool { return m.before.covers(m.h, m.r) }

func (m *Machine) mayPrepare() bool { return m.durable.covers(m.h, m.r) && !m.spent() }

// isQuorum reports whether v is a quorum of genuine votes of one kind.
func (m *Machine) isQuorum(v *Votes, kind Kind) bool {
	return v.Kind == kind && v.enough(m.n) && m.cfg.Signer.Forged(m.h, v) == 0
}

// justified is the rule that protects a sealed block. After round 0, a proposal shows a quorum of that round's
// reports. If any of them names a lock, it also shows prepares for its block that are no older.
func (m *Machine) justified(p *Proposal) bool {
	switch {
	case p.Round == 0:
		return true
	case p.Reports.Round != p.Round || !m.isQuorum(p.Reports, Report):
		return false
	case p.Prepares == nil:
		return p.Reports.highestMark() == 0
	}
	return p.Prepares.mark() >= p.Reports.highestMark() && p.Prepares.Block == p.Block.ID() && m.isQuorum(p.Prepares, Prepare)
}

func (m *Machine) onProposal(from int, p *Proposal) {
	switch {
	case p.Round < m.r:
	case from != m.proposer(p.Round):
		m.ignore(from)
	case p.Round == m.r && m.proposal != nil:
		if p.Signature != m.proposal.Signature {
			m.compare(from, m.proposal.vote(from), p.vote(from))
			m.ignore(from)
		}
	case m.cfg.Signer.Forged(m.h, p.vote(from)) != 0 || !m.justified(p):
		m.ignore(from)
	default:
		m.enter(p.Round)
		m.accept(p)
	}
}

func (m *Machine) accept(p *Proposal) {
	m.proposal = p
	m.fresh[Prepare], m.fresh[Commit] = true, true // votes may have come before their block
	m.startClock(m.now)
	switch {
	case p.Prepares != nil || m.leads():
		m.judged = Good // a quorum has checked it, or this dealer has made it
	case !p.Block.isNew() || m.cfg.Env.Turn(p.Block.Header) != turn.Turn{Number: m.turn(m.r)}:
		m.judged = Bad
	default:
		m.do(Check{m.h, m.r, m.proposer(m.r), p.Block})
	}
}

func (m *Machine) onQuorum(from int, v *Votes) {
	switch {
	case v.Kind == Prepare && v.Round != m.r:
	case v.Kind == Prepare && m.prepares != nil:
		m.compare(from, m.prepares, v)
	case !m.isQuorum(v, v.Kind):
		m.ignore(from)
	case v.Kind == Prepare:
		m.onPrepares(v)
	case v.Kind == Commit:
		m.onSeal(from, v)
	}
}

// vote signs all that the dealer may sign by now.
func (m *Machine) vote() {
	if m.abstaining() {
		return
	}
	// A report promises that the dealer commits in no earlier round, so the round must be durable first.
	if m.r > 0 && m.durable.covers(m.h, m.r) && m.lock.Votes.mark() <= m.r {
		m.sign(Report, seal.BlockID{}, m.lock.Votes.mark())
	}
	if m.leads() && !m.leading && m.mayPrepare() && m.running && m.due(m.start) {
		m.lead()
	}
	if m.proposal != nil {
		b := m.proposal.Block
		if (m.judged == Good || m.judged == Doubted) && m.mayPrepare() && !m.holdsBack() {
			m.blocks[m.proposer(m.r)] = b
			m.sign(Prepare, b.ID(), int(m.judged-Good))
		}
		if m.prepares == nil {
			m.collectPrepares()
		}
		if m.prepares != nil && m.prepares.Block == b.ID() && m.lock.Votes.mark() <= m.r {
			m.lock = Proven{m.prepares, b}
		}
	}
	if lock := m.durable.Lock.Votes; m.durable.Height == m.h && lock.mark() == m.r+1 {
		m.sign(Commit, lock.Block, 0)
	}
	m.save()
	m.collectCommits()
}

func (m *Machine) save() {
	newLock := m.lock.Votes != nil && (m.durable.Height < m.h || m.durable.Lock.Votes.mark() < m.lock.Votes.mark())
	if m.saving == nil && (newLock || !m.durable.covers(m.h, m.r)) {
		m.saving = &Record{m.h, m.r, m.lock, m.before.Forgotten}
		m.do(Save{*m.saving})
	}
}

// sign casts a vote, once in a round.
func (m *Machine) sign(kind Kind, block seal.BlockID, mark int) {
	if m.cast[kind] {
		return
	}
	signature := m.cfg.Signer.Sign(Statement{kind, m.h, m.r, block, mark})
	v := &Vote{Own: Votes{kind, m.r, block, only(m.cfg.Seat), []Signed{{mark, signature}}}}
	if kind == Report && m.lock.Block != nil {
		v.Lock = m.lock.Votes
	}
	m.cast[kind], m.lastVote = true, v
	to := only(m.proposer(m.r))
	if m.cfg.VotesToAll && kind != Report {
		to = m.n.All()
	}
	m.send(to, v)
	m.onVote(m.cfg.Seat, v)
}

// onPrepares takes a genuine quorum of this round's prepares. The proposer sends it on even if another seat has gathered it,
// because the others may have no other way to it: liars can show their votes to the proposer alone.
func (m *Machine) onPrepares(v *Votes) {
	m.prepares = v
	if m.leads() {
		m.send(m.n.All(), v)
	}
}

// onSeal takes a genuine quorum of commits.
func (m *Machine) onSeal(from int, v *Votes) {
	m.endHeight(v.Round == m.r)
	m.sendOnSeal(from, v)
	m.sealed.Votes = v
	if b := m.find(v.Block); b != nil {
		m.store(b)
	} else {
		m.schedule.lackedAt = m.now
		m.want(v, from)
	}
}

// sendOnSeal has a seal reach every seat by way of its round's proposer. A dealer that has a seal votes no more, and the
// others may need its prepare or its commit. So unless it has cast both, it sends the proposer the seal in their place.
func (m *Machine) sendOnSeal(from int, v *Votes) {
	proposer := m.proposer(v.Round)
	hasVoted := v.Round == m.r && m.cast[Prepare] && m.cast[Commit]
	switch {
	case proposer == m.cfg.Seat:
		m.send(m.n.All(), v)
	case from != proposer && !hasVoted:
		m.send(only(proposer), v)
	}
}

func (m *Machine) store(b *Block) {
	m.sealed.Block, m.fetch = b, fetch{}
	// Nobody answers for an epoch that has closed, and its dealers must erase their secrets promptly.
	if m.cfg.Env.Closes(b.Header) {
		m.send(m.n.All(), m.sealed.Votes)
	}
	m.do(Store{m.h, m.proposer(m.sealed.Votes.Round), m.sealed})
}
