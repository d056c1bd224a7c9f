package books_test

// One member's answer should cost the office nothing for others' trades. These tests count allocations, of which each row that is read takes one at least.

import (
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
)

// requireSameCost fails if an answer for cho, who has no trades, reads so many more rows in the second books than in the first.
func requireSameCost(t *testing.T, rows int, without, with *books.Books, answer func(*books.Books)) {
	before := testing.AllocsPerRun(3, func() { answer(without) })
	after := testing.AllocsPerRun(3, func() { answer(with) })
	if after-before > float64(rows)/2 {
		t.Errorf("others' trades make the answer dearer: it takes %.0f allocations in place of %.0f", after, before)
	}
}

func chosItems(t *testing.T) func(*books.Books) {
	june := days(time.June, 1, 1, 0)
	june.Member = "cho"
	return func(b *books.Books) { items(t, b, june) }
}

func TestAMembersItemsCostNothingForRefusedTrades(t *testing.T) {
	const count = 2000
	m := markettest.New(t, names...)
	var refused []*client.Trade
	for range count {
		trade := &client.Trade{Malformed: true}
		trade.Roster, trade.Time = m.Roster.Ref(), markettest.Now
		refused = append(refused, trade)
	}
	markettest.Number(1, refused...)
	sqlite := markettest.Databases["SQLite"]
	requireSameCost(t, count, open(t, sqlite(t), m, refused[0]), open(t, sqlite(t), m, refused...), chosItems(t))
}

func TestAMembersItemsCostNothingForOthersFarDates(t *testing.T) {
	const sales, daysEach = 5, 200
	m := markettest.New(t, names...)
	rolledUp := func(length time.Duration) *books.Books {
		var trades []*client.Trade
		for i := range sales {
			terms := markettest.Terms("ann", "bob", 1)
			terms.Start = markettest.Now.AddDate(3, 0, i*daysEach)
			terms.End = terms.Start.Add(length)
			trades = append(trades, m.OneSided(terms))
		}
		b := open(t, markettest.Databases["SQLite"](t), m, markettest.Number(1, trades...)...)
		must(t, b.SkipTo(books.RollEvery))
		must(t, b.RollUp(t.Context(), books.RollEvery))
		return b
	}
	requireSameCost(t, sales*daysEach, rolledUp(time.Hour), rolledUp(daysEach*24*time.Hour), chosItems(t))
}

func TestAMembersInboxCostsNothingForOthersRecoveredTrades(t *testing.T) {
	const count = 40
	m := markettest.New(t, names...)
	var trades []*client.Trade
	for i := range uint64(count) {
		trades = append(trades, m.OneSided(markettest.Terms("ann", "bob", 1+i)))
	}
	markettest.Number(1, trades...)
	sqlite := markettest.Databases["SQLite"]
	recovered := open(t, sqlite(t), m, writeOff(trades, func(uint64) bool { return true })...)
	must(t, recovered.RetryLost(t.Context(), only{source{m.Roster, trades}}))
	requireSameCost(t, count, open(t, sqlite(t), m, trades...), recovered, func(b *books.Books) {
		_, err := b.Gap(t.Context(), "cho", count, books.Past{})
		must(t, err)
	})
}
