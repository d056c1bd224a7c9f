package ibft

// This file gets a dealer what it has missed. A block is sent unasked only in a proposal, and only once.

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/seal"
)

const (
	// A missing block is asked of fetchFrom seats that signed for it, of which over half are honest. The gap before
	// the next are asked doubles from firstGap to lastGap.
	fetchFrom = 2
	firstGap  = 20 * time.Millisecond
	lastGap   = 2 * time.Second
)

// limits holds the times until which a seat causes no more of something. They begin afresh at each
// height, or liars could use them up to keep an honest proposer behind for its turn.
type limits struct {
	status, follow, catchUp Time
	answers                 [items]Time
}

// limit does something at most twice in each repeatEvery, so that it drops no honest repeat.
func (m *Machine) limit(until *Time, do func()) {
	if m.now >= *until {
		*until = m.now + repeatEvery/2
		do()
	}
}

// follow reacts to a seat that claims to be at a later height.
func (m *Machine) follow(seat int, height uint64) {
	switch {
	case height > m.h+1:
		m.limit(&m.limits[seat].catchUp, func() { m.do(CatchUp{seat}) })
	case m.deciding():
		m.limit(&m.limits[seat].follow, func() { m.send(only(seat), &Request{Item: TheSeal}) })
	}
}

// answer serves a request about this height or the one before.
func (m *Machine) answer(from int, height uint64, r *Request) {
	sealed, leads := m.sealed, m.leads()
	if height < m.h {
		sealed, leads = m.tip, false
		if from == m.proposer(m.r) {
			m.joinedAt = m.now
		}
	}
	var p Payload
	switch {
	case r.Item == TheProposal && leads && m.proposal != nil:
		p = m.proposal
	case r.Item == ThePrepares && leads && m.prepares != nil:
		p = m.prepares
	case r.Item == TheSeal && sealed.Votes != nil:
		p = sealed.Votes
	case r.Item == ABlock && m.find(r.Block) != nil:
		p = m.find(r.Block)
	default:
		return
	}
	m.limit(&m.limits[from].answers[r.Item], func() { m.sendAt(height, only(from), p) })
}

func (m *Machine) find(id seal.BlockID) *Block {
	if m.proposal != nil && m.proposal.Block.ID() == id {
		return m.proposal.Block
	}
	for _, held := range [][]*Block{{m.lock.Block, m.sealed.Block, m.tip.Block}, m.blocks[:m.n]} {
		for _, b := range held {
			if b != nil && b.ID() == id {
				return b
			}
		}
	}
	return nil
}

// A fetch is the search for the block of a seal, or of a lock that the proposer must propose again.
type fetch struct {
	votes   *Votes       // nil if no block is wanted
	holders quorum.Seats // those who signed them, and whoever showed them
	// locked holds the seats that have reported a lock which would do, on this block or another. A restart loses
	// a block that was only prepared, so these may be the last to have any.
	locked  quorum.Seats
	at, gap Time
}

// A source is a seat that can be asked for blocks.
type source struct {
	seat    int
	took    Time         // to deliver the last one, or lastGap if it has never been asked
	owes    seal.BlockID // zero unless it has been asked and has not delivered
	askedAt Time
	wrong   bool // it has sent another block since, and no more are hashed
}

// rank puts the quickest sources first, and last those that owe a block, in the order in which they were asked.
// So a liar wastes one request, and gets no other while honest seats deliver.
func (s source) rank() Time {
	if s.owes.IsZero() {
		return min(s.took, lastGap)
	}
	return lastGap + 1 + s.askedAt
}

func (m *Machine) want(v *Votes, shownBy int) {
	if old := m.fetch.votes; old == nil || old.Block != v.Block || old.Kind != v.Kind {
		m.fetch = fetch{votes: v, holders: (v.Seats | only(shownBy)) &^ only(m.cfg.Seat), gap: firstGap}
	}
}

func (m *Machine) fetchBlock() {
	f := &m.fetch
	if f.votes == nil || !m.due(f.at) {
		return
	}
	for _, among := range [fetchFrom]quorum.Seats{cmp.Or(f.locked, f.holders), f.holders} {
		slices.SortStableFunc(m.sources, func(a, b source) int { return cmp.Compare(a.rank(), b.rank()) })
		s := &m.sources[slices.IndexFunc(m.sources, func(s source) bool { return among.Has(s.seat) })]
		seat := s.seat
		s.owes, s.askedAt, s.wrong = m.wantedFrom(seat), m.now, false
		m.send(only(seat), &Request{ABlock, s.owes})
		// The holders may have closed the epoch, and then only their ledgers answer.
		if f.votes.Kind == Commit && f.gap > repeatEvery/2 {
			m.do(CatchUp{seat})
		}
	}
	f.at, f.gap = m.now+f.gap, min(2*f.gap, lastGap)
	m.due(f.at)
}

// wantedFrom returns the block that the fetch asks of a seat.
func (m *Machine) wantedFrom(seat int) seal.BlockID {
	if report := m.ballots[Report][seat]; m.fetch.locked.Has(seat) && report.Vote != nil && report.Lock != nil {
		return report.Lock.Block
	}
	return m.fetch.votes.Block
}

// onBlock also takes a block that comes after another seat's, so that its sender keeps its rank.
func (m *Machine) onBlock(from int, b *Block) {
	s := &m.sources[slices.IndexFunc(m.sources, func(s source) bool { return s.seat == from })]
	if s.owes.IsZero() || s.wrong {
		return
	}
	s.wrong = b.ID() != s.owes
	if s.wrong {
		return
	}
	s.owes, s.took = seal.BlockID{}, m.now-s.askedAt
	if m.fetch.votes == nil || b.ID() != m.wantedFrom(from) {
		return
	}
	if m.sealed.Votes != nil {
		m.store(b)
		return
	}
	m.blocks[m.cfg.Seat], m.fresh[Report], m.fetch = b, true, fetch{}
}
