package books_test

import (
	"context"
	"errors"
	"iter"
	"os"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/office"
)

const dropVersion3 = `DROP VIEW party_deals; DROP VIEW party_trades; DROP VIEW stretches;
	DROP TABLE changes; DROP TABLE parties; DROP TABLE returns; DROP TABLE totalled; DROP TABLE days; DROP TABLE totals; DROP TABLE doubts;`

// version1 returns a database that has some trades in the tables of version 1, and then takes a statement.
func version1(t *testing.T, database string, m *markettest.Market, trades []*client.Trade, statement string) string {
	schema, err := os.ReadFile("testdata/schema-1.sql")
	must(t, err)
	const sale = "position, price, amount_wh, start_s, end_s, class_s, seller, buyer"
	var before, after string
	for table, columns := range map[string]string{
		"office": "1 AS version, ledger, position", "trades": "position, id, time_ms, kind, refusal, author, counterparty, deal",
		"deals": sale + ", deal", "one_sided": sale, "voids": "position, deal, sent_to, reason", "endings": "position, deal, kind",
	} {
		before += "CREATE TABLE old_" + table + " AS SELECT " + columns + " FROM " + table + "; DROP TABLE " + table + ";"
		after += "INSERT INTO " + table + " SELECT * FROM old_" + table + "; DROP TABLE old_" + table + ";"
	}
	b := open(t, database, m, trades...)
	must(t, b.Exec(dropVersion3+before+"DROP TABLE sums;\n"+string(schema)+after+statement))
	must(t, b.Close())
	return database
}

// writeOff returns the trades as the ledger gives them once some are lost.
func writeOff(trades []*client.Trade, lost func(position uint64) bool) []*client.Trade {
	trades = slices.Clone(trades)
	for i, t := range trades {
		if lost(t.Position) {
			trades[i] = &client.Trade{Entry: t.Entry, Roster: t.Roster, WrittenOff: true}
		}
	}
	return trades
}

func TestTheTablesOfVersion1AreCheckedAgainstTheLedger(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m, fresh := markettest.New(t, names...), newDatabase(t)
		trades := medley(m, 300)
		open(t, fresh, m, trades...)
		const damage = "UPDATE deals SET amount_wh = 1 WHERE position % 2 = 0; DELETE FROM endings WHERE position % 3 = 0"
		old := version1(t, newDatabase(t), m, writeOff(trades[:200], func(position uint64) bool { return position%5 == 0 }), damage)

		halfway := open(t, old, m, trades[:100]...)
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		if halfway.Await(ended, 50) == nil {
			t.Error("the office would answer beside unchecked rows")
		}
		must(t, halfway.Close())
		open(t, old, m, trades...)
		markettest.SameTables(t, fresh, old)
	})
}

func TestAMigrationSetsAsideWhatTheLedgerHasLostSince(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m, fresh := markettest.New(t, names...), newDatabase(t)
		a, b := markettest.Terms("ann", "bob", 1), markettest.Terms("bob", "cho", 20)
		trades := markettest.Number(1, m.Deal(a), m.Deal(b), m.Deal(a), m.Cancel(a), m.Void(b, "bob"), m.Void(b, "cho"), m.OneSided(a), m.Trade("ann", "bob", []byte("hello")))
		lost := writeOff(trades, func(uint64) bool { return true })
		open(t, fresh, m, lost...)
		old := version1(t, newDatabase(t), m, trades, "UPDATE deals SET amount_wh = 5")
		migrated := open(t, old, m, lost...)
		markettest.SameTables(t, fresh, old)
		for table, want := range map[string]int{"trades": 8, "deals": 2, "one_sided": 1, "voids": 2, "endings": 2} {
			if got, err := migrated.Count("unproven_" + table); got != want {
				t.Errorf("%d of %d rows of %s were set aside: %v", got, want, table, err)
			}
		}
		if migrated.Exec("INSERT INTO trades SELECT 9, id, time_ms, kind, refusal, author, counterparty, deal FROM trades WHERE position = 1") == nil {
			t.Error("an office of version 1 can still add a trade")
		}
	})
}

func (s source) SettleRange(ctx context.Context, r client.Range) iter.Seq2[*client.Trade, error] {
	return source{s.roster, s.trades[:r.To]}.Settle(ctx, r.From, false)
}

func TestTradesThatReturnLeaveTheTablesOfALedgerThatLostNone(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m, fresh, short := markettest.New(t, names...), newDatabase(t), newDatabase(t)
		trades := medley(m, 240)
		open(t, fresh, m, trades...)
		b := open(t, short, m, writeOff(trades, func(position uint64) bool { return position%5 < 2 })...)
		must(t, b.RetryLost(t.Context(), source{m.Roster, writeOff(trades, func(position uint64) bool { return position%5 == 0 })}))
		must(t, b.RetryLost(t.Context(), source{m.Roster, trades}))
		markettest.SameTables(t, fresh, short)
	})
}

func TestAStatementBesideAReturnFails(t *testing.T) {
	m := markettest.New(t, names...)
	trades := markettest.Number(1, m.Deal(markettest.Terms("ann", "bob", 1)), m.Deal(markettest.Terms("ann", "bob", 20)))
	b := open(t, markettest.Databases["SQLite"](t), m, writeOff(trades, func(position uint64) bool { return position == 2 })...)
	summary, err := b.Statement(t.Context(), days(time.June, 1, 1, 0), 2, func(*office.Line) error {
		return b.RetryLost(t.Context(), source{m.Roster, trades})
	})
	if !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("lines that lack a deal end with %+v and %v", summary, err)
	}
}

func TestAMigrationThatIsHeldUpGivesAnswersThatItDoesNotConfirm(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m, fresh := markettest.New(t, names...), newDatabase(t)
		trades := medley(m, 300)
		want := answers(t, open(t, fresh, m, trades...), 300)
		old := version1(t, newDatabase(t), m, trades[:200], "")
		held := open(t, old, m, trades[:100]...)
		var got []string
		err := held.Provisionally(t.Context(), source{m.Roster, trades}, 300, func(ctx context.Context) error {
			got = answersIn(ctx, held, 300)
			return nil
		})
		if !slices.Equal(got, want) || !errors.Is(err, client.ErrUnconfirmed) {
			t.Errorf("the answers end with %v, and are right: %v", err, slices.Equal(got, want))
		}
		must(t, held.Follow(t.Context(), source{m.Roster, trades[:250]}))
		must(t, held.Follow(t.Context(), source{m.Roster, trades}))
		if !held.AwaitMigration(t.Context()) {
			t.Error("the migration has not ended")
		}
		markettest.SameTables(t, fresh, old)
	})
}
