package client

import (
	"context"
	"crypto/rand"
	"os"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/member"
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
	return m.ledger.receiptFrom(ctx, m.ledger.inUse()[0], m.credential, id, proof)
}

// FindInFirstEntry fetches the first trade's block within one context, and searches it within another.
func (m *Member) FindInFirstEntry(fetching, searching context.Context) ([]Entry, error) {
	blocks, err := m.blocksFrom(fetching, m.ledger.inUse()[0], &api.BlocksRequest{From: &api.BlocksRequest_Position{Position: 1}})
	if err != nil {
		return nil, err
	}
	return m.findIn(searching, blocks[0], 0, 1, (*Keys).MarkReadable)
}

// LimitScan lowers the number of the ledger's trades that the outbox looks through unasked.
func (o *Outbox) LimitScan(trades uint64) { o.maxScan = trades }

// ListUsesIn gives the outbox the list of uses of another folder.
func (o *Outbox) ListUsesIn(dir string) { o.uses = member.NewUseLog(dir) }

// datedDraft returns one with a mark and a random ID, as e4252846 made them.
func (m *Member) datedDraft(reference string, to Address, body []byte) (*share.Draft, error) {
	origin := share.Origin{Mark: markOf(reference)}
	rand.Read(origin.Order[:])
	draft, err := share.NewMarkedDraft(m.keys, m.ledger.verifier.Ledger(), to, body, origin)
	if err != nil {
		return nil, err
	}
	draft.Birth = share.BirthAt(time.Now())
	draft.Sign(m.keys, m.ledger.verifier.Ledger())
	return draft, nil
}

// DraftAsEarlierBuild leaves a dated draft in the outbox.
func (o *Outbox) DraftAsEarlierBuild(reference string, to Address, body []byte) (*Draft, error) {
	draft, err := o.member.datedDraft(reference, to, body)
	if err != nil {
		return nil, err
	}
	s := &slip{ID: draft.ID(), Trade: o.summary(o.member.keys, draft.ID(), to, body), Draft: draft}
	return &Draft{trade: draft}, os.WriteFile(o.path(reference), wire.Marshal(s), 0o600)
}

// SaveAsEarlierBuild saves a dated trade, which names no outbox.
func (m *Member) SaveAsEarlierBuild(ctx context.Context, reference string, to Address, body []byte) (*Receipt, error) {
	draft, err := m.datedDraft(reference, to, body)
	if err != nil {
		return nil, err
	}
	return m.Save(ctx, &Draft{trade: draft})
}

// SpendAllTokens leaves the Ledger as trades that are shed for a while do.
func (l *Ledger) SpendAllTokens() { l.budget.credit(-l.budget.balance(time.Now()), time.Now()) }

// WaitUpTo sets how long the outbox's check may take, and how long a receipt waits for its slip's lock.
func (o *Outbox) WaitUpTo(d time.Duration) { o.checkTime, o.dropWait = d, d }

// Tokens returns the balance of the Ledger's budget.
func (l *Ledger) Tokens() float64 { return l.budget.balance(time.Now()) }
