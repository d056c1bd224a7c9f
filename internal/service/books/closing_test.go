package books_test

import (
	"maps"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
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
			lines         []office.Line
			refused, lost uint64
		}
		m := markettest.New(t, names...)
		all, b := adjustedMedley(t, m, 150), open(t, newDatabase(t), m)
		var closings []closed
		check := func(c closed, trades []*client.Trade) {
			lines, summary := statement(t, b, c.Period)
			billed, today := cellsOf(lines), newModel(t, m, trades).cells(c.Period)
			if !billed.equal(cellsOf(c.lines)) || summary.Lost != c.lost || summary.Refused != c.refused {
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
				p.AsOf, p.Without = summary.AsOf, summary.Without
				closings = append(closings, closed{p, lines, summary.Refused, summary.Lost})
			}
			must(t, b.RollUp(t.Context(), uint64(length-step%2*25)))
			for _, c := range closings {
				check(c, trades)
			}
		}
	})
}

func TestCorrectionsCountTheEndingOfADealThatIsWrittenOff(t *testing.T) {
	m := markettest.New(t, names...)
	terms := markettest.Terms("ann", "bob", 1)
	trades := writeOff(markettest.Number(1, m.Deal(terms), m.Cancel(terms)), func(position uint64) bool { return position == 1 })
	b := open(t, markettest.Databases["SQLite"](t), m, trades...)
	for _, c := range []struct {
		member           string
		from             time.Time
		unmatched, first uint64
	}{{"", terms.Start, 1, 2}, {"ann", terms.Start, 1, 2}, {"cho", terms.Start, 0, 0}, {"", terms.Start.AddDate(0, 1, 0), 1, 2}} {
		p := office.Period{From: c.from, To: c.from.Add(time.Hour), AsOf: 1, Without: "1", Member: c.member}
		summary, err := b.Corrections(t.Context(), p, b.Position(), nil)
		if err != nil || summary.Unmatched != c.unmatched || summary.FirstUnmatched != c.first {
			t.Errorf("for %+v, they end with %+v and %v", c, summary, err)
		}
	}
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

func TestAMembersStatementCountsNoRefusedTradeOfOthers(t *testing.T) {
	m := markettest.New(t, names...)
	refused := func(author, to string) *client.Trade {
		return m.Trade(author, to, m.Deal(markettest.Terms("ann", "007", 1)).Body)
	}
	trades := markettest.Number(1, refused("bob", "ann"), refused("bob", "cho"), refused("ann", "bob"))
	b, p := open(t, markettest.Databases["SQLite"](t), m, trades...), days(time.June, 1, 1, 0)
	for member, want := range map[string][3]uint64{"": {1, 2, 3}, "ann": {1, 1, 2}, "cho": {0, 1, 1}, "007": {}} {
		for i := range want {
			p.Member, p.AsOf = member, uint64(i+1)
			if _, summary := statement(t, b, p); summary.Refused != want[i] {
				t.Errorf("as of %d, %q is told of %d refused trades, not %d", p.AsOf, member, summary.Refused, want[i])
			}
		}
	}
}
