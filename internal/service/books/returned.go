package books

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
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

// A comeback is a row of returns. It records that a written-off trade was posted after all, so that inboxes and watches
// can be told of what lies behind their cursors. No statement depends on it.
type comeback struct {
	position, postedAt int64 // the trade's, and that of the books at the time
	number             int64 // it rises in the order of posting
}

func (*comeback) table() string                               { return "returns" }
func (c *comeback) fields() []any                             { return []any{&c.position, &c.postedAt, &c.number} }
func (*comeback) enter(checksum int64, add func(list, int64)) { add(returnsList, checksum) }

// comebacks returns them all, the latest first.
func (v *view) comebacks() (all []comeback, _ error) {
	var c comeback
	sum, err := v.rows(&c, `true`, nil, func() { all = append(all, c) })
	if err != nil {
		return nil, err
	}
	slices.SortFunc(all, func(a, b comeback) int { return cmp.Compare(b.number, a.number) })
	return all, v.checkSum(sum, returnsList, 0)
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
	err := b.read(ctx, func(v *view) (err error) {
		_, spans, err = v.leftOut()
		return err
	})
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
	return b.repost(ctx, t, &verdict, roster)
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

// repost adds the rows of a trade that the books have passed, and of which they have only the row of trades.
func (b *Books) repost(ctx context.Context, t *client.Trade, verdict *deal.Verdict, roster *client.Roster) error {
	b.beforeCommit([]*client.Trade{t}, roster)
	return b.rewrite(ctx, func(e *edit) error {
		stored, err := e.tradesAt(int64(t.Position))
		if err != nil {
			return err
		}
		if !bytes.Equal(stored[0].id, t.ID[:]) {
			return e.damaged("trade %d is not the ledger's", t.Position)
		}
		if stored[0].kind == string(verdict.Kind) { // RetryLost and Reread have both read it
			return nil
		}
		if err := e.remove(&stored[0]); err != nil {
			return err
		}
		p, back := newPosting(t, verdict), &comeback{position: int64(t.Position), postedAt: e.head.position, number: b.returns.last.Add(1)}
		e.committed = func() {
			b.members.add(&p.trade)
			b.returns.posted.Store(back.number)
		}
		if err := e.noteComeback(back); err != nil {
			return err
		}
		if err := e.listReturned(&p.trade); err != nil {
			return err
		}
		return e.post([]*posting{p})
	})
}

// noteComeback replaces any earlier one of the same trade, which an office of version 2 may have posted as of the kind other.
func (e *edit) noteComeback(back *comeback) error {
	earlier, err := rowsAt(e.view, comeback{}, []int64{back.position})
	if err != nil {
		return err
	}
	if old, found := earlier[back.position]; found {
		return e.replace(&old, back)
	}
	return e.insert([]row{back})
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
