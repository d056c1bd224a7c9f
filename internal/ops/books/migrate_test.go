package books_test

import (
	"context"
	"iter"
	"os"
	"slices"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/ops/books/markettest"
)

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
	must(t, b.Exec(before+"DROP TABLE sums;\n"+string(schema)+after+statement))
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

func TestAMigrationKeepsTradesThatTheLedgerHasLostSince(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m, fresh := markettest.New(t, names...), newDatabase(t)
		a, b := markettest.Terms("ann", "bob", 1), markettest.Terms("bob", "cho", 20)
		trades := markettest.Number(1, m.Deal(a), m.Deal(b), m.Deal(a), m.Cancel(a), m.Void(b, "bob"), m.Void(b, "cho"), m.OneSided(a), m.Trade("ann", "bob", []byte("hello")))
		open(t, fresh, m, trades...)
		old := version1(t, newDatabase(t), m, trades, "")
		open(t, old, m, writeOff(trades, func(uint64) bool { return true })...)
		markettest.SameTables(t, fresh, old)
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
