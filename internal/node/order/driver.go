package order

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/node/order/machine"
	"tidewater.example/sealed/internal/protocol/seal"
)

// A driver takes one height from idle to committed. It does the height's I/O on
// the engine's goroutine, and is the host of its machine. What to do next is
// decided in round.go.
type driver struct {
	*Engine
	h       *height
	machine *machine.Machine // nil while the height is idle

	// The call to the App that is under way, if any.
	endCall  context.CancelFunc
	callDone chan struct{}

	// Under the engine's lock.
	round *round    // nil until the machine enters one
	began time.Time // when its first round was due
	valid map[digest.Hash]bool
}

func newDriver(e *Engine, h *height) *driver {
	return &driver{Engine: e, h: h, valid: make(map[digest.Hash]bool)}
}

// run returns when the ledger has this height's block, or the engine must stop.
func (d *driver) run() error {
	decided, err := d.decide()
	committed := make(chan error, 1)
	if d.hangUp() && decided != nil {
		go func() { committed <- d.cfg.App.Commit(*decided, d.h.proposer(decided.Seal.Round)) }()
	} else {
		committed <- err
	}
	if d.machine != nil {
		d.machine.Stop()
	}
	select {
	case err = <-committed:
	case <-d.ctx.Done():
	}
	return err
}

// decide returns no block if the ledger got it elsewhere or the engine is stopping.
func (d *driver) decide() (*Decided, error) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	// An epoch's first block shows the last committee that this one is at work. A
	// height that we have signed at may need our votes, though we forgot its work.
	// An abstaining dealer asks for blocks too, since only they give it its vote back.
	signedAt := d.signer.remembered().last.height
	must := d.h.number == d.cfg.First || d.h.number == signedAt || d.h.number <= d.forgotten
	for {
		work := d.machine == nil && (must || d.cfg.App.HasWork())
		var out effects
		now := time.Now()

		d.mu.Lock()
		if d.current != d.h {
			d.mu.Unlock()
			return nil, nil
		}
		if decided := d.h.decided(); decided != nil {
			d.finish(decided, now, &out)
			d.mu.Unlock()
			out.run()
			return decided, nil
		}
		d.receiveEarly(d.h, &out)
		d.h.active = d.h.active || work
		// If the ledger has lost blocks, we sign nothing here, and the log is a later height's.
		begin := d.h.active && d.machine == nil && d.h.number >= signedAt
		wake := d.step(now, &out)
		d.mu.Unlock()

		out.run()
		if begin {
			if err := d.start(); err != nil {
				return nil, err
			}
		}
		timer.Reset(time.Until(wake))
		select {
		case <-d.kicked:
		case <-timer.C:
		case <-d.ctx.Done():
		}
		if d.ctx.Err() != nil {
			return nil, nil
		}
	}
}

// start runs the machine, from wherever an earlier process left it.
func (d *driver) start() error {
	h := d.h
	history, err := d.log.Recover(d.rules, h.number)
	if err != nil {
		return err
	}
	if history.Damaged > 0 {
		d.cfg.Log.Warn("dropped the damaged end of the ordering log", "height", h.number, "bytes", history.Damaged)
	}
	if history.Unreadable != nil {
		d.cfg.Log.Warn("dropped the unreadable end of the ordering log", "height", h.number, "error", history.Unreadable)
	}
	d.files.synced()
	record := d.signer.remembered()
	var locked *machine.Block
	var polkas []*votes
	if record.lock.height == h.number {
		locked, polkas = d.findSpare(record.lock)
	}
	var spare *spare
	d.update(func(now time.Time) {
		if record.last.height == h.number {
			h.crowd = max(h.crowd, record.last.round) // we are honest, and were there
		}
		// The others may wait for a vote that we cannot repeat. They stop once we are in a later round.
		if record.last.height == h.number && !record.repeatsLast() {
			h.crowd = max(h.crowd, record.last.round+1)
		}
		for _, v := range history.Votes {
			h.count(v)
		}
		for _, p := range history.Proposals {
			h.proposals[p.Round] = &offer{p, now}
		}
		for _, b := range history.Blocks {
			h.blocks[b.ID] = b
		}
		for _, polka := range polkas {
			h.addVotes(d.cfg.Seat, polka)
			h.addBlock(locked)
		}
		if record.lock.height == h.number {
			spare = h.spare(record.lock.round, record.lock.block)
		}
	})
	// The spare may have been damaged, and the log's copy be the only one.
	if spare != nil {
		if err := d.writeSpare(spare); err != nil {
			return err
		}
		d.keepSpare()
	}
	// The precommit may be sent again, or for the first time.
	if spare != nil && d.cfg.Precommitting != nil {
		if err := d.cfg.Precommitting(h.number, spare.body); err != nil {
			return err
		}
	}
	for _, m := range record.votes {
		if m.height == h.number {
			d.cast(seal.Kind(m.step), m.round, m.block, d.signer.repeat(m))
		}
	}
	d.machine, err = machine.Start(d.rules, machine.Setup{
		Height: h.number, Seat: d.cfg.Seat, Proposers: h.proposers, Verified: &h.verified, Log: &d.log,
	}, d)
	return err
}

