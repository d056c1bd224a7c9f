package books_test

// These tests count the queries and the rows of each call, for one member with the same trades, beside few and beside many of its neighbours'.

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/internal/service/books/watchers"
	"tidewater.example/sealed/office"
)

// crowding returns so many rounds of all that ann, bob and the office can do beside cho, in cho's own delivery and far from it.
func crowding(m *markettest.Market, from, rounds int) (trades []*client.Trade) {
	for i := from; i < from+rounds; i++ {
		terms := func(kind int) deal.Terms { return markettest.Terms("ann", "bob", uint64(10+10*i+kind)) }
		junk := &client.Trade{Malformed: true}
		junk.Roster, junk.Time = m.Roster.Ref(), markettest.Now
		far := terms(0)
		far.Start = far.Start.AddDate(3, 0, 200*i)
		far.End = far.Start.AddDate(0, 0, 200)
		trades = append(trades, junk, m.OneSided(far), m.Deal(terms(1)), m.Deal(terms(1)), m.Cancel(terms(1)),
			m.Deal(terms(2)), m.Void(terms(2), "ann"), m.Void(terms(2), "bob"),
			m.Deal(terms(3)), m.Adjust(terms(3), "ann", 1, 1), m.Adjust(terms(3), "bob", 1, 1), m.Void(ofLeavers(i), deal.Office))
	}
	return trades
}

func ofLeavers(round int) deal.Terms { return markettest.Terms("gone", "left", uint64(1+round)) }

// crowded returns books in which cho's trades are followed by some rounds of others', which were lost and have returned, and then by as many more.
func crowded(t *testing.T, database string, rounds int) (_ *books.Books, calls map[string]func() error, oneMoreRound func()) {
	m := markettest.New(t, append([]string{"gone", "left"}, names...)...)
	kept, cancelled, voided := markettest.Terms("cho", "ann", 5), markettest.Terms("cho", "ann", 6), markettest.Terms("cho", "ann", 7)
	trades := []*client.Trade{
		m.Deal(kept), m.Deal(cancelled), m.Deal(voided), m.Cancel(cancelled),
		m.Void(voided, "cho"), m.Void(voided, "ann"), m.Adjust(kept, "cho", 1, 1), m.Adjust(kept, "ann", 1, 1),
	}
	for round := range 2*rounds + 16 {
		trades = append(trades, m.Deal(ofLeavers(round)))
	}
	m.Remove("gone")
	m.Remove("left")
	own := uint64(len(trades))
	trades = markettest.Number(1, append(trades, crowding(m, 0, rounds)...)...)
	lost := client.Span{First: own + 1, Last: uint64(len(trades))}
	b := open(t, database, m, writeOff(trades, func(position uint64) bool { return position >= lost.First })...)
	must(t, b.RetryLost(t.Context(), spanSource{source{m.Roster, trades}}))
	add := func(from, count int) {
		trades = markettest.Number(1, append(trades, crowding(m, from, count)...)...)
		must(t, b.Follow(t.Context(), source{m.Roster, trades}))
	}
	add(rounds, rounds)
	must(t, b.RollUp(t.Context(), b.Position()))

	ctx, june, past := t.Context(), days(time.June, 1, 1, 0), books.Past{End: 1 << 30, WrittenOff: []client.Span{lost}}
	june.Member = "cho"
	closed := june
	closed.AsOf = 3
	var deals []deal.ID
	for _, terms := range []deal.Terms{kept, cancelled, voided} {
		deals = append(deals, m.Offer(deal.KindDeal, "cho", terms).Deal)
	}
	calls = map[string]func() error{
		"statement":   func() error { return second(b.Statement(ctx, june, b.Position(), ignore)) },
		"items":       func() error { return second(b.Items(ctx, june, b.Position(), ignore)) },
		"corrections": func() error { return second(b.Corrections(ctx, closed, b.Position(), ignore)) },
		"inbox":       func() error { return second(b.Inbox(ctx, "cho", office.Query{}, b.Position())) },
		"amended":     func() error { return second(b.Amended(ctx, "cho", office.Query{After: 5}, nil, b.Position())) },
		"losses":      func() error { return second(b.Losses(ctx, b.Position())) },
		"gap":         func() error { return second(b.Gap(ctx, "cho", lost.Last, past)) },
		"page":        func() error { return second(b.Page(ctx, watchers.Span{Member: "cho", Through: b.Position()})) },
		"recall":      func() error { return second(b.Recalled(ctx, "cho", lost.Last)) },
		"acceptances": func() error { return second(b.Acceptances(ctx, "cho", deals, b.Position())) },
		"endings":     func() error { return second(b.EndingsAndLosses(ctx, "cho", deals, b.Position())) },
	}
	next := 2 * rounds
	return b, calls, func() {
		add(next, 1)
		next++
	}
}

func second[T any](_ T, err error) error { return err }
func ignore[T any](*T) error             { return nil }

// A spanSource gives exactly the range that it is asked for.
type spanSource struct{ source }

func (s spanSource) SettleRange(ctx context.Context, r client.Range) iter.Seq2[*client.Trade, error] {
	return source{s.roster, s.trades[:r.To]}.Settle(ctx, r.From, false)
}

