package books

import (
	"context"
	"fmt"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/books/watchers"
)

const MaxCommit = maxCommit

// Commit adds trades with the verdicts given, which spares a test from signing millions.
func (b *Books) Commit(ctx context.Context, trades []*client.Trade, verdicts []deal.Verdict) error {
	batch := make([]*posting, len(trades))
	for i, t := range trades {
		batch[i] = newPosting(t, &verdicts[i])
	}
	return b.commit(ctx, batch)
}

func (b *Books) Page(ctx context.Context, span watchers.Span) (watchers.Page, error) {
	return b.page(ctx, span)
}

// News returns the entries that all watchers get for the trades after a position, and up to another.
func (b *Books) News(ctx context.Context, after, through uint64) (entries []*watchers.Entry, _ error) {
	err := b.read(ctx, func(v *view) error {
		trades, err := v.tradesBetween(after, through)
		if err == nil {
			entries, err = b.news(v, trades, after)
		}
		return err
	})
	return entries, err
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

func (b *Books) ForgetFault()    { b.fault.Store(nil) }
func (b *Books) Answering() bool { return b.answering() }

// WhileWriting calls do within a transaction that sends nothing more, as that of a dead machine does.
func (b *Books) WhileWriting(ctx context.Context, do func()) error {
	return b.transact(ctx, b.writer, openSilence, func(*view) error {
		do()
		return nil
	})
}

func (b *Books) Count(table string) (rows int, err error) {
	err = b.readers.QueryRow(`SELECT count(*) FROM ` + table).Scan(&rows)
	return rows, err
}
