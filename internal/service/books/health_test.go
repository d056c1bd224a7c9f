package books_test

import (
	"context"
	"database/sql"
	"log/slog"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/office"
)

var discard = slog.New(slog.DiscardHandler)

func TestADatabaseThatHangsEndsTheOffice(t *testing.T) {
	t.Parallel()
	database := markettest.Databases["PostgreSQL"](t)
	b := open(t, database, markettest.New(t, names...))
	db, err := sql.Open("pgx", database)
	must(t, err)
	defer db.Close()
	tx, err := db.Begin()
	must(t, err)
	defer tx.Rollback()
	_, err = tx.Exec("LOCK TABLE office")
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	if err := b.Watch(ctx, discard); !strings.Contains(err.Error(), "has not answered") || b.Answering() {
		t.Errorf("the office ends with %v, and sends heartbeats: %v", err, b.Answering())
	}
}

func TestADeadOfficesTransactionKeepsNoOtherOut(t *testing.T) {
	t.Parallel()
	m, database := markettest.New(t, names...), markettest.Databases["PostgreSQL"](t)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	opened := false
	err := open(t, database, m).WhileWriting(ctx, func() {
		next, err := books.Open(ctx, database, m.Roster.Ledger)
		must(t, err)
		next.Close()
		opened = true
	})
	if !opened || err == nil {
		t.Errorf("the next office opened: %v; the dead one's transaction ended with %v", opened, err)
	}
}

// The session's connection stays alive here, as it does behind a pooler.
func TestAnOfficeThatDiedInACopyKeepsNoOtherOut(t *testing.T) {
	t.Parallel()
	m, database := markettest.New(t, names...), markettest.Databases["PostgreSQL"](t)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	var opening error
	err := open(t, database, m).WhileCopying(ctx, func() {
		var next *books.Books
		if next, opening = books.Open(ctx, database, m.Roster.Ledger); opening == nil {
			next.Close()
		}
	})
	if opening != nil || err == nil {
		t.Errorf("the next office's opening ended with %v, and the dead one's transaction with %v", opening, err)
	}
}

func TestTablesWithRowSecurityTakeABacklog(t *testing.T) {
	t.Parallel()
	m, database := markettest.New(t, names...), markettest.Databases["PostgreSQL"](t)
	must(t, open(t, database, m).Exec(`CREATE ROLE plain; GRANT ALL ON ALL TABLES IN SCHEMA public TO plain;
		ALTER TABLE trades ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON trades TO plain USING (true) WITH CHECK (true)`))
	b := open(t, database+"&role=plain", m)
	trades := junk(m, 100).trades
	must(t, b.Commit(t.Context(), trades, make([]deal.Verdict, len(trades))))
}

func TestAMembersYearByTheMinuteIsNotHeldWhole(t *testing.T) {
	m, year := markettest.New(t, names...), days(time.January, 1, 12, 0)
	terms := markettest.Terms("ann", "bob", 1_000_000)
	terms.Start, terms.End, year.Interval, year.Member = year.From, year.To, time.Minute, "ann"
	b := open(t, markettest.Databases["SQLite"](t), m, markettest.Number(1, m.Deal(terms))...)
	allocations := testing.AllocsPerRun(1, func() {
		if _, err := b.Statement(t.Context(), year, 1, func(*office.Line) error { return context.Canceled }); err != context.Canceled {
			t.Errorf("no line came: %v", err)
		}
	})
	if allocations > 50_000 {
		t.Errorf("%v allocations came before the first of 525,600 lines", allocations)
	}
}