// What all members' answers share is read once, by whoever asks first. So each call is measured after one more round, and not at a start.
func TestEachCallCostsTheSameBesideTenTimesAsManyTradesOfOthers(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		costs := func(rounds int) map[string]books.Cost {
			b, calls, oneMoreRound := crowded(t, newDatabase(t), rounds)
			found := make(map[string]books.Cost)
			for _, name := range slices.Sorted(maps.Keys(calls)) {
				must(t, calls[name]())
				oneMoreRound()
				found[name] = b.CostOf(func() { must(t, calls[name]()) })
			}
			return found
		}
		few, many := costs(2), costs(20)
		for name, cost := range few {
			t.Logf("%s: %+v, and %+v", name, cost, many[name])
			if many[name] != cost {
				t.Errorf("the call for %s costs %+v in place of %+v", name, many[name], cost)
			}
		}
	})
}

func TestRecoveredTradesArePostedTogetherAndGiveTheTablesOfAnOfficeThatLackedNone(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m := markettest.New(t, names...)
		trades, whole, recovered := adjustedMedley(t, m, 600), newDatabase(t), newDatabase(t)
		open(t, whole, m, trades...)
		b := open(t, recovered, m, writeOff(trades, func(position uint64) bool { return position%100 < 80 })...)
		must(t, b.RetryLost(t.Context(), spanSource{source{m.Roster, trades}}))
		markettest.SameTables(t, whole, recovered)
		if rewrites := b.Rewrites(); rewrites > 48 { // a starved machine may cut a batch short
			t.Errorf("480 trades have spoiled the statements that were under way %d times", rewrites)
		}
	})
}

func TestFarDatesAddFewDaysToTheTotals(t *testing.T) {
	t.Parallel()
	m := markettest.New(t, names...)
	var trades []*client.Trade
	var last deal.Terms
	for i := range 50 {
		last = markettest.Terms("ann", "bob", 1)
		last.Start = markettest.Now.AddDate(3, 0, 200*i)
		last.End = last.Start.AddDate(0, 0, 200)
		trades = append(trades, m.OneSided(last))
	}
	b := open(t, markettest.Databases["SQLite"](t), m, markettest.Number(1, trades...)...)
	must(t, b.SkipTo(books.RollEvery))
	must(t, b.RollUp(t.Context(), books.RollEvery))
	if rows, err := b.Count("days"); rows > 1300 || err != nil {
		t.Errorf("50 sales have made %d rows of days: %v", rows, err)
	}
	if _, summary := statement(t, b, office.Period{From: last.Start, To: last.End, AsOf: 1}); summary.OneSidedSince != 1 {
		t.Errorf("the last sale's period has the summary %+v", summary)
	}
}

// The summaries are shared by views of different moments, which only readers beside a writer can show.
func TestAnswersStayTrueWhileTradesComeAndReturn(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		const settled, steps, perStep = 60, 12, 20
		m := markettest.New(t, names...)
		trades := adjustedMedley(t, m, settled+steps*perStep)
		b := open(t, newDatabase(t), m, trades[:settled]...)
		closed := days(time.October, 31, 0, 1)
		closed.Member, closed.AsOf = "bob", settled
		answer := func() (text string, err error) {
			summary, err := b.Items(t.Context(), closed, b.Position(), func(s *office.Share) error {
				text += fmt.Sprintln(*s)
				return nil
			})
			if err != nil {
				return "", err
			}
			_, paging := b.Page(t.Context(), watchers.Span{Member: "bob", Through: b.Position()})
			_, listing := b.Gap(t.Context(), "bob", b.Position(), books.Past{})
			return fmt.Sprint(text, summary.Refused, summary.Without), errors.Join(paging, listing)
		}
		want, err := answer()
		must(t, err)
		var done atomic.Bool
		var readers sync.WaitGroup
		defer readers.Wait()
		defer done.Store(true)
		for range 3 {
			readers.Go(func() {
				for !done.Load() {
					got, err := answer()
					if !errors.Is(err, client.ErrUnavailable) && (err != nil || got != want) {
						t.Errorf("the closed period has\n%s\nand not\n%s\n%v", got, want, err)
						return
					}
				}
			})
		}
		for length := settled + perStep; length <= len(trades); length += perStep {
			must(t, b.Follow(t.Context(), source{m.Roster, writeOff(trades[:length], func(position uint64) bool { return position%3 == 0 })}))
			if (length-settled)%(3*perStep) == 0 {
				must(t, b.RetryLost(t.Context(), spanSource{source{m.Roster, trades}}))
			}
		}
		page, err := b.Page(t.Context(), watchers.Span{Member: "bob", Through: b.Position()})
		whole := slices.DeleteFunc(newModel(t, m, trades).entries(trades, 0), func(e watchers.Entry) bool { return e.Author != "bob" && e.Counterparty != "bob" })
		if err != nil || !sameEntries(page.Entries, whole) {
			t.Errorf("in the end, bob's page is not the model's: %v", err)
		}
	})
}
