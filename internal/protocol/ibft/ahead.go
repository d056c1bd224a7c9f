package ibft

// This file passes over an absent proposer before its turn has come. A change of rounds takes two trips to a quorum and a
// sync. The first trip then runs beside the last block's commits, and the rest while the height is idle. Safety needs none of this.

// A foretold wish is one that the dealer has sent for a height before it got there.
type foretold struct {
	height uint64
	wish   int
}

// foretell wishes past the absent seats whose turns follow that of a block, once the dealer has committed it or has its seal.
// Another block may be sealed instead. But a quorum of wishes has f+1 honest seats, and if so many are locked on one block, no other can be.
func (m *Machine) foretell() {
	s, b := &m.schedule, m.sealed.Block
	if b == nil && m.cast[Commit] {
		b = m.lock.Block
	}
	if !m.cfg.WishAhead || b == nil || s.foretold.height > m.h {
		return
	}
	s.foretold = foretold{height: m.h + 1}
	next := m.cfg.Env.Turn(b.Header).Number + 1
	if next < s.begun || m.cfg.Env.Closes(b.Header) { // turns that come round again have rules of their own
		return
	}
	for !m.present(m.turns.Proposer(next + uint64(s.foretold.wish))) {
		s.foretold.wish++
	}
	if s.foretold.wish > 0 {
		m.sendAt(m.h+1, m.n.All(), &Status{Wish: s.foretold.wish})
	}
}

// foretoldWish returns the round that the dealer wished for before this height began, or 0.
func (m *Machine) foretoldWish() int {
	if m.schedule.foretold.height != m.h {
		return 0
	}
	return m.schedule.foretold.wish
}

// mayBeForetold reports whether a message of a later height is no sign that its sender has this height's seal.
// That holds only early in a round, so a dealer that has really missed the seal still asks for it.
func (m *Machine) mayBeForetold(msg *Message) bool {
	s, isStatus := msg.Payload.(*Status)
	return m.cfg.WishAhead && isStatus && msg.Height == m.h+1 && s.Wish > 0 && *s == Status{Wish: s.Wish} &&
		m.running && m.now < m.start+max(m.wait, repeatEvery)
}

// passWhileIdle has the rules for waiting hear of a turn that the dealer leaves as it had foretold, before any block was wanted.
func (m *Machine) passWhileIdle() {
	if !m.running && m.r == 0 && m.foretoldWish() > 0 {
		active := m.active
		m.startClock(m.now)
		m.active, m.outcome = active, Skipped
	}
}
