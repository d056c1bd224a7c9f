package ibft

import "time"

// ignoreFor bounds how often a seat can have a forgery checked.
const ignoreFor = 5 * time.Second

func (m *Machine) ignore(seat int) { m.ignored[seat] = m.now + ignoreFor }

func (m *Machine) receive(from int, msg *Message) {
	if from < 0 || from >= int(m.n) || from == m.cfg.Seat || msg.Epoch != m.cfg.Epoch || m.now < m.ignored[from] {
		return
	}
	m.hearFrom(from)
	request, isRequest := msg.Payload.(*Request)
	_, isStatus := msg.Payload.(*Status)
	block, isBlock := msg.Payload.(*Block)
	relayed, isRelayed := msg.Payload.(*Relayed)
	vote, isVote := msg.Payload.(*Vote)
	switch {
	case isRelayed:
		m.onRelayed(from, msg, relayed)
	case msg.Height > m.h && isVote && vote.Own.Kind != Report:
		// Every seat may send these, so a dealer that is a little behind would ask them all for the seal.
		m.keepEarly(from, msg)
	case msg.Height > m.h:
		m.keepEarly(from, msg)
		m.follow(from, msg.Height)
	case isBlock:
		m.onBlock(from, block)
	case isRequest && msg.Height+1 >= m.h:
		m.answer(from, msg.Height, request)
	case msg.Height < m.h:
		if isRequest || isStatus {
			m.limit(&m.limits[from].status, func() { m.send(only(from), m.status()) })
		}
	case m.deciding() || isStatus:
		m.dispatch(from, msg.Payload)
	}
}

func (m *Machine) dispatch(from int, p Payload) {
	switch p := p.(type) {
	case *Status:
		m.onStatus(from, p)
	case *Proposal:
		m.onProposal(from, p)
	case *Vote:
		m.onVote(from, p)
	case *Votes:
		m.onQuorum(from, p)
	}
}

// Early messages are replayed in this order. A status comes last, or the dealer would ask for a proposal that it has.
const (
	earlyProposal = iota
	earlyReport
	earlyPrepare
	earlyCommit
	earlyPrepares
	earlySeal
	earlyStatus
	earlySorts
)

// keepEarly keeps each seat's last message of each sort, of any later height. Liars can keep honest
// dealers several blocks behind, and the next honest proposal must not be lost on those.
func (m *Machine) keepEarly(from int, msg *Message) {
	switch p := msg.Payload.(type) {
	case *Proposal:
		m.early[from][earlyProposal] = msg
	case *Vote:
		m.early[from][[kinds]int{Report: earlyReport, Prepare: earlyPrepare, Commit: earlyCommit}[p.Own.Kind]] = msg
	case *Votes:
		m.early[from][[kinds]int{Prepare: earlyPrepares, Commit: earlySeal}[p.Kind]] = msg
	case *Status:
		m.early[from][earlyStatus] = msg
	}
}

func (m *Machine) replayEarly() {
	for sort := range earlySorts {
		for seat := range int(m.n) {
			msg := m.early[seat][sort]
			if msg != nil && msg.Height <= m.h {
				m.early[seat][sort] = nil
			}
			if msg != nil && msg.Height == m.h {
				m.receive(seat, msg)
			}
		}
	}
}

// compare accuses the seats that have signed both what the dealer holds and a rival of it that a seat has sent.
// A conflict ends in a proof or in that sender being ignored, so liars do not control what it costs.
func (m *Machine) compare(from int, held, rival *Votes) {
	if held.Round != rival.Round || held.Block == rival.Block {
		return
	}
	for seat := range (held.Seats & rival.Seats &^ m.accused).Each() {
		a, b := held.of(seat), rival.of(seat)
		if a.Kind == Prepare && a.highestMark()+b.highestMark() > 0 {
			continue // a proof has no room for a doubt
		}
		if m.cfg.Signer.Forged(m.h, a)|m.cfg.Signer.Forged(m.h, b) != 0 {
			m.ignore(from)
			return
		}
		m.accused.Add(seat)
		m.do(Accuse{m.h, seat, [2]*Votes{a, b}})
	}
}
