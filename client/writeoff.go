package client

import (
	"context"
	"sync"
	"time"

	"tidewater.example/sealed/internal/ledger"
)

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
	w, patience := &g.writeOffs, m.ledger.options.Patience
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
