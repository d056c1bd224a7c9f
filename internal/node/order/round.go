package order

// What a driver does next: which messages the machine is ready for, and which of
// its waits have run out. Everything here runs under the engine's lock.

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/node/order/machine"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/protocol/turn"
)

// A round is the driver's view of the round that the machine is in.
type round struct {
	number   int
	proposer int
	turn     turn.Turn
	timeouts timeouts
	due      time.Time // from when the proposal is waited for
	// An earlier height may have waited for this turn already, in part or in full.
	waitedBefore time.Duration
	spent        bool

	// Our turn.
	drafting bool
	draft    *machine.Block
	proposed bool

	// The proposal.
	checking bool
	refused  bool
	ahead    bool         // it was refused for its date alone
	futile   bool         // no majority is left to vote for it
	offered  bool         // to the machine
	given    seal.BlockID // the last block that the machine was given
	missed   bool         // we have noticed that a quorum has a block that we lack
	deadline time.Time
	expired  bool // the wait for it is over

	// The votes.
	voted        bool
	precommitted bool
	split        [2]time.Time // by kind, since when a quorum has voted without agreeing
	until        [2]time.Time // by kind, when the wait that began then ends
	closed       bool
	leaving      bool

	// What has been relayed.
	relayedDecision   bool
	relayedPrecommits bool
	relayedPolka      int // one more than its round
}

// enter follows the machine into a round.
func (d *driver) enter(number int, now time.Time) {
	if last := d.round; last != nil && !last.spent {
		d.pacer.witness(last.turn, turn.Turn.AfterMiss, d.size)
		if now.Sub(last.due) >= last.timeouts.proposal {
			d.pacer.observe(now.Sub(last.due))
		}
	}
	d.noteVoters()
	t := d.h.turn(number)
	d.pacer.begin(number, t)
	r := &round{number: number, proposer: d.h.proposer(number), turn: t, timeouts: d.pacer.timeouts(t), due: later(now, d.pacer.dueAt)}
	// A block that is decided late sends the count of turns back to its own. Faulty seats could
	// hold a seal back to have their later turns twice, so no turn is waited for in full again.
	if d.mayShorten(r) && t.Number <= d.pacer.reached {
		r.waitedBefore = d.pacer.waited
		left := r.timeouts.proposal - r.waitedBefore
		r.spent = t.Number < d.pacer.reached || left < r.timeouts.votes
		r.timeouts.proposal = max(left, r.timeouts.votes)
	}
	if d.round == nil {
		d.began = r.due
	}
	if number >= d.h.crowd {
		d.pacer.rounds++
	}
	d.round = r
	d.h.enter(number)
	d.h.askAt = r.due.Add(r.timeouts.status())
}

// mayShorten reports whether a round is among a height's first f+1, which alone could all
// have faulty proposers. A rule that leaves a wait out only in these cannot, by a mistake,
// keep a height from ending.
func (d *driver) mayShorten(r *round) bool { return r.number <= d.size.Faulty() }

// finish learns from a decided height, and moves on.
func (d *driver) finish(decided *Decided, now time.Time, out *effects) {
	if r := d.round; r != nil {
		if r.number == decided.Seal.Round {
			d.pacer.observe(now.Sub(r.due))
		}
		if d.mayShorten(r) && !r.spent {
			d.pacer.reached, d.pacer.waited = r.turn.Number, r.waitedBefore+max(0, now.Sub(r.due))
		}
		d.pacer.witness(d.cfg.App.Turn(decided.Header), turn.Turn.AfterBlock, d.size)
		d.announce(r, decided, now, out)
		// A dealer that missed the proposal is late, and the others have had their pause.
		var proposed time.Time
		if offer := d.h.proposals[decided.Seal.Round]; offer != nil {
			proposed = offer.received
		}
		d.pacer.pause(d.cfg.Interval, d.began, proposed, now)
	}
	d.noteVoters()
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
	// With the faulty seats, so many could decide a block that has been kept from us.
	if d.h.lockedUnseen.Len() >= d.size.Threshold() {
		d.h.lockedUnseen = 0
		d.h.askBy(now)
	}
	if clock.passed(d.h.askAt) {
		d.ask(now, out)
		d.Wake() // asking checks the votes that were held back
	}
	r := d.round
	if r == nil || r.leaving {
		return clock.next
	}
	d.relayRound(r, out)
	d.judgeDate(r)
	if r.number < d.h.crowd {
		r.leaving = true
		d.expire(r, machine.ForPrecommits, out)
		return clock.next
	}
	if !r.relayedDecision {
		r.relayedDecision = true
		d.relayDecision(r, out)
	}
	d.giveVotes(r, out)
	if !r.spent {
		d.takeTurn(r, clock, out)
		d.giveProposal(r, out)
	}
	d.awaitProposal(r, clock, out)
	d.closeRound(r, out)
	d.awaitVotes(r, clock, out)
	if d.h.missing() != nil && !r.missed {
		r.missed = true
		d.h.askBy(now.Add(r.timeouts.straggler()))
		d.Wake()
	}
	return clock.next
}

