package books_test

import (
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/internal/service/books/watchers"
)

func TestNewsTakesTheSameFewRowsAndQueriesForAnyNumberOfDealsAndDeliveries(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m := markettest.New(t, names...)
		b := open(t, newDatabase(t), m)
		var trades []*client.Trade
		for _, count := range []int{10, 100} {
			after := b.Position()
			for range count {
				terms := markettest.Terms("ann", "bob", 1)
				terms.Start = terms.Start.AddDate(0, 0, len(trades))
				terms.End = terms.Start.Add(15 * time.Minute)
				trades = append(trades, m.Deal(terms))
			}
			must(t, b.Follow(t.Context(), source{m.Roster, markettest.Number(1, trades...)}))
			var news []*watchers.Entry
			cost := b.CostOf(func() {
				var err error
				news, err = b.News(t.Context(), after, b.Position())
				must(t, err)
			})
			if !sameEntries(news, newModel(t, m, trades).entries(trades, after)) || cost.Queries > 4 || cost.Rows > 2 {
				t.Errorf("the news of %d deals has %d entries, and costs %+v", count, len(news), cost)
			}
		}
	})
}

func TestNewsCallsADealARepeatIfItsFirstAcceptanceHasReturnedSinceTheCommit(t *testing.T) {
	t.Parallel()
	m, terms := markettest.New(t, names...), markettest.Terms("ann", "bob", 1)
	trades := markettest.Number(1, m.Deal(terms), m.Deal(terms))
	b := open(t, markettest.Databases["SQLite"](t), m, writeOff(trades, func(position uint64) bool { return position == 1 })...)
	must(t, b.RetryLost(t.Context(), source{m.Roster, trades}))
	news, err := b.News(t.Context(), 0, 2)
	if err != nil || !sameEntries(news, newModel(t, m, trades).entries(trades, 0)) {
		t.Errorf("the news has %d entries, which are not the model's: %v", len(news), err)
	}
}

func TestACommitAndItsNewsTakeNoQueryForEachRepeatAndReadNoEarlierVoid(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m := markettest.New(t, names...)
		b := open(t, newDatabase(t), m)
		costOf := func(trades ...*client.Trade) books.Cost {
			after := b.Position()
			verdicts, err := new(deal.BatchJudge).Judge(markettest.Number(after+1, trades...), m.Roster)
			must(t, err)
			return b.CostOf(func() {
				must(t, b.Commit(t.Context(), trades, verdicts))
				must(t, second(b.News(t.Context(), after, b.Position())))
			})
		}
		repeats := func(count int) (trades []*client.Trade) {
			for range count {
				trades = append(trades, m.Deal(markettest.Terms("ann", "bob", 1)), m.Cancel(markettest.Terms("ann", "bob", 1)))
			}
			return trades
		}
		costOf(repeats(1)...)
		if few, many := costOf(repeats(3)...), costOf(repeats(30)...); many.Queries != few.Queries {
			t.Errorf("ten times the repeats cost %+v in place of %+v", many, few)
		}
		voids := func(from, to uint64) (trades []*client.Trade) {
			for wh := from; wh < to; wh++ {
				trades = append(trades, m.Void(markettest.Terms("ann", "bob", wh), "ann"), m.Void(markettest.Terms("ann", "bob", wh), "bob"))
			}
			return trades
		}
		costOf(voids(2, 3)...)
		early := costOf(voids(3, 4)...)
		costOf(voids(4, 50)...)
		if late := costOf(voids(50, 51)...); late != early {
			t.Errorf("a late void costs %+v in place of %+v", late, early)
		}
	})
}
