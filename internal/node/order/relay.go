package order

// Tendermint is live if what one honest dealer has seen soon reaches all the others. Sending
// everything to everyone would cost n³ messages a round. Only the next proposer needs the
// locks, and the rest need only to leave a round or a height together, which it can tell them.

import (
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/seal"
)

// towards returns where a relay goes: to a proposer, or from the proposer to everyone.
func (e *Engine) towards(proposer int) quorum.Seats {
	if proposer == e.cfg.Seat {
		return e.others()
	}
	return only(proposer)
}

// relayRound sends a quorum of precommits that did not decide towards the next proposer.
// Ahead of it goes the polka on which the next proposal depends, and that polka's block.
func (d *driver) relayRound(r *round, out *effects) {
	h := d.h
	prevotes, precommits := h.tally(seal.Prevote, r.number), h.tally(seal.Precommit, r.number)
	if precommits.seats.Len() < d.size.Quorum() || h.decisive != nil {
		return
	}
	next := h.proposer(r.number + 1)
	relay := func(p payload) { out.add(func() { d.send(d.towards(next), h.number, p) }) }

	block, polka := h.candidate(r.number + 1)
	switch {
	case prevotes.agreesOnNil() && r.relayedPolka <= r.number: // it releases every earlier lock
		r.relayedPolka = r.number + 1
		relay(prevotes.agreed.all())
	case block != nil && r.relayedPolka <= polka && next != d.cfg.Seat: // the proposer sends these with its proposal
		r.relayedPolka = polka + 1
		relay(h.tally(seal.Prevote, polka).agreed.all())
		if h.holds[next] != block.ID.Hash {
			relay(&content{block.Header, block.Body})
		}
	}
	if r.relayedPrecommits {
		return
	}
	r.relayedPrecommits = true
	for _, c := range precommits.camps {
		if precommits.agreed == nil || c == precommits.agreed {
			relay(c.all())
		}
	}
}

// relayDecision sends the last height's decision towards a round's proposer, unless the
// receiver has been heard from at this height. Faulty seats may have completed the seal for
// this dealer alone.
func (d *driver) relayDecision(r *round, out *effects) {
	d.showTip(d.towards(r.proposer)&^d.h.present, out)
}

// announce sends a seal to everyone if it was completed after its round had failed for this
// dealer. The rest are then likely to be in a later round, waiting for another proposer.
func (d *driver) announce(r *round, decided *Decided, now time.Time, out *effects) {
	failed := r.number > decided.Seal.Round || !r.split[1].IsZero() && now.After(r.due.Add(r.timeouts.proposal))
	if failed && decided != d.h.verdict {
		precommits := d.h.decisive.agreed.all()
		out.add(func() { d.send(d.others(), decided.Height, precommits) })
	}
}

// showTip sends the tip's seal, with its block to the seats that did not prevote for it.
func (e *Engine) showTip(to quorum.Seats, out *effects) {
	tip := e.tip
	if tip == nil || to == 0 {
		return
	}
	id := tip.Seal.BlockID(tip.Header)
	var holders quorum.Seats
	for seat := range to.Each() {
		if e.heldAtTip[seat] == id.Hash {
			holders.Add(seat)
		}
	}
	out.add(func() {
		e.send(holders, tip.Height, &votes{seal.Precommit, tip.Seal.Round, id, tip.Seal.Seats, tip.Seal.Signatures})
		e.send(to&^holders, tip.Height, &verdict{tip.Seal, content{tip.Header, tip.Body}})
	})
}

// noteVotes records what a seat's own vote tells of the blocks that it holds. A lie costs
// only the liar, or one Status.
func (e *Engine) noteVotes(from int, h *height, v *votes) {
	switch {
	case v.seats != only(from) || v.block.IsZero():
	case v.kind == seal.Prevote:
		h.holds[from] = v.block.Hash
	case h.blocks[v.block] == nil:
		h.lockedUnseen.Add(from)
		if h.lockedUnseen.Len() == e.size.Threshold() {
			e.Wake()
		}
	}
}

// noteLateVotes handles votes of the tip's height. A seat that relays a failed round has not
// seen the decision, and is sent it once.
func (e *Engine) noteLateVotes(from int, v *votes, out *effects) {
	h, own := e.current, v.seats == only(from)
	switch {
	case own && v.kind == seal.Prevote && !v.block.IsZero():
		e.heldAtTip[from] = v.block.Hash
	case !own && v.kind == seal.Precommit && v.block.IsZero() && !(h.present | h.shownTip).Has(from):
		h.shownTip.Add(from)
		e.showTip(only(from), out)
	}
}
