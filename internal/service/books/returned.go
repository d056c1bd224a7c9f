package books

import (
	"bytes"
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
)

const (
	// retryEvery is how often the office asks for the trades that are written off, if no statement calls for that sooner.
	retryEvery = 10 * time.Minute
	// retryGap is the least time from the end of one such try to the next.
	retryGap = 5 * time.Second
	// retryWait is how long a statement waits for the try that it has called for.
	retryWait = 3 * time.Second
	// returnedTogether and returnedTogetherBytes bound the recovered trades of one transaction, for which new trades wait, and their bodies.
	returnedTogether, returnedTogetherBytes = 2048, 32 << 20
	// returnedWait is for how long a recovered trade waits for others that may go with it.
	returnedWait = time.Second
)

// returns counts the rewrites, such as the postings of trades that have returned. They change old rows, so an answer
// that reads in many views holds only if none was under way between its first view and its last.
type returns struct {
	begun, ended atomic.Uint64
	last         atomic.Int64 // the number of the latest comeback
	posted       atomic.Int64 // that of the latest that is committed
}

// An era lasts from one rewrite to the next. Within it the tables only gain rows at their end, so what is known of them stays true.
type era struct {
	rewrites uint64 // before it
	certain  bool   // or a rewrite was under way
}

// is reports whether two eras are known to be the same.
func (e era) is(other era) bool { return e.certain && e == other }

// era returns the present one.
func (r *returns) era() era {
	ended := r.ended.Load()
	return era{ended, r.begun.Load() == ended}
}

// steady makes an answer, and fails if a trade was posted into its past meanwhile.
func (r *returns) steady(answer func() error) error {
	before := r.ended.Load()
	err := answer()
	if err == nil && r.begun.Load() != before {
		return errUnsteady
	}
	return err
}

var errUnsteady = code.Unavailable.Errorf("a written-off trade was recovered while this answer was made; discard it, and ask again")

// A RangeSource is a Source that can go back for some positions.
type RangeSource interface {
	Source
	SettleRange(ctx context.Context, r client.Range) iter.Seq2[*client.Trade, error]
}

// RetryLost asks the ledger for the trades that the books have as written off, and posts those that can be
// rebuilt by now. The others stay as they are, and so do those that the source fails on.
func (b *Books) RetryLost(ctx context.Context, source RangeSource) error {
	lost, err := b.lostSpans(ctx)
	if err != nil || len(lost) == 0 {
		return err
	}
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	recovered := make(chan *client.Trade)
	reading.Go(func() {
		defer close(recovered)
		for _, span := range lost {
			for t, failure := range source.SettleRange(ctx, client.Range{From: span.First, To: span.Last, Proofs: true}) {
				if failure == nil && !t.WrittenOff && send(ctx, recovered, t) != nil {
					return
				}
			}
		}
	})
	for first := range recovered {
		if err := b.postReturned(ctx, source, gather(first, recovered)); err != nil {
			return err
		}
	}
	return nil
}

// gather returns a recovered trade with those that follow it soon. Each rewrite spoils the statements that are under way, so there must be few.
func gather(first *client.Trade, later <-chan *client.Trade) []*client.Trade {
	trades, size, due := []*client.Trade{first}, len(first.Body), time.After(returnedWait)
	for len(trades) < returnedTogether && size < returnedTogetherBytes {
		select {
		case t, more := <-later:
			if !more {
				return trades
			}
			trades, size = append(trades, t), size+len(t.Body)
		case <-due:
			return trades
		}
	}
	return trades
}

func (b *Books) lostSpans(ctx context.Context) (spans []client.Span, _ error) {
	if err := b.Await(ctx, 0); err != nil {
		return nil, err
	}
	err := b.read(ctx, func(v *view) (err error) {
		spans, err = b.lacks(v)
		return err
	})
	return spans, err
}

// postReturned takes trades that are in order.
func (b *Books) postReturned(ctx context.Context, source Source, trades []*client.Trade) error {
	roster, err := source.RosterFor(ctx, trades[len(trades)-1]) // it covers the earlier ones too
	if err != nil {
		return nil // they stay written off until the next try
	}
	verdicts, err := new(deal.BatchJudge).Judge(trades, roster)
	if err != nil {
		return err
	}
	return b.repost(ctx, trades, verdicts, roster)
}

// rewrite runs an edit that changes what the tables say of earlier trades. The totals are then made anew, and never mended.
func (b *Books) rewrite(ctx context.Context, do func(*edit) error) error {
	b.returns.begun.Add(1)
	defer signal(b.totalsGone)
	defer b.returns.ended.Add(1)
	return b.write(ctx, func(e *edit) error {
		if err := e.dropTotals(); err != nil {
			return err
		}
		return do(e)
	})
}

// repost adds the rows of some trades that the books have passed, and of which they have only the rows of trades. They are in order.
func (b *Books) repost(ctx context.Context, trades []*client.Trade, verdicts []deal.Verdict, roster *client.Roster) error {
	b.beforeCommit(trades, roster)
	positions := make([]int64, len(trades))
	for i, t := range trades {
		positions[i] = int64(t.Position)
	}
	return b.rewrite(ctx, func(e *edit) error {
		stored, err := e.tradesAt(positions...)
		if err != nil {
			return err
		}
		changes, err := rowsAt(e.view, change{}, positions)
		if err != nil {
			return err
		}
		var old []row
		var batch []*posting
		for i, t := range trades {
			if !bytes.Equal(stored[i].id, t.ID[:]) {
				return e.damaged("trade %d is not the ledger's", t.Position)
			}
			p := newPosting(t, &verdicts[i])
			if stored[i].kind != p.trade.kind || p.change != nil && changes[positions[i]].position == 0 { // or RetryLost and Reread have both read it
				old, batch = append(old, &stored[i]), append(batch, p)
			}
		}
		if len(batch) == 0 {
			return nil
		}
		if err := e.remove(old...); err != nil {
			return err
		}
		last := b.returns.last.Add(int64(len(batch)))
		if err := e.noteComebacks(batch, last); err != nil {
			return err
		}
		named := make([]trade, len(batch))
		for i, p := range batch {
			named[i] = p.trade
		}
		e.committed = func() {
			b.members.addReturned(named)
			b.returns.posted.Store(last)
		}
		if err := e.listReturned(named...); err != nil {
			return err
		}
		return e.post(batch)
	})
}

// noteComebacks numbers those of a batch up to a last one. It replaces any earlier one
// of the same trade, which an office of version 2 may have posted as of the kind other.
func (e *edit) noteComebacks(batch []*posting, last int64) error {
	positions, backs := make([]int64, len(batch)), make([]row, len(batch))
	for i, p := range batch {
		positions[i] = p.trade.position
		backs[i] = &comeback{position: p.trade.position, postedAt: e.head.position, number: last - int64(len(batch)-1-i)}
	}
	earlier, err := rowsAt(e.view, comeback{}, positions)
	if err != nil {
		return err
	}
	for _, old := range earlier {
		if err := e.remove(&old); err != nil {
			return err
		}
	}
	return e.insert(backs)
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
		if !retry.Sleep(ctx, retryGap) {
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
