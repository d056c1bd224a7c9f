package books_test

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
)

// only is a ledger that gives one trade for any range.
type only struct{ source }

func (o only) SettleRange(ctx context.Context, _ client.Range) iter.Seq2[*client.Trade, error] {
	return o.Settle(ctx, 0, false)
}

func TestAClosedMonthGainsNoDealWhenItsFirstAcceptanceReturns(t *testing.T) {
	t.Parallel()
	const run = 1 << 16 // the totals pass over a whole run that has nothing about a period
	m, june := markettest.New(t, names...), days(time.June, 1, 1, 0)
	terms := markettest.Terms("ann", "bob", 20_000)
	first := markettest.Number(1, m.Deal(terms))
	b := open(t, markettest.Databases["SQLite"](t), m, writeOff(first, func(uint64) bool { return true })...)
	must(t, b.SkipTo(run))
	must(t, b.Follow(t.Context(), source{m.Roster, markettest.Number(run+1, m.Deal(terms))}))
	must(t, b.SkipTo(books.RollEvery))
	keepUp(t, b)
	awaitTotals(t, b)
	must(t, b.RetryLost(t.Context(), only{source{m.Roster, first}}))
	june.AsOf, june.Without = 1, "1"
	for _, when := range []string{"at once", "once the totals are back"} {
		if lines, _ := statement(t, b, june); len(lines) != 0 {
			t.Errorf("%s, the closed month has %+v", when, lines)
		}
		awaitTotals(t, b)
	}
}

func TestACommitOfUnknownOutcomeEndsTheOffice(t *testing.T) {
	t.Parallel()
	m := markettest.New(t, names...)
	trades := markettest.Number(1, m.Deal(markettest.Terms("ann", "bob", 1)))
	b := open(t, markettest.Databases["PostgreSQL"](t), m, writeOff(trades, func(uint64) bool { return true })...)
	must(t, b.Exec(`CREATE FUNCTION hang_up() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_terminate_backend(pg_backend_pid()); PERFORM pg_sleep(60); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON returns INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION hang_up()`))
	failure := b.RetryLost(t.Context(), source{m.Roster, trades})
	if _, err := b.Statement(t.Context(), days(time.June, 1, 1, 0), 1, nil); failure == nil || !errors.Is(err, failure) {
		t.Fatalf("after %v, a statement ends with %v", failure, err)
	}
	if err := b.Watch(t.Context(), slog.New(slog.DiscardHandler)); !errors.Is(err, failure) {
		t.Errorf("the office ends with %v", err)
	}
}
