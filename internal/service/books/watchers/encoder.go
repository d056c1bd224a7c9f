package watchers

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/protocol/push"
	"tidewater.example/sealed/internal/service/books/proofs"
)

const (
	// flushBytes is how much a sender gathers before it writes.
	flushBytes = 48 << 10
	// mendWait is how long a watch waits for a missing proof before it ends, so that its member can try another office.
	mendWait  = officeapi.PongTimeout / 2
	mendPause = 100 * time.Millisecond
)

// An encoder knows what a stream's member holds of the parts that proofs share, and so which of them a record needs.
type encoder struct {
	server   *Server
	write    func(frames []byte) error
	unproved bool // see officeapi.Watch

	standings bool             // the member speaks officeapi.StandingProtocol
	losses    []officeapi.Loss // that it was last told of

	trusted   uint64 // the latest epoch that the member has been led to, or zero
	committee uint64 // the epoch of the last Committee, or zero
	height    uint64 // of the last Block, or zero
	entry     int    // of the last Batch
}

// A burst is the frames of one step. It does nothing after its first failure. An idle watcher has none, and so no buffer.
type burst struct {
	*encoder
	ctx    context.Context
	view   Horizon
	files  proofs.Reader
	frames []byte
	err    error
}

var bursts = sync.Pool{New: func() any { return new(burst) }}

func (e *encoder) begin(ctx context.Context, view Horizon) *burst {
	b := bursts.Get().(*burst)
	b.encoder, b.ctx, b.view, b.files.Dir = e, ctx, view, e.server.settings.Proofs
	return b
}

func (b *burst) release() {
	b.files.Close()
	b.encoder, b.ctx, b.frames, b.err = nil, nil, b.frames[:0], nil
	bursts.Put(b)
}

// fail notes a failure, or nil. The frames before it are still sent, so that the member gets as far as it can.
func (b *burst) fail(err error) {
	if err != nil {
		b.flush()
	}
	if b.err == nil {
		b.err = err
	}
}

func (b *burst) add(m officeapi.Message) {
	if b.err == nil {
		b.frames = officeapi.AppendFrame(b.frames, m)
	}
}

// flush first closes the file, since a member may be slow to take the frames, and files are what a process is short of.
func (b *burst) flush() {
	if b.err == nil && len(b.frames) > 0 {
		b.files.Close()
		b.err = b.write(b.frames)
		b.frames = b.frames[:0]
	}
}

func (b *burst) flushIfFull() {
	if len(b.frames) >= flushBytes {
		b.flush()
	}
}

// pong adds a Pong, unless it is nil, after leading the member to its epoch.
func (b *burst) pong(p *officeapi.Pong) {
	if p == nil {
		return
	}
	if b.trusted == 0 && p.Epoch > 0 {
		b.addCommittee(p.Epoch)
	}
	b.stepTo(p.Epoch)
	p.StaleMs, p.Advancing = uint64(b.view.Stale.Milliseconds()), b.view.advancing
	b.add(p)
}

func (b *burst) stepTo(epoch uint64) {
	for b.err == nil && b.trusted > 0 && b.trusted < epoch {
		b.trusted++
		b.add(&officeapi.Step{Encoded: b.handover(b.trusted).Step})
		b.flushIfFull()
	}
}

func (b *burst) addCommittee(epoch uint64) {
	b.stepTo(epoch - 1)
	b.add(&officeapi.Committee{Proven: b.handover(epoch).Committee})
	b.committee, b.trusted = epoch, max(b.trusted, epoch)
}

func (b *burst) handover(epoch uint64) push.Handover {
	if b.err != nil {
		return push.Handover{}
	}
	h, err := b.server.handovers.get(b.ctx, epoch)
	b.fail(err)
	return h
}

func (b *burst) records(entries []*Entry, returned bool) {
	for i := 0; b.err == nil && i < len(entries); i++ {
		switch e := entries[i]; {
		case e.Amends == nil:
			r := b.record(e, b.unproved || returned)
			r.Returned = r.Returned || returned
			b.addStanding(e, 0)
			b.add(&r)
		case b.standings || e.Amends.Void:
			r := b.record(e.Amends, true)
			b.addStanding(e.Amends, e.Position)
			b.add(&officeapi.Amended{Record: r})
		}
		b.flushIfFull()
	}
}

// addStanding adds what an entry's record has no field for, unless there is nothing, as for most deals.
func (b *burst) addStanding(e *Entry, amendedAt uint64) {
	s := officeapi.Standing{Revision: e.Revision, AmountWh: e.AmountWh, Pending: e.Pending, AmendedAt: amendedAt, Recovered: e.Recovered}
	if b.standings && s != (officeapi.Standing{}) {
		b.add(new(s))
	}
}

// addLosses adds those of the view, if the member was last told of others.
func (b *burst) addLosses() {
	if b.standings && !slices.Equal(b.losses, b.view.Losses) {
		b.losses = b.view.Losses
		b.add(&officeapi.Losses{Spans: b.losses})
	}
}

// record returns an entry's, and adds the frames that must come before it.
func (b *burst) record(e *Entry, proofIsOptional bool) officeapi.Record {
	r := officeapi.Record{Position: e.Position, ID: e.ID, TimeMs: e.TimeMs, Repeats: e.Repeats, EndedBy: e.EndedBy}
	p, err := b.proofOf(e)
	switch {
	case err == nil:
		b.addShared(&p)
		r.Proof = p.Trade
	case errors.Is(err, proofs.ErrUnprovable):
		// No office can make this proof, so it must not end the watch. The member is told the position, as of a trade that has returned.
		r.Returned = !proofIsOptional
		b.server.source.Missed(e.Position)
	case !proofIsOptional || !errors.Is(err, code.ExpiredCursor):
		b.fail(err)
	}
	return r
}

func (b *burst) addShared(p *push.Proof) {
	if p.Epoch != b.committee {
		b.addCommittee(p.Epoch)
	}
	if p.Height != b.height {
		b.add(&officeapi.Block{Shared: p.Block})
	}
	if p.Height != b.height || p.Entry != b.entry {
		b.add(&officeapi.Batch{Shared: p.Batch})
	}
	b.height, b.entry = p.Height, p.Entry
}

// proofOf fails with code.ExpiredCursor if the office will never have the proof again, and with proofs.ErrUnprovable while the ledger cannot give it.
func (b *burst) proofOf(e *Entry) (push.Proof, error) {
	for waited := time.Duration(0); ; waited += mendPause {
		p, err := b.files.Read(e.Position, e.ID)
		missing := errors.Is(err, proofs.ErrMissing)
		switch {
		case missing && e.TimeMs < b.view.ProofsFromMs:
			return p, code.ExpiredCursor.Errorf("the office no longer keeps the proof of trade %d; read the inbox through the gateways up to there", e.Position)
		case !missing:
			return p, err
		case waited >= mendWait:
			return p, code.Unavailable.After(retryAfter, "the office is reading the proof of trade %d from the ledger again", e.Position)
		case waited == 0:
			b.server.source.Missed(e.Position)
		}
		b.flush()
		b.files.Close() // the file may be made anew
		select {
		case <-time.After(mendPause):
		case <-b.ctx.Done():
			return p, b.ctx.Err()
		}
	}
}
