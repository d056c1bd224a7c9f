package order

// Gossip is the backstop for what was lost, withheld or sent while we were down.
// A stalled dealer tells a few others what it has, and they send what it lacks.

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/node/order/machine"
	"tidewater.example/sealed/internal/protocol/seal"
)

// ask sends our status.
func (e *Engine) ask(now time.Time, out *effects) {
	h := e.current
	s := status{active: h.active, round: h.round, polka: -1}
	for i, kind := range kinds {
		t := h.tally(kind, h.round)
		e.shun(h.settle(t), now)
		s.have[i] = holding{t.seats, t.agreed != nil}
	}
	if t := h.lastPolka(); t != nil {
		s.polka = t.round
	}

	var up quorum.Seats
	for seat := range e.others().Each() {
		if e.cfg.Network.Up(seat) {
			up.Add(seat)
		}
	}
	// Blocks are large, so only one seat is asked for them: one that should have it.
	source, full := e.pick(s.have[0].seats&up, up), s
	offer := h.proposals[h.round]
	full.wantProposal = h.active && (offer == nil || !h.justified(offer.Proposal))
	if t := h.missing(); t != nil {
		source, full.wantBlock = e.pick(t.agreed.seats&up, up), t.agreed.block
	}
	ahead := e.pick(h.ahead & up)
	if ahead != 0 && h.asked > 0 {
		for seat := range ahead.Each() {
			e.behind(seat, now, out)
		}
	}
	rest := ahead
	if h.askAt = now.Add(idleAsk); h.active || ahead != 0 {
		h.asked++
		h.askAt = now.Add(min(e.timeouts().status()*time.Duration(8+h.asked)/8, maxAsk))
		// A seat whose vote we lack is the likeliest to have it.
		unheard := up &^ s.have[0].seats
		if s.have[0].agreed || s.have[1].seats.Has(e.cfg.Seat) {
			unheard = up &^ s.have[1].seats
		}
		rest |= e.pick(unheard, up) | e.pick(e.others())
	}
	if full.wantProposal {
		// The proposer may not know that there is work.
		rest |= only(h.proposer(h.round)) & e.others()
	}
	out.add(func() {
		e.send(source, h.number, &full)
		e.send(rest&^source, h.number, &s)
	})
}

// pick draws one seat from the first set that has any.
func (e *Engine) pick(sets ...quorum.Seats) quorum.Seats {
	for _, set := range sets {
		if seats := slices.Collect(set.Each()); len(seats) > 0 {
			return only(seats[e.random.IntN(len(seats))])
		}
	}
	return 0
}

// answer helps a dealer at our height.
func (e *Engine) answer(to int, s *status, now time.Time, out *effects) {
	h := e.current
	if !e.peers[to].answered.allow(now, answerEvery) {
		return
	}
	reply := func(p payload) { out.add(func() { e.send(only(to), h.number, p) }) }
	sent := make(map[*tally]bool)
	relay := func(t *tally, has holding) {
		if t == nil || has.agreed || sent[t] {
			return
		}
		sent[t] = true
		if e.shun(h.settle(t), now); t.agreed != nil {
			// Whole, since the asker may hold other votes by some of these seats.
			reply(t.agreed.all())
			return
		}
		for _, c := range t.camps {
			if m := c.message(^has.seats); m != nil {
				reply(m)
			}
		}
	}

	relay(h.decisive, holding{})
	for i, kind := range kinds {
		relay(h.tallies[ballot{kind, s.round}], s.have[i])
		// Votes of the last two rounds let the asker skip to ours.
		for round := max(s.round+1, h.round-1); round <= h.round; round++ {
			relay(h.tallies[ballot{kind, round}], holding{})
		}
	}
	if t := h.lastPolka(); t != nil && t.round > s.polka && t.round != s.round {
		relay(t, holding{}) // it may unlock the asker
	}

	offer, block := h.proposals[s.round], h.blocks[s.wantBlock]
	if !s.wantProposal {
		offer = nil
	}
	if offer == nil && block == nil || !e.peers[to].sentBlock.allow(now, blockEvery) {
		return
	}
	if offer != nil {
		relay(h.tallies[ballot{seal.Prevote, offer.Polka}], holding{})
		reply(proposalOf(offer.Proposal))
	}
	if block != nil && (offer == nil || offer.Block.ID != block.ID) {
		reply(&content{block.Header, block.Body})
	}
}

// answerLaggard gives a dealer our tip if that is what it lacks, and otherwise
// lets it know that it has to catch up.
func (e *Engine) answerLaggard(to int, m *message, now time.Time, out *effects) {
	tip, number := e.tip, e.current.number
	if tip != nil && m.epoch == e.cfg.Chain.Epoch && m.height == tip.Height {
		if e.peers[to].sentBlock.allow(now, blockEvery) {
			out.add(func() { e.send(only(to), tip.Height, &verdict{tip.Seal, content{tip.Header, tip.Body}}) })
		}
	} else if e.peers[to].answered.allow(now, answerEvery) {
		out.add(func() { e.send(only(to), number, &status{polka: -1}) })
	}
}

func proposalOf(p machine.Proposal) *proposal {
	return &proposal{p.Round, p.Polka, p.Signature, content{p.Block.Header, p.Block.Body}}
}
