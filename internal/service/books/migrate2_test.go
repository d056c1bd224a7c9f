package books_test

import (
	"context"
	"errors"
	"iter"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/office"
)

// toVersion2 closes some books as an office of version 2 would have left them. internal/lab/stored opens a real one's.
func toVersion2(t *testing.T, b *books.Books, statement string) {
	must(t, b.MakeVersion2())
	must(t, b.Exec(dropVersion3+"ALTER TABLE office RENAME grand_total TO total;"+statement))
	must(t, b.Close())
}

func TestTheTablesOfVersion2AreMigratedWithNoLedger(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m, fresh, old := markettest.New(t, names...), newDatabase(t), newDatabase(t)
		trades := medley(m, 300)
		open(t, fresh, m, trades...)
		b := open(t, old, m, writeOff(trades, func(position uint64) bool { return position%20 == 0 })...)
		must(t, b.RetryLost(t.Context(), source{m.Roster, trades}))
		want, err := b.Gap(t.Context(), "bob", 300, books.Past{})
		must(t, err)
		toVersion2(t, b, "")

		migrated := open(t, old, m)
		if !slices.Equal(answers(t, migrated, 300), answers(t, open(t, fresh, m), 300)) {
			t.Error("the answers differ until the ledger has been read")
		}
		must(t, migrated.Reread(t.Context(), source{m.Roster, trades}, m.Roster, nil)) // which ends the doubts
		markettest.SameTables(t, fresh, old)
		if got, err := migrated.Gap(t.Context(), "bob", 300, books.Past{}); err != nil || len(want.Returned) == 0 || !slices.Equal(got.Returned, want.Returned) {
			t.Errorf("the trades that had returned were %v, and are %v: %v", want, got, err)
		}
		if migrated.Exec("UPDATE office SET total = total") == nil {
			t.Error("an office of version 2 can still commit")
		}
	})
}

func TestAMigrationVouchesForNoDamageToVersion2(t *testing.T) {
	t.Parallel()
	for _, damage := range []string{"DELETE FROM endings WHERE kind = 'cancel'", "DELETE FROM voids WHERE position % 2 = 0", "UPDATE voids SET sent_to = 'ann'"} {
		m, path := markettest.New(t, names...), markettest.Databases["SQLite"](t)
		toVersion2(t, open(t, path, m, medley(m, 90)...), damage)
		if _, err := books.Open(t.Context(), path, m.Roster.Ledger); !errors.Is(err, client.ErrBadConfig) {
			t.Errorf("after %s, opening gives %v", damage, err)
		}
	}
}

func TestAnAdjustmentThatAnEarlierBuildPassedOverIsReadAgain(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m, fresh, old := markettest.New(t, names...), newDatabase(t), newDatabase(t)
		terms, june := markettest.Terms("ann", "bob", 1000), days(time.June, 1, 1, 0)
		trades := markettest.Number(1, m.Deal(terms), m.Adjust(terms, "ann", 1, 600), m.Adjust(terms, "bob", 1, 600))
		asItSawThem := markettest.Number(1, trades[0], m.Trade(deal.Office, "ann", []byte("?")), m.Trade(deal.Office, "bob", []byte("?")))
		open(t, fresh, m, trades...)
		toVersion2(t, open(t, old, m, asItSawThem...), "")

		migrated := open(t, old, m)
		if migrated.Reread(t.Context(), archivesDown{}, m.Roster, nil) == nil {
			t.Error("the trades were read with the archives down")
		}
		if summary, err := migrated.Statement(t.Context(), june, 3, nil); !errors.Is(err, client.ErrUnconfirmed) {
			t.Errorf("before they are read again, a statement ends with %+v and %v", summary, err)
		}
		if page, err := migrated.Inbox(t.Context(), "bob", office.Query{}, 3); len(page) != 2 || err != nil {
			t.Errorf("before they are read again, the inbox has %v: %v", page, err)
		}
		must(t, migrated.Reread(t.Context(), source{m.Roster, trades}, m.Roster, nil))
		markettest.SameTables(t, fresh, old)
	})
}

// archivesDown is a ledger that gives no old trade.
type archivesDown struct{ source }

func (archivesDown) SettleRange(context.Context, client.Range) iter.Seq2[*client.Trade, error] {
	return func(yield func(*client.Trade, error) bool) { yield(nil, client.ErrUnavailable) }
}

func TestAWatchGetsTheTradesThatVersion3HadTakenOutOfItsInbox(t *testing.T) {
	t.Parallel()
	m, file := markettest.New(t, names...), markettest.Databases["SQLite"](t)
	trades := markettest.Number(1, m.Trade(deal.Office, "bob", []byte("a notice")), m.Trade("ann", "cho", []byte("one")), m.Trade("ann", "cho", []byte("two")))
	b := open(t, file, m, writeOff(trades[:2], func(position uint64) bool { return position == 1 })...)
	must(t, b.RetryLost(t.Context(), source{m.Roster, trades}))
	must(t, b.Follow(t.Context(), source{m.Roster, trades}))
	must(t, errors.Join(b.Relabel3(), b.Close()))
	if entries, err := open(t, file, m).Recalled(t.Context(), "bob", 3); err != nil || len(entries) != 1 || entries[0].Position != 1 {
		t.Errorf("a watch that resumes gets %v: %v", entries, err)
	}
}

func TestTheVoidsOfMembersWhoNeverLeftNeedNoArchiveAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	m, file, terms := markettest.New(t, names...), markettest.Databases["SQLite"](t), markettest.Terms("ann", "bob", 1)
	b := open(t, file, m, markettest.Number(1, m.Deal(terms), m.Void(terms, "ann"), m.Void(terms, "bob"))...)
	must(t, errors.Join(b.Relabel3(), b.Close()))
	m.Remove("bob") // the last void went to this party, so only the other matters
	must(t, open(t, file, m).Reread(t.Context(), archivesDown{}, m.Roster, nil))
}
