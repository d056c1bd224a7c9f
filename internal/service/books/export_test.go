package books

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/recent"
	"tidewater.example/sealed/internal/service/books/watchers"
	"tidewater.example/sealed/office"
)

const (
	MaxCommit  = maxCommit
	FullCommit = fullCommit
	MaxNews    = maxNews
	RollEvery  = rollEvery

	CheckpointEvery = checkpointEvery

	MaxUnjudged, JudgedTogether, MaxRoundsBytes = maxUnjudged, judgedTogether, maxRoundsBytes
)

var WithBooks = withBooks

// Commit adds trades with the verdicts given, which spares a test from signing millions.
func (b *Books) Commit(ctx context.Context, trades []*client.Trade, verdicts []deal.Verdict) error {
	batch := make([]*posting, len(trades))
	for i, t := range trades {
		batch[i] = newPosting(t, &verdicts[i])
	}
	return b.commit(ctx, batch)
}

// BeforeCommit has trades shown to a function where an office stores their proofs.
func (b *Books) BeforeCommit(see func([]*client.Trade)) {
	b.beforeCommit = func(trades []*client.Trade, _ *client.Roster) { see(trades) }
}

// RollUp brings the totals to a position, unless they are past it.
func (b *Books) RollUp(ctx context.Context, target uint64) (err error) {
	for reached := uint64(0); err == nil && reached < target; {
		reached, err = b.rollUp(ctx, target)
	}
	return err
}

func (b *Books) StoreStretches(ctx context.Context) error { return b.storeStretches(ctx) }

func (b *Books) KeepUp(ctx context.Context) error {
	return b.keepUp(ctx, slog.New(slog.DiscardHandler))
}

func (b *Books) Checkpoint(ctx context.Context) error {
	return b.checkpoint(ctx, slog.Default())
}

// Select returns the rows of a query as text.
func (b *Books) Select(query string, columns int) (rows []string, _ error) {
	values, fields := make([]string, columns), make([]any, columns)
	for i := range fields {
		fields[i] = &values[i]
	}
	err := b.read(context.Background(), func(v *view) error {
		return v.query(query, nil, fields, func() { rows = append(rows, strings.Join(values, " ")) })
	})
	return rows, err
}

func (b *Books) Page(ctx context.Context, span watchers.Span) (watchers.Page, error) {
	return b.page(ctx, span)
}

// News returns the entries that all watchers get for the trades after a position, and up to another.
func (b *Books) News(ctx context.Context, after, through uint64) (entries []*watchers.Entry, _ error) {
	err := b.readOn(ctx, b.readers, maxSilence, func(v *view) error {
		trades, err := b.latestTrades(v, after, through)
		if err == nil {
			entries, err = b.news(v, trades, after)
		}
		return err
	})
	return entries, err
}

// A Cost is what something has asked of the database.
type Cost struct{ Queries, Rows int64 }

// CostOf returns that of a function. Nothing else may use the books meanwhile.
func (b *Books) CostOf(do func()) Cost {
	queries, rows := b.effort.queries.Load(), b.effort.rows.Load()
	do()
	return Cost{b.effort.queries.Load() - queries, b.effort.rows.Load() - rows}
}

// Describe returns all that an entry says.
func Describe(e *watchers.Entry) string {
	if e.Amends != nil {
		return fmt.Sprint(e.Position, " tells ", e.Counterparty, " of ", *e.Amends)
	}
	return fmt.Sprint(*e)
}

var Suspects = suspects

// SkipTo moves empty books to a position, as if the trades before it concerned nobody.
func (b *Books) SkipTo(position uint64) error {
	return b.write(context.Background(), func(e *edit) error {
		e.head.position = int64(position)
		return nil
	})
}

// Exec changes the tables behind the office's back.
func (b *Books) Exec(statements string) error {
	_, err := b.writer.Exec(b.dialect.types.Replace(statements))
	return err
}

// ForgetFault also forgets all that was proven before it.
func (b *Books) ForgetFault() {
	b.fault.Store(nil)
	b.lacked.state, b.alone.state = nil, nil
	b.comebacks.Store(nil)
	b.amendments.byRun = recent.NewMap[int64, *runAmendments](maxKnownAmendments)
	b.endings.byDelivery = recent.NewMap[delivery, *endingsOf](maxKnownEndings)
}

func (b *Books) Answering() bool { return b.answering() }

// WhileWriting calls do within a transaction that sends nothing more, as that of a dead machine does.
func (b *Books) WhileWriting(ctx context.Context, do func()) error {
	return b.transact(ctx, b.writer, openSilence, func(*view) error {
		do()
		return nil
	})
}

// WhileCopying calls do within a COPY that sends nothing more.
func (b *Books) WhileCopying(ctx context.Context, do func()) error {
	return b.transact(ctx, b.writer, openSilence, func(v *view) error {
		done := make(chan struct{})
		v.progress = sync.OnceFunc(func() {
			defer close(done)
			do()
		})
		defer func() { <-done }()
		return v.copyInto("returns", []row{new(comeback)})
	})
}

func (b *Books) Count(table string) (rows int, err error) {
	err = b.readers.QueryRow(`SELECT count(*) FROM ` + table).Scan(&rows)
	return rows, err
}

