package order

// What a driver does next: which messages the machine is ready for, and which of
// its waits have run out. Everything here runs under the engine's lock.

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/order/machine"
	"tidewater.example/sealed/internal/seal"
	"tidewater.example/sealed/internal/turn"
)

// A round is the driver's view of the round that the machine is in.
type round struct {
	number   int
	proposer int
	turn     turn.Turn
	due      time.Time // when the proposal may be sent

	// Our turn.
	drafting bool
	draft    *machine.Block
	proposed bool

	// The proposal.
	checking bool
	refused  bool
	offered  bool         // to the machine
	given    seal.BlockID // the last block that the machine was given
	missed   bool         // we have noticed that a quorum has a block that we lack

	skipped bool // its proposer was not waited for
	expired bool // the wait for the proposal is over
	voted   bool
	split   [2]time.Time // by kind, since when a quorum has voted without agreeing
	leaving bool

	deadline time.Time    // of the wait for the proposal
	until    [2]time.Time // by kind, when the wait for more votes ends
}

func (d *driver) enter(number int, now time.Time) {
	if last := d.round; last != nil && !last.skipped {
		d.waited++
	}
	r := &round{number: number, proposer: d.h.proposer(number), turn: d.h.turn(number), due: now}
	if now.Before(d.pace.notBefore) {
		r.due = d.pace.notBefore
	}
	if r.skipped = number < d.h.crowd; !r.skipped {
		d.pace.rounds++
	}
	d.round = r
	d.h.enter(number)
	d.h.askAt = r.due.Add(d.pace.forProgress(0))
}

// failures counts the rounds that suggest that our waits are too short: those whose
// proposal did come, if late. The first f without one may be the proposers' fault.
func (d *driver) failures() int {
	proposed := d.h.offers
	for round := range d.h.proposals {
		if round >= d.round.number {
			proposed--
		}
	}
	return max(0, min(d.waited, proposed), d.waited-d.size.Faulty())
}

// finish learns from a decided height, and moves on.
func (d *driver) finish(decided *Decided, now time.Time) {
	if r := d.round; r != nil && r.number == decided.Seal.Round {
		d.pace.observe(now.Sub(r.due))
	}
	if offer := d.h.proposals[decided.Seal.Round]; offer != nil {
		d.pace.notBefore = offer.received.Add(d.pace.interval(d.cfg.Interval))
		d.pace.wasted.Remove(d.h.proposer(offer.Round))
	}
	d.moveOn(decided, now)
}

// An alarm is the earliest of the times that have not come yet.
type alarm struct{ now, next time.Time }

// passed reports whether t has come, and otherwise sets the alarm for it.
func (a *alarm) passed(t time.Time) bool {
	if t.After(a.now) && t.Before(a.next) {
		a.next = t
	}
	return !t.After(a.now)
}

// step does all that can be done now, and returns when to look again.
func (d *driver) step(now time.Time, out *effects) time.Time {
	clock := &alarm{now, now.Add(idleAsk)}
	if clock.passed(d.h.askAt) {
		d.ask(now, out)
		d.Wake() // asking checks the votes that were held back
	}
	// Once a round has failed, a polka may be known to us alone, and may hold a lock.
	if t := d.h.lastPolka(); t != nil && d.h.round > 0 && !t.shown && !t.agreed.block.IsZero() {
		t.shown = true
		proof := t.agreed.message(t.agreed.seats)
		out.add(func() { d.send(d.others(), d.h.number, proof) })
	}
	switch r := d.round; {
	case r == nil || r.leaving:
	case r.number < d.h.crowd:
		r.leaving = true
		out.add(func() { d.machine.Expire(r.number, machine.ForPrecommits) })
	default:
		d.giveVotes(r, out)
		d.takeTurn(r, clock, out)
		d.giveProposal(r, out)
		d.awaitProposal(r, clock, out)
		d.awaitVotes(r, clock, out)
		if d.h.missing() != nil && !r.missed {
			r.missed = true
			d.h.askBy(now.Add(d.pace.forStraggler()))
			d.Wake()
		}
	}
	return clock.next
}

// giveVotes hands the machine the votes that it can act on.
func (d *driver) giveVotes(r *round, out *effects) {
	for _, t := range d.h.polkas {
		if t.round < r.number {
			d.give(t, out)
		}
	}
	// The machine looks at a round's prevotes only when one is added after its own.
	if t := d.h.tally(seal.Prevote, r.number); r.voted {
		d.give(t, out)
		if t.agreed != nil && t.agreed.block != r.given && d.h.blocks[t.agreed.block] != nil {
			block := d.h.blocks[t.agreed.block]
			r.given = block.ID
			out.add(func() { d.machine.AddBlock(r.number, block) })
		}
	}
	// A quorum of precommits for a block is the decision itself. All that the
	// machine would add is a block store and an executor that we have no use for.
	if d.h.decisive == nil {
		d.give(d.h.tally(seal.Precommit, r.number), out)
	}
}