// call runs a call to the App in the background, in place of the last one. The
// machine goes on meanwhile, so a block that is slow to check holds up no round.
func (d *driver) call(f func(context.Context)) {
	if !d.hangUp() {
		return
	}
	ctx, cancel := context.WithCancel(d.ctx)
	done := make(chan struct{})
	d.endCall, d.callDone = cancel, done
	go func() {
		defer close(done)
		f(ctx)
	}()
}

// hangUp ends the call under way, and reports whether the App may be called again.
func (d *driver) hangUp() bool {
	if d.endCall != nil {
		d.endCall()
		select {
		case <-d.callDone:
		case <-d.ctx.Done():
		}
	}
	return d.ctx.Err() == nil
}

// draft asks the App for a block to propose in r.
func (d *driver) draft(ctx context.Context, r *round) {
	header, body, err := d.cfg.App.Propose(ctx, d.h.number, r.turn)
	if err == nil && (len(header) > MaxHeader || len(body) > MaxBody) {
		err = fmt.Errorf("a header of %d bytes and a body of %d are too large", len(header), len(body))
	}
	if err != nil {
		if ctx.Err() == nil {
			d.cfg.Log.Warn("gave up a turn to propose", "height", d.h.number, "round", r.number, "error", err)
		}
		return
	}
	block := d.rules.Block(d.h.number, header, body)
	d.update(func(time.Time) { r.draft = block })
}

// propose signs and sends a block, after the polka that it cites, if any.
func (d *driver) propose(round int, block *machine.Block, polka *votes) {
	p := machine.Proposal{Round: round, Polka: -1, Block: block}
	if polka != nil {
		p.Polka = polka.round
	}
	var err error
	if p.Signature, err = d.signer.propose(d.h.number, round, p.Polka, block.ID); !d.signed(err) {
		return
	}
	d.h.verified.Add(d.cfg.Seat, d.cfg.Chain.ProposalBytes(d.h.number, round, p.Polka, block.ID), p.Signature)
	d.update(func(now time.Time) { d.h.addProposal(p, now) })
	if polka != nil {
		d.send(d.others(), d.h.number, polka)
	}
	d.send(d.others(), d.h.number, proposalOf(p))
}

// errWrongTurn refuses a new block that miscounts the turns. Otherwise its proposer could
// choose the next one, or hide the missed turns that make the timeouts grow.
var errWrongTurn = code.BadBlock.Errorf("its header does not hold the turn of its round")

