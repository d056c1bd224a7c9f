package client

import (
	"context"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// SlowTables makes every split wait for the Ledger's tables, as a busy processor would. The Ledger
// must have met its committee. If it forgets that, a save splits its trade only within an attempt.
func (l *Ledger) SlowTables(wait time.Duration, forget bool) {
	s := l.splitting.Load()
	l.splitting.Store(&splitting{s.epoch, func() (*Splitter, error) {
		time.Sleep(wait)
		return s.splitter()
	}})
	l.followed.Store(!forget)
}

// BreakTables makes any split that is begun from now on panic, once it has waited for the tables. It returns the way to undo that.
func (l *Ledger) BreakTables() (mend func()) {
	s := l.splitting.Load()
	var mended atomic.Bool
	l.splitting.Store(&splitting{s.epoch, func() (*Splitter, error) {
		if sp, err := s.splitter(); err != nil || mended.Load() {
			return sp, err
		}
		return new(Splitter), nil
	}})
	return func() { mended.Store(true) }
}

// AwaitRoom is how a stream waits for room in its window.
var AwaitRoom = awaitRoom

// DropSplit makes the next call split the draft afresh.
var DropSplit = (*Draft).dropSplit

// IsSplit reports whether any call has split the draft.
func (d *Draft) IsSplit() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.split != nil
}

// TakeReceipt does what a call does with a gateway's answer.
func (m *Member) TakeReceipt(ctx context.Context, id ID, proof []byte) (*Receipt, error) {
	return m.ledger.receiptFrom(ctx, m.ledger.pool.InUse()[0], m.credential, id, proof)
}

// FindInFirstEntry fetches the first trade's block within one context, and searches it within another.
func (m *Member) FindInFirstEntry(fetching, searching context.Context) ([]Entry, error) {
	blocks, err := m.blocksFrom(fetching, m.ledger.pool.InUse()[0], &api.BlocksRequest{From: &api.BlocksRequest_Position{Position: 1}})
	if err != nil {
		return nil, err
	}
	matches, err := m.findIn(searching, blocks[0], 0, 1, (*Keys).MarkReadable)
	var found []Entry
	for _, match := range matches {
		found = append(found, match.Entry)
	}
	return found, err
}

// SpendAllTokens leaves the Ledger as trades that are shed for a while do.
func (l *Ledger) SpendAllTokens() {
	l.pool.Budget.Credit(-l.pool.Budget.Balance(time.Now()), time.Now())
}

// Tokens returns the balance of the Ledger's budget.
func (l *Ledger) Tokens() float64 { return l.pool.Budget.Balance(time.Now()) }

// SkipFirstProof has the Ledger save as if it had a header that names no roster.
func (l *Ledger) SkipFirstProof() {
	l.newest.note(new(ledger.Header))
	l.lease.renew(time.Now())
}

// Idle leaves the Ledger's lease as it would be after so long without a call.
func (l *Ledger) Idle(d time.Duration) { l.lease.since.Store(new(l.lease.since.Load().Add(-d))) }

// ReadAhead sets how many entries and blocks the ledger's streams read ahead.
func (l *Ledger) ReadAhead(steps int) { l.streamSteps = steps }

// NeverMoveOn keeps the Ledger to its first gateway, so that a test sees the effect of shunning alone.
func (l *Ledger) NeverMoveOn() { l.pool.StayUntil(time.Now().Add(24 * time.Hour)) }

// OpenTipBatch stands for a call that opens a batch. Its context ends when abandon is called.
func (m *Member) OpenTipBatch() (abandon func()) {
	b, _, _ := m.tips.join(false)
	return func() {
		m.tips.close()
		b.abandoned = true
		m.tips.finish(b, nil, 0)
	}
}
