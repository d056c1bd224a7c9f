package books_test

import (
	"maps"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/ops/books"
	"tidewater.example/sealed/internal/ops/books/markettest"
	"tidewater.example/sealed/office"
)

func TestAClosedPeriodRepeatsAndItsCorrectionsAddUpAsTradesReturn(t *testing.T) {
	closeAsTradesReturn(t, days(time.October, 30, 0, 3))
}

// closeAsTradesReturn closes a period while trades come back, both on a ledger that grows and on one that stands still.
func closeAsTradesReturn(t *testing.T, period office.Period) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		type closed struct {
			office.Period
			lines   []office.Line
			refused uint64
		}
		m := markettest.New(t, names...)
		all, b := medley(m, 150), open(t, newDatabase(t), m)
		var closings []closed
		check := func(c closed, trades []*client.Trade) {
			lines, summary := statement(t, b, c.Period)
			billed, today := cellsOf(lines), newModel(t, m, trades).cells(c.Period)
			if !billed.equal(cellsOf(c.lines)) || summary.Lost != c.AccountedFor || summary.Refused != c.refused {
				t.Errorf("%+v is not repeated at position %d: %+v", c.Period, len(trades), summary)
			}
			_, err := b.Corrections(t.Context(), c.Period, b.Position(), func(k *office.Correction) error {
				billed.sell(k.Seller, k.Buyer, c.From, false, big.NewInt(k.Wh), k.Due.Billionths.Big())
				return nil
			})
			must(t, err)
			for _, each := range []cells{billed, today} {
				maps.DeleteFunc(each, func(key string, _ *big.Int) bool {
					return !strings.HasPrefix(key, c.Member) || strings.Contains(key, "true")
				})
			}
			if !billed.equal(today) {
				t.Errorf("%+v and its corrections do not add up at position %d", c.Period, len(trades))
			}
		}
		for step, length := range []int{90, 90, 90, 120, 150, 150} {
			trades := writeOff(all[:length], func(position uint64) bool { return int(position%8) < 5-step })
			must(t, b.Follow(t.Context(), source{m.Roster, trades}))
			must(t, b.RetryLost(t.Context(), source{m.Roster, trades}))
			for _, member := range []string{"", "bob"} {
				p := period
				p.Member = member
				lines, summary := statement(t, b, p)
				p.AsOf, p.AccountedFor = summary.AsOf, summary.Lost
				closings = append(closings, closed{p, lines, summary.Refused})
			}
			for _, c := range closings {
				check(c, trades)
			}
		}
	})
}

func TestCorrectionsTellOfTheEndingOfADealThatIsWrittenOff(t *testing.T) {
	knownbug.Fails(t, 688, `the cancellation changes nothing`, func(t *testing.T) {
		m := markettest.New(t, names...)
		terms := markettest.Terms("ann", "bob", 1)
		trades := writeOff(markettest.Number(1, m.Deal(terms), m.Cancel(terms)), func(position uint64) bool { return position == 1 })
		b := open(t, markettest.Databases["SQLite"](t), m, trades...)
		p := office.Period{From: terms.Start, To: terms.End, AsOf: 1, AccountedFor: 1}
		through := func(position uint64) office.Summary {
			summary, err := b.Corrections(t.Context(), p, position, func(*office.Correction) error { return nil })
			must(t, err)
			return *summary
		}
		if through(1) == through(2) {
			t.Error("the cancellation changes nothing in the answer")
		}
	})
}

func TestAnInboxNamesWhatHasReturnedBehindItsCursor(t *testing.T) {
	m := markettest.New(t, names...)
	sale := func(buyer string) *client.Trade { return m.OneSided(markettest.Terms("ann", buyer, 1)) }
	trades := markettest.Number(1, sale("bob"), sale("cho"), sale("bob"), sale("bob"))
	b := open(t, markettest.Databases["SQLite"](t), m, writeOff(trades[:3], func(position uint64) bool { return position < 3 })...)
	must(t, b.RetryLost(t.Context(), source{m.Roster, trades}))
	must(t, b.Follow(t.Context(), source{m.Roster, trades}))
	for cursor, want := range map[uint64][]uint64{0: nil, 3: {1}, 4: nil} {
		if gap, err := b.Gap(t.Context(), "bob", cursor, books.Past{}); err != nil || !slices.Equal(gap.Returned, want) {
			t.Errorf("behind position %d are %v: %v", cursor, gap.Returned, err)
		}
	}
	refilled, past := open(t, markettest.Databases["SQLite"](t), m, trades...), books.Past{End: 4, WrittenOff: []client.Span{{First: 1, Last: 2}}}
	for cursor, want := range map[uint64][]uint64{0: nil, 3: {1}, 4: nil} {
		if gap, err := refilled.Gap(t.Context(), "bob", cursor, past); err != nil || !slices.Equal(gap.Returned, want) {
			t.Errorf("in new books, behind position %d are %v: %v", cursor, gap.Returned, err)
		}
	}
}
