package main

import (
	"context"
	"errors"
	"iter"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/ops/salvage"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/office"
)

// endedLedger is a books.Source that has some trades, and no more.
type endedLedger struct {
	trades []*client.Trade
	roster *client.Roster
}

func (l endedLedger) Settle(context.Context, uint64, bool) iter.Seq2[*client.Trade, error] {
	return func(yield func(*client.Trade, error) bool) {
		for i := 0; i < len(l.trades) && yield(l.trades[i], nil); i++ {
		}
	}
}

func (l endedLedger) RosterFor(context.Context, *client.Trade) (*client.Roster, error) {
	return l.roster, nil
}

func TestSalvagedBooksThatLackATradeGiveNoStatementUntilItIsAccountedFor(t *testing.T) {
	m := markettest.New(t, "ann", "bob")
	sold := m.Deal(markettest.Terms("ann", "bob", 500))
	lost := &client.Trade{Entry: client.Entry{Time: sold.Time}, Roster: sold.Roster, WrittenOff: true}
	path := filepath.Join(t.TempDir(), "old.db")
	made, err := books.Open(t.Context(), path, m.Roster.Ledger)
	check(t, err)
	check(t, made.Follow(t.Context(), endedLedger{markettest.Number(1, sold, lost), m.Roster}))
	check(t, made.Close())
	b, err := salvage.OpenBooks(t.Context(), path, m.Roster.Ledger)
	check(t, err)
	defer b.Close()

	zone := time.FixedZone("east", 3600)
	p := office.Days(markettest.Now.AddDate(0, 0, -1), 0, 3, zone)
	var lines []office.Line
	keep := func(l *office.Line) error {
		lines = append(lines, *l)
		return nil
	}
	if _, err := (closedBooks{b}).Statement(t.Context(), p, keep); !errors.Is(err, client.ErrWrittenOff) {
		t.Errorf("a statement that may be short gives %v", err)
	}
	lines, p.Without, p.Member = nil, "2", "ann"
	_, err = closedBooks{b}.Statement(t.Context(), p, keep)
	check(t, err)
	lines, p.Member = nil, ""
	_, err = closedBooks{b}.Statement(t.Context(), p, keep)
	check(t, err)
	if len(lines) != 2 || lines[0].SoldWh.String() != "500" || lines[0].Start.Location() != zone {
		t.Errorf("the statement is %+v", lines)
	}
}

func TestSalvagedBooksNameNoNewClosingWithStaleShares(t *testing.T) {
	m, terms := markettest.New(t, "ann", "bob"), markettest.Terms("ann", "bob", 500)
	run := officeapi.Run{Seller: "ann", Read: officeapi.Delivery{Start: terms.Start.Unix(), End: terms.End.Unix()}, Step: 1}
	trades := markettest.Number(1, m.Trade(deal.Office, deal.Office, officeapi.Coverage{Runs: []officeapi.Run{run}}.Encode()), m.Deal(terms))
	path := filepath.Join(t.TempDir(), "old.db")
	made, err := books.Open(t.Context(), path, m.Roster.Ledger)
	check(t, err)
	check(t, errors.Join(made.Follow(t.Context(), endedLedger{trades, m.Roster}), made.Close()))
	b, err := salvage.OpenBooks(t.Context(), path, m.Roster.Ledger)
	check(t, err)
	defer b.Close()
	closeMonth := (&statementCommand{Day: terms.Start.Format(time.DateOnly)}).unlessStale(func(ctx context.Context, b biller, p office.Period) (*office.Summary, error) {
		return b.Statement(ctx, p, func(*office.Line) error { return nil })
	})
	_, err = closeMonth(t.Context(), closedBooks{b}, office.Days(terms.Start, 0, 1, time.UTC))
	if !errors.Is(err, client.ErrMalformed) || !strings.Contains(err.Error(), "readings of ann") || !strings.Contains(err.Error(), "--as-of 2 --without none") {
		t.Errorf("the closing ends with %v", err)
	}
}
