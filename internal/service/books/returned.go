package books

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/office"
)

const (
	// retryEvery is how often the office asks for the trades that are written off, if no statement calls for that sooner.
	retryEvery = 10 * time.Minute
	// retryGap is the least time from the end of one such try to the next.
	retryGap = 5 * time.Second
	// retryWait is how long a statement waits for the try that it has called for.
	retryWait = 3 * time.Second
)

// returns counts the postings of trades that have returned. They change old rows, so an answer
// that reads in many views holds only if none was under way between its first view and its last.
type returns struct {
	begun, ended atomic.Uint64
	last         atomic.Int64 // the number of the latest comeback
	posted       atomic.Int64 // that of the latest that is committed
}

// steady makes an answer, and fails if a trade was posted into its past meanwhile.
func (r *returns) steady(answer func() (*office.Summary, error)) (*office.Summary, error) {
	before := r.ended.Load()
	summary, err := answer()
	if err == nil && r.begun.Load() != before {
		return nil, code.Unavailable.Errorf("a written-off trade was recovered while this answer was made; discard it, and ask again")
	}
	return summary, err
}

// A RangeSource is a Source that can go back for some positions.
type RangeSource interface {
	Source
	SettleRange(ctx context.Context, r client.Range) iter.Seq2[*client.Trade, error]
}

// RetryLost asks the ledger for the trades that the books have as written off, and posts those that can be
// rebuilt by now. The others stay as they are, and so do those that the source fails on.
func (b *Books) RetryLost(ctx context.Context, source RangeSource) error {
	lost, err := b.lostSpans(ctx)
	for i := 0; err == nil && i < len(lost); i++ {
		for t, failure := range source.SettleRange(ctx, client.Range{From: lost[i].First, To: lost[i].Last, Proofs: true}) {
			if failure == nil && err == nil && !t.WrittenOff {
				err = b.postReturned(ctx, source, t)
			}
		}
	}
	return err
}

func (b *Books) lostSpans(ctx context.Context) (spans []client.Span, _ error) {
	if err := b.Await(ctx, 0); err != nil {
		return nil, err
	}
	var positions []uint64
	err := b.read(ctx, func(v *view) error {
		return v.leftOut(func(position uint64, kind energy.Kind) {
			if kind == energy.KindWrittenOff {
				positions = append(positions, position)
			}
		})
	})
	slices.Sort(positions)
	for i, position := range positions {
		if i == 0 || positions[i-1] != position-1 {
			spans = append(spans, client.Span{First: position})
		}
		spans[len(spans)-1].Last = position
	}
	return spans, err
}

func (b *Books) postReturned(ctx context.Context, source Source, t *client.Trade) error {
	roster, err := source.RosterFor(ctx, t)
	if err != nil {
		return nil // it stays written off until the next try
	}
	verdict, err := deal.Judge(t, roster)
	if err != nil {
		return err
	}
	b.beforeCommit([]*client.Trade{t}, roster)
	b.returns.begun.Add(1)
	defer b.returns.ended.Add(1)
	return b.write(ctx, func(e *edit) error {
		stored, err := e.tradesAt(int64(t.Position))
		if err != nil {
			return err
		}
		if !bytes.Equal(stored[0].id, t.ID[:]) {
			return e.damaged("trade %d is not the ledger's", t.Position)
		}
		if err := e.remove(&stored[0]); err != nil {
			return err
		}
		p := newPosting(t, &verdict)
		if err := e.noteComeback(p, b.returns.last.Add(1)); err != nil {
			return err
		}
		return e.post([]*posting{p})
	})
}

// retryLost runs RetryLost from time to time, and when a statement calls for it, until the context ends.
func (s *server) retryLost(ctx context.Context) error {
	for {
		done := make(chan struct{})
		select {
		case s.retries <- done:
		case <-time.After(retryEvery):
		case <-ctx.Done():
		}
		err := s.books.RetryLost(ctx, s.member)
		close(done)
		if err != nil && ctx.Err() == nil {
			s.log.Warn("failed to post the trades that were written off", "error", err)
		}
		if !sleep(ctx, retryGap) {
			return ctx.Err()
		}
	}
}

// awaitRetry calls for a try, unless one is under way or has just ended, and waits a little for it.
func (s *server) awaitRetry() {
	select {
	case done := <-s.retries:
		select {
		case <-done:
		case <-time.After(retryWait):
		}
	default:
	}
}
