package books_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/office"
)

const stretch = 1 << 20

// letters are two trades from each member, one to itself and one to the next.
func letters(m *markettest.Market) (trades []*client.Trade) {
	for i := range 2 * len(names) {
		trades = append(trades, m.Trade(names[i/2], names[(i/2+i%2)%len(names)], []byte("hello")))
	}
	return markettest.Number(1, trades...)
}

// inboxesAreTrue reports whether every member has an inbox, and fails the test if one is wrong.
func inboxesAreTrue(t *testing.T, b *books.Books, m *markettest.Market, trades []*client.Trade) (all bool) {
	t.Helper()
	all = true
	for _, name := range append([]string{"0", "b", "zed"}, names...) {
		var got, want []uint64
		for i, v := range newModel(t, m, trades).verdicts {
			if v.Author == name || v.To == name {
				want = append(want, uint64(i+1))
			}
		}
		page, err := b.Inbox(t.Context(), name, office.Query{}, b.Position())
		for _, e := range page {
			got = append(got, e.Position)
		}
		b.ForgetFault()
		if errors.Is(err, books.ErrUnsound) {
			all = false
		} else if err != nil || !slices.Equal(got, want) {
			t.Fatalf("the inbox of %s has %v and not %v: %v", name, got, want, err)
		}
	}
	return all
}

func TestAMembersListIsWholeInMemoryAndInTheTableAsTradesReturn(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m, database := markettest.New(t, names...), newDatabase(t)
		trades := letters(m)
		b := open(t, database, m, writeOff(trades, func(position uint64) bool { return position != 2 })...)
		must(t, b.SkipTo(2*stretch-1))
		for step := range uint64(len(trades) + 1) {
			known := writeOff(trades, func(position uint64) bool { return position > max(step, 2) || position == 1 && step == 0 })
			must(t, b.RetryLost(t.Context(), source{m.Roster, known}))
			switch step {
			case 2:
				must(t, b.StoreStretches(t.Context()))
			case 5:
				must(t, b.Exec("CREATE TABLE old AS SELECT * FROM parties"))
				b = open(t, database, m)
			}
			if !inboxesAreTrue(t, b, m, known) {
				t.Fatalf("at step %d, sound tables are refused", step)
			}
		}
		must(t, b.Exec("CREATE TABLE good AS SELECT * FROM parties"))
		for _, damage := range []string{
			"DELETE FROM parties", "DELETE FROM parties WHERE member = 'bob'", "DELETE FROM parties WHERE member = 'cho'", "DELETE FROM parties WHERE stretch = 1",
			"UPDATE parties SET offsets = '[]' WHERE member = 'bob'", "UPDATE parties SET next = '' WHERE member = 'ann'",
			"UPDATE parties SET member = 'boa' WHERE member = 'bob'", "DELETE FROM parties; INSERT INTO parties SELECT * FROM old",
		} {
			must(t, b.Exec(damage))
			if inboxesAreTrue(t, b, m, trades) {
				t.Errorf("no inbox noticed %s", damage)
			}
			must(t, b.Exec("DELETE FROM parties; INSERT INTO parties SELECT * FROM good"))
		}
	})
}

// keepUp does a running office's work in the background, until the test ends.
func keepUp(t testing.TB, b *books.Books) {
	var keeping sync.WaitGroup
	keeping.Go(func() { b.KeepUp(t.Context()) })
	keeping.Go(func() { b.Checkpoint(t.Context()) })
	t.Cleanup(keeping.Wait)
}

func awaitTotals(t testing.TB, b *books.Books) {
	for done := 0; done == 0; time.Sleep(10 * time.Millisecond) {
		var err error
		done, err = b.Count(fmt.Sprint("totalled WHERE position = ", b.Position()/books.RollEvery*books.RollEvery))
		must(t, err)
	}
}

func TestARunningOfficeStoresItsListsAndTotalsByItself(t *testing.T) {
	t.Parallel()
	m := markettest.New(t, names...)
	trades := letters(m)
	b := open(t, markettest.Databases["SQLite"](t), m, trades...)
	must(t, b.Exec("INSERT INTO parties VALUES (0, 'ann', '', '[7]', 0)")) // as a try that was cut short leaves
	must(t, b.SkipTo(stretch))
	ended, end := context.WithCancel(t.Context())
	end()
	if err := b.KeepUp(ended); !errors.Is(err, context.Canceled) {
		t.Errorf("an office that stops with work left ends with %v", err)
	}
	keepUp(t, b)
	must(t, b.SkipTo(stretch+books.RollEvery))
	awaitTotals(t, b)
	if rows, err := b.Count("parties"); rows != len(names)+1 || err != nil || !inboxesAreTrue(t, b, m, trades) {
		t.Errorf("parties has %d rows, or is refused: %v", rows, err)
	}
}