// MakeVersion2 leaves the sums and the head as version 2 had them, for books that are within their first stretch.
// The caller drops the tables that version 2 lacks.
func (b *Books) MakeVersion2() error {
	return b.write(context.Background(), func(e *edit) error {
		var c change
		if _, err := e.rows(&c, `true`, nil, func() { e.count(&c, -1) }); err != nil {
			return err
		}
		var sold sale
		_, err := e.rows(&sold, `true`, nil, func() {
			l := byExpiry(sold.deal)
			e.changes[l] = plus(e.changes[l], -checksumOf(sold.fields()...))
		})
		if err != nil {
			return err
		}
		trades, err := e.tradesBetween(0, uint64(e.head.position))
		if err != nil {
			return err
		}
		for _, t := range trades {
			for _, name := range t.members() {
				l := list{name: "member", member: name}
				e.changes[l] = plus(e.changes[l], checksumOf(&t.position))
			}
		}
		var back comeback
		_, err = e.rows(&back, `true`, nil, func() {
			e.count(&back, -1)
			e.changes[list{name: oldReturnName, major: back.postedAt, minor: back.position, member: fmt.Sprint(back.number, " 0 0")}] = 0
		})
		e.head.version = 2
		return err
	})
}

// MakeVersion3 leaves books that have just been migrated from version 2 as 0.4.0 left them. It guessed that no late void was alone,
// and called each trade written off that may have been an adjustment.
func (b *Books) MakeVersion3() error {
	return b.write(context.Background(), func(e *edit) error {
		for kind, doubted := range b.doubts.get() {
			if err := e.storeDoubt(kind, doubted, nil); err != nil {
				return err
			}
		}
		var t trade
		var c change
		var old, wrong []row
		_, err := e.rows(&t, `kind = 'other' AND author = $1`, []any{deal.Office}, func() {
			old, wrong = append(old, new(t)), append(wrong, &trade{position: t.position, id: t.id, timeMs: t.timeMs, kind: "written_off"})
		})
		if err != nil {
			return err
		}
		const late = `kind = 'void' AND alone = 1 AND EXISTS (SELECT 1 FROM changes first WHERE first.deal = changes.deal AND first.position < changes.position
			AND (first.kind = 'cancel' OR first.kind = 'void' AND (first.alone = 1 OR first.sent_to <> changes.sent_to)))`
		_, err = e.rows(&c, late, nil, func() {
			old = append(old, new(c))
			c.alone = 0
			wrong = append(wrong, new(c))
		})
		for i := 0; err == nil && i < len(old); i++ {
			err = e.replace(old[i], wrong[i])
		}
		e.head.version = 3
		return errors.Join(err, e.exec(`DROP TABLE doubts`))
	})
}

// Relabel3 gives the tables the form of version 3, and changes no row.
func (b *Books) Relabel3() error {
	return b.write(context.Background(), func(e *edit) error {
		e.head.version = 3
		return e.exec(`DROP TABLE doubts`)
	})
}

// ForgetCoverages leaves the books as 0.4.1 would have written them.
func (b *Books) ForgetCoverages() error {
	return b.write(context.Background(), func(e *edit) error {
		var c change
		var old []row
		if _, err := e.rows(&c, `kind = 'other'`, nil, func() { old = append(old, new(c)) }); err != nil {
			return err
		}
		return errors.Join(e.remove(old...), e.exec(`DROP INDEX trades_to_itself`))
	})
}

// AsOffice has the books answer as those of a running office do.
func (b *Books) AsOffice() *Books {
	b.doubts.hasLedger = true
	return b
}

// Source returns what gives watchers their pages, on a ledger that has written nothing off.
func (b *Books) Source() watchers.Source {
	tip := new(provenTip)
	ledger := &tips{latest: tip, lostAsOf: tip}
	past := func(context.Context) (Past, error) { return Past{}, nil }
	return &feed{books: b, tips: ledger, keeper: &keeper{tips: ledger}, past: past, paging: semaphore.NewWeighted(b.pagers())}
}

// Recalled returns what a watch gets out of order when it resumes from a cursor.
func (b *Books) Recalled(ctx context.Context, member string, cursor uint64) ([]*watchers.Entry, error) {
	return b.Source().Returned(ctx, watchers.Span{Member: member, After: cursor, Through: b.Position()})
}

func DayOf(at time.Time) (from, to time.Time) {
	w := dayOf(at.Unix(), at.Location())
	return utc(w.from), utc(w.to)
}

// StoreDoubt makes a commit that moves no position.
func (b *Books) StoreDoubt(ctx context.Context) error {
	return b.write(ctx, func(e *edit) error { return e.storeDoubt("void", nil, setOf([]int64{1})) })
}

func (b *Books) Probe(ctx context.Context) error { return b.probe(ctx) }

// Rewrites returns how many edits have changed earlier trades.
func (b *Books) Rewrites() uint64 { return b.returns.ended.Load() }

func (b *Books) BesideStale(ctx context.Context, p office.Period, through uint64, answer func() (*office.Summary, error)) (*office.Summary, bool, error) {
	return b.besideStale(ctx, p, through, answer)
}