// check asks the App about r's proposal.
func (d *driver) check(ctx context.Context, r *round, block *machine.Block) {
	err := errWrongTurn
	if d.cfg.App.Turn(block.Header) == r.turn {
		err = d.cfg.App.Check(ctx, d.h.number, r.proposer, block.Header, block.Body)
	}
	if err != nil && ctx.Err() != nil {
		return
	}
	if err != nil && !errors.Is(err, ErrMovedOn) {
		d.cfg.Log.Warn("refused a proposed block", "height", d.h.number, "round", r.number, "seat", r.proposer, "error", err)
	}
	if errors.Is(err, ErrAhead) {
		d.send(d.others(), d.h.number, &doubt{r.number})
	}
	d.update(func(now time.Time) {
		switch {
		case err == nil:
			d.valid[block.ID.Hash] = true
		case errors.Is(err, ErrAhead):
			r.ahead = true
			d.h.noteDoubt(d.cfg.Seat, r.number)
			t := d.h.tally(seal.Prevote, r.number)
			t.eager = true
			d.shun(d.h.settle(t), now)
		default:
			r.refused = true // for this round only: the cause may pass
		}
	})
}

// signed reports whether the signer gave a signature, and stops the engine if
// the disk is why it did not.
func (d *driver) signed(err error) bool {
	if err != nil && !errors.Is(err, errSigned) {
		d.Fail(err)
	}
	return err == nil
}

// cast sends our vote to everyone, ourselves included.
func (d *driver) cast(kind seal.Kind, round int, id seal.BlockID, signature sign.Signature) {
	m := &votes{kind, round, id, only(d.cfg.Seat), []sign.Signature{signature}}
	d.send(d.others(), d.h.number, m)
	d.h.verified.Add(d.cfg.Seat, d.cfg.Chain.VoteBytes(kind, d.h.number, round, id), signature)
	d.update(func(now time.Time) {
		d.h.count(m.of(d.cfg.Seat))
		d.h.notePrecommit(d.cfg.Seat, m)
		if t := d.h.tally(kind, round); t.ripe(d.size) {
			d.shun(d.h.settle(t), now)
		}
	})
}

// Vote implements machine.Host.
func (d *driver) Vote(kind seal.Kind, round int, id seal.BlockID) {
	if d.ctx.Err() != nil {
		return // perhaps because an earlier sync of the log failed
	}
	d.files.synced()
	record := d.signer.remembered()
	lock := record.lock

	d.mu.Lock()
	d.round.voted, d.round.precommitted = true, kind == seal.Precommit
	pointless := d.current != d.h || round+1 < d.h.crowd
	// The machine keeps the lock too, but forgets it if its log is lost. A vote for
	// no block will not do instead, since a quorum of those unlocks everyone.
	if kind == seal.Prevote && lock.height == d.h.number && !d.h.releases(lock, round) {
		id = lock.block
	}
	var spare *spare
	if kind == seal.Precommit {
		spare = d.h.spare(round, id)
	}
	d.mu.Unlock()

	defer d.Wake()
	if pointless {
		return
	}
	if spare != nil {
		if err := d.writeSpare(spare); err != nil {
			d.Fail(fmt.Errorf("keeping a spare copy of the locked block: %w", err))
			return
		}
	}
	// A replay comes through earlier rounds again. Their blocks must not take the place of a later one.
	if spare != nil && d.cfg.Precommitting != nil && record.allows(position{d.h.number, round, step(kind)}) {
		if err := d.cfg.Precommitting(d.h.number, spare.body); err != nil {
			d.Fail(err)
			return
		}
	}
	signature, err := d.signer.vote(kind, d.h.number, round, id)
	if !d.signed(err) {
		return
	}
	if spare != nil {
		d.keepSpare()
	}
	d.cast(kind, round, id, signature)
}

// Waiting implements machine.Host.
func (d *driver) Waiting(round int, w machine.Wait) {
	d.update(func(now time.Time) {
		switch {
		case w == machine.ForProposal:
			d.enter(round, now)
		case round != d.round.number:
		case w == machine.ForPrevotes:
			d.round.split[0] = now
		case w == machine.ForPrecommits:
			d.round.split[1] = now
		}
	})
}

// Valid implements machine.Host.
func (d *driver) Valid(block digest.Hash) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.valid[block]
}

// Fail implements machine.Host.
func (d *driver) Fail(err error) { d.cancel(fmt.Errorf("ordering block %d: %w", d.h.number, err)) }
