package order

import (
	"maps"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/node/order/machine"
	"tidewater.example/sealed/internal/storage/evidence"
)

// limits bounds what one seat can make us do.
type limits struct {
	shunned    limit // it sent a forgery, which costs a whole batch its speed
	answered   limit
	sentBlock  limit
	saidBehind limit
	farVotes   limit // relayed, and of a round too far ahead to keep
}

const (
	shunFor     = 5 * time.Second
	answerEvery = 10 * time.Millisecond
	blockEvery  = 100 * time.Millisecond
	farEvery    = 100 * time.Millisecond
	behindEvery = 250 * time.Millisecond
)

// A limit is the time until which something may not happen again.
type limit struct{ until time.Time }

func (l *limit) allow(now time.Time, every time.Duration) bool {
	if now.Before(l.until) {
		return false
	}
	l.until = now.Add(every)
	return true
}

// Receive takes a message from a seat, and keeps it: the caller must not reuse
// msg. It drops whatever is malformed, forged or of no use, and does not wait
// for the disk or the App.
func (e *Engine) Receive(seat int, msg []byte) {
	var m message
	if e.ctx.Err() != nil || seat < 0 || !e.others().Has(seat) || wire.Unmarshal(msg, &m) != nil {
		return
	}
	now := time.Now()
	var out effects
	e.mu.Lock()
	if !now.Before(e.peers[seat].shunned.until) {
		e.dispatch(seat, &m, now, &out)
	}
	e.mu.Unlock()
	out.run()
}

// effects are what a decision made under the lock leaves to be done outside it.
type effects []func()

func (out *effects) add(f func()) { *out = append(*out, f) }

func (out effects) run() {
	for _, f := range out {
		f()
	}
}

func (e *Engine) dispatch(from int, m *message, now time.Time, out *effects) {
	h := e.current
	_, isStatus := m.payload.(*status)
	if !isStatus && m.epoch == e.cfg.Chain.Epoch && m.height >= h.number-1 {
		e.pacer.hear(from)
	}
	switch {
	case m.epoch < e.cfg.Chain.Epoch || m.epoch == e.cfg.Chain.Epoch && m.height < h.number:
		if isStatus {
			e.answerLaggard(from, m, now, out)
		}
		if v, ok := m.payload.(*votes); ok && m.epoch == e.cfg.Chain.Epoch && m.height == h.number-1 {
			e.noteLateVotes(from, v, out)
		}
		return
	case m.epoch > e.cfg.Chain.Epoch || m.height > e.next.number:
		e.behind(from, now, out)
		return
	case m.height == e.next.number:
		// The last votes may be a moment away. If not, the sender has the block.
		if h.ahead == 0 {
			h.askBy(now.Add(e.timeouts().straggler()))
			e.Wake()
		}
		h.ahead.Add(from)
		h = e.next
	}

	h.present.Add(from)
	switch p := m.payload.(type) {
	case *votes:
		e.noteVotes(from, h, p)
		refused := h.notePrecommit(from, p)
		if p.seats != only(from) && !h.keeps(p.round) && !e.peers[from].farVotes.allow(now, farEvery) {
			return
		}
		e.compareVotes(from, h, p, now, out)
		news, forgers := h.addVotes(from, p)
		e.shun(forgers, now)
		if news || refused || !h.active {
			h.active = true
			e.Wake()
		}
	case *status:
		if crowd := h.crowd; p.active {
			if h.saw(from, p.round); h.crowd > crowd || !h.active {
				h.active = true
				e.Wake()
			}
		}
		if h == e.current {
			e.answer(from, p, now, out)
		}
	case *doubt:
		if h.noteDoubt(from, p.round) {
			e.Wake()
		}
	// Blocks are hashed outside the lock.
	case *proposal:
		if h.proposers == nil {
			h.early[from] = p
		} else if h.proposals[p.round] == nil && h.keeps(p.round) || h.missing() != nil || e.rivals(h, p) {
			out.add(func() { e.receiveProposal(from, h, p) })
		}
	case *content:
		if h.missing() != nil {
			out.add(func() { e.receiveContent(h, p) })
		}
	case *verdict:
		if h.verdict == nil {
			out.add(func() { e.receiveVerdict(from, h, p) })
		}
	}
}

// update changes what we know, and lets the driver look at it.
func (e *Engine) update(change func(now time.Time)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	change(time.Now())
	e.Wake()
}

func (e *Engine) receiveProposal(from int, h *height, p *proposal) {
	block := e.rules.Block(h.number, p.header, p.body)
	proposer, signed := h.proposer(p.round), e.cfg.Chain.ProposalBytes(h.number, p.round, p.polka, block.ID)
	batch := sign.NewBatch(1)
	batch.Add(e.cfg.Chain.Keys[proposer], signed, p.signature)
	genuine, _ := batch.Verify()
	var out effects
	e.update(func(now time.Time) {
		if !genuine {
			e.shun(only(from), now)
			return
		}
		h.active = true
		if h.proposals[p.round] == nil && h.keeps(p.round) {
			h.verified.Add(proposer, signed, p.signature)
		}
		e.compareProposal(h, p.round, evidence.Statement{Block: block.ID, Cited: p.polka + 1, Signature: p.signature}, &out)
		h.addProposal(machine.Proposal{Round: p.round, Polka: p.polka, Block: block, Signature: p.signature}, now)
	})
	out.run()
}

// receiveEarly takes the proposals that came before their height was the current one.
func (e *Engine) receiveEarly(h *height, out *effects) {
	for _, from := range slices.Sorted(maps.Keys(h.early)) {
		e.dispatch(from, &message{e.cfg.Chain.Epoch, h.number, h.early[from]}, time.Now(), out)
	}
	clear(h.early)
}

func (e *Engine) receiveContent(h *height, c *content) {
	block := e.rules.Block(h.number, c.header, c.body)
	e.update(func(time.Time) { h.addBlock(block) })
}

func (e *Engine) receiveVerdict(from int, h *height, v *verdict) {
	genuine := v.seal.Covers(v.body) && v.seal.Verify(e.cfg.Chain, h.number, v.header) == nil
	e.update(func(now time.Time) {
		if !genuine {
			e.shun(only(from), now)
			return
		}
		h.verdict = &Decided{Height: h.number, Header: v.header, Body: v.body, Seal: v.seal}
	})
}

// shun ignores seats for a while. An honest dealer never passes on a bad signature.
func (e *Engine) shun(seats quorum.Seats, now time.Time) {
	for seat := range seats.Each() {
		if e.peers[seat].shunned.allow(now, shunFor) {
			e.cfg.Log.Warn("a dealer sent a forged signature", "seat", seat, "height", e.current.number)
		}
	}
}

func (e *Engine) behind(seat int, now time.Time, out *effects) {
	if e.peers[seat].saidBehind.allow(now, behindEvery) {
		out.add(func() { e.cfg.App.Behind(seat) })
	}
}
