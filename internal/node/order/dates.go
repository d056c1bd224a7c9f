package order

// A dealer that finds a block dated ahead withholds its prevote, in case most seats overrule its clock.
// With too many wrong clocks they cannot. So many turns then miss that the timeouts grow, though
// more time is of no use. The rules here end such rounds without waiting. None bears on safety.

import (
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/seal"
)

// noteDoubt records that a seat finds a round's block dated ahead, and reports whether that is news.
func (h *height) noteDoubt(seat, round int) bool {
	return h.keeps(round) && h.tally(seal.Prevote, round).refuse(seat)
}

// notePrecommit records a seat's own precommit, which a tally ignores once it has a quorum.
// It reports whether that could end a futile round.
func (h *height) notePrecommit(seat int, v *votes) bool {
	switch {
	case v.kind != seal.Precommit || v.seats != only(seat):
	case !v.block.IsZero():
		h.lockers.Add(seat)
	case h.keeps(v.round):
		return h.tally(seal.Precommit, v.round).refuse(seat) && h.disputed
	}
	return false
}

// refuse adds a seat to the refusers, and reports whether it was missing.
func (t *tally) refuse(seat int) bool {
	missing := !t.refusers.Has(seat)
	t.refusers.Add(seat)
	return missing
}

// down returns the seats to which there is no link.
func (e *Engine) down() (seats quorum.Seats) {
	for seat := range e.others().Each() {
		if !e.cfg.Network.Up(seat) {
			seats.Add(seat)
		}
	}
	return seats
}

// judgeDate marks a round as futile if the seats that doubt its date, or are down, leave no majority.
// Such rounds can use up the height's first f+1, so from then on a dead proposer's round is futile too.
// That holds for one lap only, so no mistake about the links can keep a height from ending.
func (d *driver) judgeDate(r *round) {
	doubters := d.h.tally(seal.Prevote, r.number).refusers
	if r.futile || r.number >= int(d.size) || doubters == 0 && !d.h.disputed {
		return
	}
	down := d.down()
	switch {
	case doubters != 0 && int(d.size)-(doubters|down).Len() < majority(d.size):
		r.futile, d.h.disputed = true, true
	case d.h.disputed && down.Has(r.proposer) && d.h.proposals[r.number] == nil:
		r.futile = true
	}
}

// noLockToHearOf reports whether each seat that is up has precommitted no block in a round,
// and has been heard to precommit none before.
func (d *driver) noLockToHearOf(r *round) bool {
	up := d.size.All() &^ d.down()
	return up&d.h.lockers == 0 && up&^d.h.tally(seal.Precommit, r.number).refusers == 0
}