func (d *driver) give(t *tally, out *effects) {
	if t.seats.Len() < d.size.Quorum() {
		return
	}
	for _, c := range t.camps {
		agreed := c == t.agreed
		// A seat's vote in this camp may have been turned away as its second.
		if agreed && !c.expected {
			c.expected, c.given = true, 0
			out.add(func() { d.machine.ExpectQuorum(t.kind, t.round, c.block) })
		}
		if fresh := c.votes[c.given:]; len(fresh) > 0 && (agreed || t.agreed == nil) {
			c.given = len(c.votes)
			out.add(func() {
				for _, v := range fresh {
					d.machine.AddVote(v)
				}
			})
		}
	}
}

// takeTurn proposes, if the round is ours.
func (d *driver) takeTurn(r *round, clock *alarm, out *effects) {
	if r.proposer != d.cfg.Seat || r.proposed || r.voted || d.h.proposals[r.number] != nil || !clock.passed(r.due) {
		return
	}
	switch block, polka := d.h.candidate(r.number); {
	case block != nil:
		r.proposed = true
		agreed := d.h.tally(seal.Prevote, polka).agreed
		proof := agreed.message(agreed.seats)
		out.add(func() { d.propose(r.number, block, proof) })
	case r.draft != nil:
		r.proposed = true
		out.add(func() { d.propose(r.number, r.draft, nil) })
	case !r.drafting:
		r.drafting = true
		out.add(func() { d.call(func(ctx context.Context) { d.draft(ctx, r) }) })
	}
}

// giveProposal has the round's proposal checked, and hands it on if it is good.
func (d *driver) giveProposal(r *round, out *effects) {
	offer := d.h.proposals[r.number]
	if offer == nil || r.offered || r.voted || !d.h.justified(offer.Proposal) {
		return
	}
	block := offer.Block
	switch {
	// A block with a polka is not judged again. Some may be locked on it, and
	// the rest must not refuse it for ever because it has aged.
	case d.valid[block.ID.Hash] || d.h.backed(block.ID):
		d.valid[block.ID.Hash] = true
		r.offered, r.given = true, block.ID
		out.add(func() { d.machine.AddProposal(offer.Proposal) })
	case !r.checking:
		r.checking = true
		out.add(func() { d.call(func(ctx context.Context) { d.check(ctx, r, block) }) })
	}
}

func (d *driver) awaitProposal(r *round, clock *alarm, out *effects) {
	if r.expired || r.voted {
		return
	}
	how := fullPatience
	if r.proposer != d.cfg.Seat {
		how = d.pace.patience(r.proposer, d.cfg.Network.Up(r.proposer))
	}
	offer := d.h.proposals[r.number]
	deadline := r.due.Add(d.pace.forProposal(how, d.failures()))
	r.deadline = deadline
	switch {
	case r.refused && !r.offered:
	case offer != nil:
		size := 0 // earns time only while it is being checked, or padding would buy a liar seconds
		if r.checking || r.offered {
			size = len(offer.Block.Body)
		}
		r.deadline = deadline.Add(d.pace.forCheck(how, d.failures(), size))
		if !clock.passed(r.deadline) {
			return
		}
	// If every seat has had a turn in vain, our idea of who is silent is no good.
	case how == noPatience && r.number < int(d.size):
		r.skipped = true
	case !clock.passed(deadline):
		return
	}
	if r.expired = true; !r.skipped {
		d.pace.wasted.Add(r.proposer)
	}
	out.add(func() { d.machine.Expire(r.number, machine.ForProposal) })
}

func (d *driver) awaitVotes(r *round, clock *alarm, out *effects) {
	for i, wait := range [2]machine.Wait{machine.ForPrevotes, machine.ForPrecommits} {
		if r.split[i].IsZero() {
			continue
		}
		t := d.h.tally(kinds[i], r.number)
		// Waiting is cut short only while things go well, for the same reason.
		hopeless := d.failures() == 0 && t.hopeless(d.pace.expected(d.size), d.size)
		r.until[i] = r.split[i].Add(d.pace.forVotes(d.failures()))
		if hopeless || clock.passed(r.until[i]) {
			r.split[i] = time.Time{}
			out.add(func() { d.machine.Expire(r.number, wait) })
		}
	}
}
