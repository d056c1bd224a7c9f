package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
)

// A rebuildJob is a job, and what the attempts of one call have failed to do about it.
type rebuildJob struct {
	*read.Job

	mu       sync.Mutex
	failed   map[*gateway]bool
	lost     []read.Result // set once its trades are proven to be written off
	provenAt time.Time
}

// rebuild is one attempt at a job. A trade that is written off may still be recoverable,
// and a gateway can make any read fail. So such a trade is reported as a gap only when it
// has failed at every gateway, or when the others have had their time and not rebuilt it.
func (m *Member) rebuild(ctx context.Context, g *gateway, job *rebuildJob, key *group.Scalar) ([]read.Result, error) {
	results, err := m.readThrough(ctx, g, job.Job, key)
	if lostKey, ok := errors.AsType[*lostKeyError](err); ok { // which is proven, so no other gateway can do better
		if lost := job.WrittenOff(lostKey.writtenOff); lost != nil {
			return lost, nil
		}
	}
	if !errors.Is(err, code.Unavailable) {
		return results, err
	}
	lost := job.WrittenOff(m.writtenOff(ctx, g))

	job.mu.Lock()
	defer job.mu.Unlock()
	if job.failed == nil {
		job.failed = make(map[*gateway]bool)
	}
	job.failed[g] = true
	if job.lost == nil {
		job.lost, job.provenAt = lost, time.Now()
	}
	waited := time.Since(job.provenAt) > confirmation*m.ledger.options.Patience
	untried := slices.ContainsFunc(m.ledger.pool.InUse(), func(g *gateway) bool { return !job.failed[g] })
	if job.lost != nil && (!untried || waited) {
		return job.lost, nil
	}
	return nil, err
}

// writeOffs holds the positions that one gateway has proven to be written off. No decree
// takes a write-off back, so a proof of any age is good for ever.
type writeOffs struct {
	mu    sync.Mutex
	spans ledger.Spans
	asked time.Time
}

// writtenOff returns the positions that are proven to be written off. It is called after a
// failed read, when the ledger may be overloaded, so it asks a gateway at most once in the Patience.
func (m *Member) writtenOff(ctx context.Context, g *gateway) ledger.Spans {
	w, patience := &m.ledger.notesOn(g).writeOffs, m.ledger.options.Patience
	w.mu.Lock()
	known, due := w.spans, time.Since(w.asked) >= patience
	if due {
		w.asked = time.Now()
	}
	w.mu.Unlock()
	if !due {
		return known
	}
	record, _, err := m.registry(ctx, g, new(ledger.Header))
	if err != nil {
		return known
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.spans = w.spans.With(record.WrittenOff...)
	return w.spans
}

// WrittenOff returns the positions that the authority has written off, as of a tip that is proven during the call.
func (m *Member) WrittenOff(ctx context.Context) ([]Span, error) {
	record, err := withQuorum(ctx, m, m.currentRegistry)
	if err != nil {
		return nil, err
	}
	return record.WrittenOff, nil
}
