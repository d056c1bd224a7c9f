package books

import (
	"context"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/code"
)

// A Source is the ledger as a grant's holder reads it. It does all the retrying: any error of its own ends Follow.
type Source interface {
	Settle(ctx context.Context, from uint64, follow bool) iter.Seq2[*client.Trade, error]
	RosterFor(ctx context.Context, t *client.Trade) (*client.Roster, error)
}

// A loggedSource says when the office's grant has run out, since its stream then only waits for another.
type loggedSource struct {
	*client.Member
	log  *slog.Logger
	ages *ages
}

func (s loggedSource) Settle(ctx context.Context, from uint64, follow bool) iter.Seq2[*client.Trade, error] {
	trades := s.SettleRange(ctx, client.Range{From: from, Follow: follow, Proofs: true, Listed: s.ages.listed.note, LeftOut: func(position uint64) {
		s.log.Error("no grant covers the next trade, so the office answers nothing until one does", "position", position)
	}})
	return func(yield func(*client.Trade, error) bool) {
		for t, err := range trades {
			if err == nil {
				s.ages.read.note(t.Time)
			}
			if !yield(t, err) {
				return
			}
		}
	}
}

const (
	// maxUnjudged bounds the trades that wait for a judge with their bodies, of up to 64 KiB each.
	maxUnjudged = 1024
	// judgedTogether is the most trades of one round, which one core judges.
	judgedTogether = 256
	// maxRounds and maxRoundsBytes bound the rounds that are begun and not yet posted, and their bodies. That is
	// half a second of the grid's peak, so reading goes on while a round waits for a core, or its proofs for the disk.
	maxRounds, maxRoundsBytes = 64, 32 << 20
	// maxCommit bounds the trades of one transaction. A transaction takes all that arrived during the one
	// before, so it grows as the office falls behind, and the pages that its trades share are written once.
	maxCommit = 1 << 16
	// fullCommit is how many trades are worth a commit at once. Each costs some milliseconds whatever its size, and so does its news.
	fullCommit = 512
	// commitGap is the least time between the starts of two smaller commits, or a busy office would spend two cores on ever smaller ones.
	// The last trades of a block therefore seldom wait. See journal/the-offices-one-writer.md.
	commitGap = 50 * time.Millisecond
)

// Follow adds the source's trades to the books, until the source or the context ends.
// While the database is slow it reads no more, and so asks the ledger for nothing.
func (b *Books) Follow(ctx context.Context, source Source) error {
	settle := func(ctx context.Context, r client.Range) iter.Seq2[*client.Trade, error] {
		return source.Settle(ctx, r.From, true)
	}
	commit := func(ctx context.Context, batch []*posting) error {
		err := b.commit(ctx, batch)
		for _, p := range batch {
			b.ages.committed.note(time.UnixMilli(p.trade.timeMs))
		}
		return err
	}
	return b.take(ctx, source, client.Range{From: b.Position() + 1}, settle, commit)
}

// A settler yields the trades of a range.
type settler func(context.Context, client.Range) iter.Seq2[*client.Trade, error]

// take reads a range, judges its trades, and commits them.
func (b *Books) take(ctx context.Context, source Source, r client.Range, settle settler, commit func(context.Context, []*posting) error) error {
	stages, ctx := errgroup.WithContext(ctx)
	trades, postings := make(chan *client.Trade, maxUnjudged), make(chan *posting, maxCommit)
	rounds, room := make(chan *round, maxRounds), semaphore.NewWeighted(maxRoundsBytes)
	var readErr error // does not cancel the later stages, which commit the trades that came before it
	stages.Go(func() error {
		defer close(trades)
		readErr = readFrom(ctx, settle(ctx, r), r.From, trades)
		return nil
	})
	stages.Go(func() error {
		defer close(rounds)
		return judge(ctx, source, trades, room, rounds)
	})
	stages.Go(func() error {
		defer close(postings)
		return b.post(ctx, rounds, room, postings)
	})
	stages.Go(func() error {
		for batch := range commits(postings) {
			if err := commit(ctx, batch); err != nil {
				return err
			}
		}
		return nil
	})
	if err := stages.Wait(); err != nil {
		return err
	}
	return readErr
}