func TestBooksThatLackARecentTradeAreRefused(t *testing.T) {
	t.Parallel()
	m, path := markettest.New(t, names...), markettest.Databases["SQLite"](t)
	must(t, open(t, path, m, medley(m, 30)...).Exec("DELETE FROM trades WHERE position = 7"))
	if _, err := books.Open(t.Context(), path, m.Roster.Ledger); !errors.Is(err, client.ErrBadConfig) {
		t.Errorf("opening gives %v", err)
	}
}

func TestTheViewOfAPartysDealsAgreesWithTheRules(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m := markettest.New(t, names...)
		trades := adjustedMedley(t, m, 300)
		o := newModel(t, m, trades)
		b := open(t, newDatabase(t), m)
		must(t, b.SkipTo(1<<20-150))
		must(t, b.Follow(t.Context(), source{m.Roster, markettest.Number(b.Position()+1, trades...)}))
		must(t, b.StoreStretches(t.Context()))
		var want []string
		for _, id := range slices.SortedFunc(maps.Keys(o.deals), func(a, b deal.ID) int { return cmp.Compare(o.accepted[a], o.accepted[b]) }) {
			switch d, position := o.deals[id], trades[o.accepted[id]-1].Position; "bob" {
			case d.Seller:
				want = append(want, fmt.Sprint(position, " sold ", d.Buyer, " ", d.AmountWh))
			case d.Buyer:
				want = append(want, fmt.Sprint(position, " bought ", d.Seller, " ", d.AmountWh))
			}
		}
		got, err := b.Select("SELECT position, side, counterparty, amount_wh FROM party_deals WHERE member = 'bob' AND ended_by IS NULL ORDER BY position", 4)
		if err != nil || len(want) == 0 || !slices.Equal(got, want) {
			t.Errorf("the view has %v, and not %v: %v", got, want, err)
		}
	})
}

func TestAMembersAnswersReadNoOtherMembersChangesButThoseThatTookEffectAlone(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m := markettest.New(t, names...)
		adjusted, voided, others := markettest.Terms("ann", "bob", 1000), markettest.Terms("ann", "bob", 20), markettest.Terms("cho", "007", 5)
		trades := []*client.Trade{
			m.Deal(adjusted), m.Deal(voided), m.Deal(others),
			m.Adjust(others, "cho", 1, 1), m.Adjust(others, "007", 1, 1), m.Adjust(adjusted, "ann", 1, 600), m.Adjust(adjusted, "bob", 1, 600),
		}
		m.Remove("ann")
		b := open(t, newDatabase(t), m, markettest.Number(1, append(trades, m.Void(voided, "bob"))...)...)
		must(t, b.Exec("UPDATE changes SET amount_wh = 3 WHERE position = 4"))
		p := days(time.June, 1, 1, 0)
		p.Member = "ann"
		if lines, _ := statement(t, b, p); lines[0].SoldWh != office.SumOf(600) {
			t.Errorf("the statement has %v", lines)
		}
		p.AsOf = 3
		if changes := corrections(t, b, p); len(changes) != 2 || changes[0].Wh != -400 || changes[1].Wh != -20 {
			t.Errorf("the corrections are %+v", changes)
		}
		must(t, b.Exec("CREATE TABLE good AS SELECT * FROM changes"))
		for _, position := range []int{6, 7, 8} {
			must(t, b.Exec(fmt.Sprint("DELETE FROM changes WHERE position IN (4, ", position, ")")))
			if _, err := b.Corrections(t.Context(), p, b.Position(), func(*office.Correction) error { return nil }); !errors.Is(err, books.ErrUnsound) {
				t.Errorf("without the row of trade %d, the corrections end with %v", position, err)
			}
			b.ForgetFault()
			must(t, b.Exec("DELETE FROM changes; INSERT INTO changes SELECT * FROM good"))
		}
	})
}
