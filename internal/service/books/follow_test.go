package books_test

import (
	"context"
	"fmt"
	"iter"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
)

// A countingSource counts the trades that have been taken from it. It gives a step of them each time that it is told to.
type countingSource struct {
	source
	taken *atomic.Int64
	step  uint64
	more  chan struct{}
}

func (s countingSource) Settle(ctx context.Context, from uint64, follow bool) iter.Seq2[*client.Trade, error] {
	return func(yield func(*client.Trade, error) bool) {
		for t, err := range s.source.Settle(ctx, from, follow) {
			if (t.Position-1)%s.step == 0 {
				<-s.more
			}
			if !yield(t, err) {
				return
			}
			s.taken.Add(1)
		}
	}
}

// followPastAStalledDisk holds up the first write of proofs until the books wait for it, and returns how many trades they took meanwhile.
func followPastAStalledDisk(t *testing.T, b *books.Books, from source, step uint64) (takenMeanwhile int) {
	s, stall, shown := countingSource{from, new(atomic.Int64), step, make(chan struct{})}, make(chan struct{}), uint64(0)
	b.BeforeCommit(func(trades []*client.Trade) {
		<-stall
		for _, trade := range trades {
			if shown++; trade.Position != shown || b.Position() >= shown {
				t.Errorf("trade %d was shown in place of %d, with the books at %d", trade.Position, shown, b.Position())
			}
		}
	})
	followed := make(chan error)
	go func() { followed <- b.Follow(t.Context(), s) }()
	for waiting := true; waiting; {
		synctest.Wait()
		select {
		case s.more <- struct{}{}:
		default:
			waiting = false
		}
	}
	takenMeanwhile = int(s.taken.Load())
	close(s.more)
	close(stall)
	must(t, <-followed)
	if shown != uint64(len(from.trades)) || b.Position() != shown {
		t.Errorf("of %d trades, %d were shown and %d committed", len(from.trades), shown, b.Position())
	}
	return takenMeanwhile
}

func TestReadingGoesOnWhileProofsWaitForTheDiskAndEachTradeKeepsItsVerdict(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		m := markettest.New(t, "ann", "bob")
		var trades []*client.Trade
		var want []string
		for position := 1; position <= 2*books.MaxUnjudged; position++ {
			if position%101 == 0 {
				trades, want = append(trades, m.Deal(markettest.Terms("ann", "bob", uint64(position)))), append(want, fmt.Sprint(position))
			} else {
				trades = append(trades, m.Trade("ann", "bob", []byte("no deal")))
			}
		}
		b := open(t, markettest.Databases["SQLite"](t), m)
		taken := followPastAStalledDisk(t, b, source{m.Roster, markettest.Number(1, trades...)}, 1)
		if taken <= books.MaxUnjudged+2 {
			t.Errorf("the books took only %d of %d trades, and so began no round behind the stalled one", taken, len(trades))
		}
		got, err := b.Select(fmt.Sprintf(`SELECT position FROM trades WHERE kind = '%s' ORDER BY position`, deal.KindDeal), 1)
		must(t, err)
		if !slices.Equal(got, want) {
			t.Errorf("the deals are at %v", got)
		}
	})
}

func TestTheBodiesThatWaitForTheDiskAreBounded(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		m, body := markettest.New(t, "ann", "bob"), make([]byte, 64<<10)
		most := books.MaxRoundsBytes/len(body) + 2*books.MaxUnjudged + 1
		trades := make([]*client.Trade, most+books.JudgedTogether)
		for i := range trades {
			trades[i] = m.Trade("ann", "bob", body)
		}
		b := open(t, markettest.Databases["SQLite"](t), m)
		if taken := followPastAStalledDisk(t, b, source{m.Roster, markettest.Number(1, trades...)}, books.JudgedTogether); taken > most {
			t.Errorf("the books held %d of the largest trades", taken)
		}
	})
}

// A tricklingSource gives a trade each millisecond.
type tricklingSource struct{ source }

func (s tricklingSource) Settle(ctx context.Context, from uint64, follow bool) iter.Seq2[*client.Trade, error] {
	return func(yield func(*client.Trade, error) bool) {
		for t, err := range s.source.Settle(ctx, from, follow) {
			if !yield(t, err) {
				return
			}
			time.Sleep(time.Millisecond)
		}
	}
}

func junk(m *markettest.Market, count int) source {
	trades := make([]*client.Trade, count)
	for i := range trades {
		trades[i] = m.Trade("ann", "bob", []byte("no deal"))
	}
	return source{m.Roster, markettest.Number(1, trades...)}
}

func TestALoneTradeIsCommittedAtOnceAndAStreamOfThemInFewCommits(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const count = 200
		m := markettest.New(t, "ann", "bob")
		b, began, followed := open(t, markettest.Databases["SQLite"](t), m), time.Now(), make(chan error)
		go func() { followed <- b.Follow(t.Context(), tricklingSource{junk(m, count)}) }()
		must(t, b.Await(t.Context(), 1))
		if waited := time.Since(began); waited > 0 {
			t.Errorf("the first trade waited %v", waited)
		}
		commits := 1
		for ; b.Position() < count; commits++ {
			must(t, b.Await(t.Context(), b.Position()+1))
		}
		must(t, <-followed)
		if took := time.Since(began); commits > 6 || took > 250*time.Millisecond {
			t.Errorf("a trade each millisecond for %d ms took %d commits and %v", count, commits, took)
		}
	})
}

// A burstingSource gives one trade, and a millisecond later all the others. It then stays open for an hour.
type burstingSource struct{ source }

func (s burstingSource) Settle(ctx context.Context, from uint64, follow bool) iter.Seq2[*client.Trade, error] {
	return func(yield func(*client.Trade, error) bool) {
		for t, err := range s.source.Settle(ctx, from, follow) {
			if !yield(t, err) {
				return
			}
			if t.Position == 1 {
				time.Sleep(time.Millisecond)
			}
		}
		time.Sleep(time.Hour)
	}
}

func TestALargeBlockWaitsForNoGapBetweenCommits(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const count = 4 * books.FullCommit
		m := markettest.New(t, "ann", "bob")
		b, began, followed := open(t, markettest.Databases["SQLite"](t), m), time.Now(), make(chan error)
		go func() { followed <- b.Follow(t.Context(), burstingSource{junk(m, count)}) }()
		must(t, b.Await(t.Context(), count-books.FullCommit))
		if waited := time.Since(began); waited > time.Millisecond {
			t.Errorf("the block's first trades waited %v", waited)
		}
		must(t, <-followed)
	})
}

func TestSQLitesLogIsCopiedBeforeACommitHasTo(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		m, file := markettest.New(t, "ann", "bob"), markettest.Databases["SQLite"](t)
		b := open(t, file, m)
		keepUp(t, b)
		synctest.Wait()
		must(t, b.Follow(t.Context(), junk(m, books.CheckpointEvery)))
		synctest.Wait()
		info, err := os.Stat(file)
		must(t, err)
		if info.Size() < books.CheckpointEvery*int64(len(client.ID{})) {
			t.Errorf("the database's own file has only %d bytes", info.Size())
		}
	})
}