func readFrom(ctx context.Context, trades iter.Seq2[*client.Trade, error], next uint64, out chan<- *client.Trade) error {
	for t, err := range trades {
		if err != nil {
			return err
		}
		if t.Position != next {
			return code.NotAuthorized.Errorf("no grant covers positions %v, and books without them would be short; the office needs a grant from position 1 on",
				client.Span{First: next, Last: t.Position - 1})
		}
		if err := send(ctx, out, t); err != nil {
			return err
		}
		next++
	}
	return nil
}

// A round is some consecutive trades that are being judged together.
type round struct {
	trades []*client.Trade
	roster *client.Roster // that covers them
	bytes  int64          // of their bodies

	judged   chan struct{} // closed once one of the next two is set
	postings []*posting
	err      error
}

func newRound(trades []*client.Trade, roster *client.Roster) *round {
	r := &round{trades: trades, roster: roster, judged: make(chan struct{})}
	for _, t := range trades {
		r.bytes += int64(len(t.Body))
	}
	return r
}

func (r *round) judge(j *deal.BatchJudge) {
	defer close(r.judged)
	var verdicts []deal.Verdict
	verdicts, r.err = j.Judge(r.trades, r.roster)
	for i := range verdicts {
		r.postings = append(r.postings, newPosting(r.trades[i], &verdicts[i]))
	}
}

// judge begins rounds as far as there is room, and passes each on at once, so that none waits for the one before it.
func judge(ctx context.Context, source Source, in chan *client.Trade, room *semaphore.Weighted, out chan<- *round) error {
	var j deal.BatchJudge
	var judges sync.WaitGroup
	defer judges.Wait()
	for trades := range batches(in) {
		roster, err := source.RosterFor(ctx, trades[len(trades)-1]) // it covers the earlier ones too
		if err != nil {
			return err
		}
		for part := range slices.Chunk(trades, judgedTogether) {
			r := newRound(part, roster)
			if err := room.Acquire(ctx, r.bytes); err != nil {
				return err
			}
			judges.Go(func() { r.judge(&j) })
			if err := send(ctx, out, r); err != nil {
				return err
			}
		}
	}
	return nil
}

// post stores the proofs of rounds while they are being judged, and then passes on their postings in order.
// Proofs whose trades are never committed are harmless, like those that a crash leaves.
func (b *Books) post(ctx context.Context, in chan *round, room *semaphore.Weighted, out chan<- *posting) error {
	for rounds := range batches(in) {
		var trades []*client.Trade
		for _, r := range rounds {
			trades = append(trades, r.trades...)
		}
		b.beforeCommit(trades, rounds[len(rounds)-1].roster)
		for _, r := range rounds {
			if <-r.judged; r.err != nil {
				return r.err
			}
			fresh := r.trades[0].Position > b.Position() // earlier ones are being read again
			for _, p := range r.postings {
				if fresh {
					b.ages.judged.note(time.UnixMilli(p.trade.timeMs))
				}
				if err := send(ctx, out, p); err != nil {
					return err
				}
			}
			room.Release(r.bytes)
		}
	}
	return nil
}

func send[T any](ctx context.Context, to chan<- T, item T) error {
	select {
	case to <- item:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// batches waits for one item at a time, and yields it with those that are queued behind it.
func batches[T any](queue chan T) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for first := range queue {
			batch := []T{first}
			for range len(queue) {
				batch = append(batch, <-queue)
			}
			if !yield(batch) {
				return
			}
		}
	}
}

// commits yields the postings of one transaction at a time.
func commits(queue chan *posting) iter.Seq[[]*posting] {
	return func(yield func([]*posting) bool) {
		var due time.Time // of the next small one
		for first := range queue {
			batch := fill([]*posting{first}, queue, due)
			for range len(queue) {
				batch = append(batch, <-queue)
			}
			if len(batch) < fullCommit {
				due = time.Now().Add(commitGap)
			}
			if !yield(batch) {
				return
			}
		}
	}
}

// fill adds to a batch until it is worth a commit, a time has come, or the queue is closed.
func fill(batch []*posting, queue chan *posting, due time.Time) []*posting {
	for late := time.After(time.Until(due)); len(batch) < fullCommit; {
		select {
		case p, open := <-queue:
			if !open {
				return batch
			}
			batch = append(batch, p)
		case <-late:
			return batch
		}
	}
	return batch
}