func (d *driver) expire(r *round, w machine.Wait, out *effects) {
	out.add(func() { d.machine.Expire(r.number, w) })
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
	if r.proposer != d.cfg.Seat || r.proposed || r.voted || d.h.proposals[r.number] != nil || !clock.passed(d.pacer.proposeAt) {
		return
	}
	switch block, polka := d.h.candidate(r.number); {
	case block != nil:
		r.proposed = true
		proof := d.h.tally(seal.Prevote, polka).agreed.all()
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
	// An honest dealer among so many has accepted the block's date.
	if r.ahead && d.h.tally(seal.Prevote, r.number).supporters(block.ID).Len() >= majority(d.size) {
		d.valid[block.ID.Hash] = true
	}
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

// awaitProposal has the machine prevote without a proposal, once the wait for one is over.
func (d *driver) awaitProposal(r *round, clock *alarm, out *effects) {
	if r.expired || r.voted {
		return
	}
	absent := r.proposer != d.cfg.Seat && d.h.proposals[r.number] == nil
	switch {
	case r.spent, r.refused && !r.offered, absent && d.mayShorten(r) && !d.cfg.Network.Up(r.proposer):
		r.deadline = clock.now
	case absent && d.gone(r).Has(r.proposer):
		r.deadline = clock.now
	case r.futile && (r.ahead && !r.offered || absent && d.down().Has(r.proposer)):
		r.deadline = clock.now
	case absent && d.mayShorten(r) && d.pacer.silent(r.proposer):
		r.deadline = r.due.Add(r.timeouts.votes)
	default:
		r.deadline = r.due.Add(r.timeouts.proposal)
	}
	if clock.passed(r.deadline) {
		r.expired = true
		d.expire(r, machine.ForProposal, out)
	}
}

// closeRound makes the machine precommit at once when a quorum has precommitted, and f+1 of
// them for no block. The next proposer may be about to choose its block, and would not hear
// of a lock that was taken after this.
func (d *driver) closeRound(r *round, out *effects) {
	t := d.h.tally(seal.Precommit, r.number)
	if r.closed || t.seats.Len() < d.size.Quorum() || t.supporters(seal.BlockID{}).Len() < d.size.Threshold() {
		return
	}
	r.closed = true
	d.expire(r, machine.ForProposal, out)
	d.expire(r, machine.ForPrevotes, out)
}

// awaitVotes ends the waits that follow a quorum of votes which decides nothing. A wait is
// never cut short merely because the votes still missing cannot make a quorum: faulty seats may have
// shown other votes to other dealers, and the wait is what lets the news of a lock spread.
func (d *driver) awaitVotes(r *round, clock *alarm, out *effects) {
	prevotes := d.h.tally(seal.Prevote, r.number)
	if r.split[0].IsZero() && d.missedTheWaitForPrevotes(r) {
		r.split[0] = clock.now
	}
	if i := d.overdueWait(r, clock); i >= 0 && r.split[i].IsZero() {
		r.split[i] = clock.now
	}
	for i, wait := range [2]machine.Wait{machine.ForPrevotes, machine.ForPrecommits} {
		if r.split[i].IsZero() {
			continue
		}
		r.until[i] = r.split[i].Add(r.timeouts.votes)
		switch {
		case r.futile && wait == machine.ForPrevotes:
			r.until[i] = clock.now
		// The next proposer may not find the round futile, so its block is due no sooner.
		case r.futile && d.noLockToHearOf(r):
			d.pacer.dueAt = later(d.pacer.dueAt, r.until[i])
			r.until[i] = clock.now
		case wait == machine.ForPrevotes && d.onlyTheGoneAreMissing(r, prevotes):
			r.until[i] = clock.now
		// Faulty votes can complete a quorum while honest dealers still have time to check the block.
		case wait == machine.ForPrevotes && prevotes.mayAgreeOnBlock(d.size):
			r.until[i] = later(r.until[i], r.due.Add(r.timeouts.proposal+r.timeouts.votes))
		// A round has one polka at most. If that is for no block, there is no lock to hear of.
		case wait == machine.ForPrecommits && prevotes.agreesOnNil() && d.mayShorten(r):
			r.until[i] = clock.now
		// The proposer may not be gone for the next one, whose block is therefore due no sooner.
		case wait == machine.ForPrecommits && prevotes.agreesOnNil() && d.gone(r).Has(r.proposer):
			d.pacer.dueAt = later(r.until[i], d.pacer.dueAt)
			r.until[i] = clock.now
		}
		if clock.passed(r.until[i]) {
			r.split[i] = time.Time{}
			d.expire(r, wait, out)
		}
	}
}

// missedTheWaitForPrevotes reports whether the machine should be waiting for more prevotes, and may never
// begin to. It begins only when a prevote arrives after its own. A replay can give it all of them before
// that, because ExpectQuorum is not logged. And lost logs can take the quorum for good, though f+1
// precommits show that there was one. The wait ends in a precommit for no block, which is always safe.
func (d *driver) missedTheWaitForPrevotes(r *round) bool {
	if d.h.asked <= stuckAfter || !r.voted || r.precommitted {
		return false
	}
	return d.h.tally(seal.Prevote, r.number).seats.Len() >= d.size.Quorum() ||
		d.h.tally(seal.Precommit, r.number).seats.Len() >= d.size.Threshold()
}

// overdueWait returns which wait for votes must begin without its quorum, or -1. A dealer whose two records
// contradict each other cannot repeat its last votes, and goes on. So in a round that has lasted far
// longer than a timely one can, a seat that is past a step counts as if it had voted there.
func (d *driver) overdueWait(r *round, clock *alarm) int {
	if !r.voted || !clock.passed(r.due.Add(overdueAfter*d.pacer.timeouts(r.turn).proposal)) {
		return -1
	}
	past := d.h.tally(seal.Precommit, r.number).seats | d.h.beyond(r.number) | only(d.cfg.Seat)
	wait := 1
	if !r.precommitted {
		past, wait = past|d.h.tally(seal.Prevote, r.number).seats, 0
	}
	if past.Len() < d.size.Quorum() {
		return -1
	}
	return wait
}
