package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/protocol/turn"
	"tidewater.example/sealed/internal/storage/evidence"
)

func (e *Engine) perform(action ibft.Action) {
	switch a := action.(type) {
	case ibft.Send:
		e.send(a)
	case ibft.Save:
		e.saves <- a.Record
	case ibft.Compose:
		e.call(func(ctx context.Context) { e.compose(ctx, a) })
	case ibft.Check:
		e.call(func(ctx context.Context) { e.check(ctx, a) })
	case ibft.Store:
		e.call(func(context.Context) { e.store(a) })
	case ibft.Sound:
		e.running.Go(e.sound)
	case ibft.CatchUp:
		e.cfg.App.Behind(a.Seat)
	case ibft.Accuse:
		e.accuse(a)
	}
}

func (e *Engine) send(a ibft.Send) {
	data := wire.Marshal(a.Message)
	for seat := range a.To.Each() {
		e.cfg.Network.Send(seat, data)
	}
}

// sound answers as soon as over half of the seats have, or no longer can.
func (e *Engine) sound() {
	if e.cfg.Ping == nil {
		return
	}
	ctx, cancel := context.WithTimeout(e.ctx, ibft.SoundFor)
	defer cancel()
	seats, began := int(e.cfg.Chain.Size()), time.Now()
	answers := make(chan bool, seats)
	for seat := range seats {
		e.running.Go(func() { answers <- seat == e.cfg.Seat || e.cfg.Ping(ctx, seat) })
	}
	var sounded ibft.Sounded
	for left, needed := seats, seats/2+1; 0 < needed && needed <= left; left-- {
		if <-answers {
			needed--
		}
		if needed == 0 {
			sounded.RoundTrip = time.Since(began)
		}
	}
	e.post(sounded)
}

func (e *Engine) keepSaving(last ibft.Record) {
	defer e.record.Close()
	for {
		select {
		case r := <-e.saves:
			if err := e.save(r, r.Lock.Votes != last.Lock.Votes); err != nil {
				e.cancel(err)
				return
			}
			last = r
			e.post(ibft.Saved{})
		case <-e.ctx.Done():
			return
		}
	}
}

// save tells the node of a new lock before the record holds it, so every lock on disk has been told of. A lock that
// was found at the start is not told of again, since that could undo what the node has noted of a later one.
func (e *Engine) save(r ibft.Record, lockChanged bool) error {
	if e.cfg.Writing != nil {
		defer e.cfg.Writing()()
	}
	if lockChanged && r.Lock.Block != nil {
		if err := e.cfg.App.Locking(r.Height, r.Lock.Block.Body); err != nil {
			return err
		}
	}
	e.noteLock(r)
	return e.record.Save(r)
}

func (e *Engine) noteLock(r ibft.Record) {
	locked := max(r.Height, 1) - 1
	if r.Lock.Votes != nil {
		locked = r.Height
	}
	e.locked.Store(max(locked, r.Forgotten))
}

// call cancels the last call to the App, and makes another once that has returned.
func (e *Engine) call(f func(context.Context)) {
	e.cancelCall()
	ctx, cancel := context.WithCancel(e.ctx)
	e.cancelCall = cancel
	select {
	case <-e.calls:
	default:
	}
	e.calls <- func() {
		if ctx.Err() == nil {
			f(ctx)
		}
	}
}

func (e *Engine) keepCalling() {
	for {
		select {
		case call := <-e.calls:
			call()
		case <-e.ctx.Done():
			return
		}
	}
}

func (e *Engine) compose(ctx context.Context, a ibft.Compose) {
	composed := ibft.Composed{Height: a.Height, Round: a.Round}
	header, body, err := e.cfg.App.Propose(ctx, a.Height, turn.Turn{Number: a.Turn})
	switch {
	case ctx.Err() != nil || errors.Is(err, ErrMovedOn):
		return
	case err != nil || len(header) > ibft.MaxHeader || len(body) > ibft.MaxBody:
		e.cfg.Log.Warn("could not propose a block", "height", a.Height, "round", a.Round, "bytes", len(body), "error", err)
	default:
		composed.Block = ibft.NewBlock(header, body)
	}
	e.post(composed)
}

func (e *Engine) check(ctx context.Context, a ibft.Check) {
	checked := ibft.Checked{Height: a.Height, Round: a.Round}
	err := e.cfg.App.Check(ctx, a.Height, a.Proposer, a.Block.Header, a.Block.Body)
	switch {
	case err == nil:
		checked.Judgement = ibft.Good
	case ctx.Err() != nil || errors.Is(err, ErrMovedOn):
		return
	case errors.Is(err, ErrAhead):
		checked.Judgement = ibft.Doubted
	default:
		checked.Judgement = ibft.Bad
		e.cfg.Log.Warn("refused a proposed block", "height", a.Height, "round", a.Round, "seat", a.Proposer, "error", err)
	}
	e.post(checked)
}

func (e *Engine) store(a ibft.Store) {
	b := a.Sealed.Block
	err := e.cfg.App.Commit(Decided{Height: a.Height, Header: b.Header, Body: b.Body, Seal: a.Sealed.Seal()}, a.Proposer)
	if err != nil {
		e.cancel(fmt.Errorf("committing block %d: %w", a.Height, err))
		return
	}
	e.post(ibft.Stored{Height: a.Height, Sealed: a.Sealed})
}

func (e *Engine) accuse(a ibft.Accuse) {
	proof := &evidence.DoubleVote{Position: evidence.Position{
		Epoch: e.cfg.Chain.Epoch, Height: a.Height, Round: a.Votes[0].Round, Kind: seal.Kind(a.Votes[0].Kind), Seat: a.Seat,
	}}
	for i, v := range a.Votes {
		proof.Statements[i] = evidence.Statement{Block: v.Block, Cited: v.Signed[0].Mark, Signature: v.Signed[0].Signature}
	}
	e.cfg.App.DoubleVote(proof)
}
