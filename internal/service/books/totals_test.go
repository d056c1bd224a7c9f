package books_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/office"
)

// closingsToTry is small, since each is asked of two offices. Raise it after a change to what is owed, or to the totals.
var closingsToTry = flag.Int("closings", 8, "compare so many pairs of closings with the rules")

func items(t testing.TB, b *books.Books, p office.Period) (shares []office.Share) {
	t.Helper()
	_, err := b.Items(t.Context(), p, b.Position(), func(s *office.Share) error {
		shares = append(shares, *s)
		return nil
	})
	must(t, err)
	return shares
}

func corrections(t testing.TB, b *books.Books, p office.Period) (all []office.Correction) {
	t.Helper()
	_, err := b.Corrections(t.Context(), p, b.Position(), func(c *office.Correction) error {
		all = append(all, *c)
		return nil
	})
	must(t, err)
	return all
}

// ofDeals drops the cells of one-sided trades, and of any other member than one that is named.
func (c cells) ofDeals(member string) cells {
	maps.DeleteFunc(c, func(key string, _ *big.Int) bool {
		return !strings.HasPrefix(key, member) || strings.Contains(key, "true")
	})
	return c
}

func (c cells) same(other cells) bool { return len(c)+len(other) == 0 || c.equal(other) }

func cellsOfShares(shares []office.Share) cells {
	c := make(cells)
	for _, s := range shares {
		due := s.Value.Billionths.Big()
		c.add(big.NewInt(s.Wh), s.Member, s.Start.Unix(), false, string(s.Side))
		c.add(due, s.Member, s.Start.Unix(), false, string(s.Side)+" for")
		if s.Side == office.Bought {
			due.Neg(due)
		}
		c.add(due, s.Member, s.Start.Unix(), false, "due")
	}
	return c
}

// One office has had every trade from the start, and keeps no totals. The other lacked many, took them in late, and has totals of
// closings in between. For any closings, both must give the same answers, and those of the rules.
func TestOfficesOfAnyHistoryGiveTheSameAnswersForTheSameClosings(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		const count = 240
		m, random := markettest.New(t, names...), rand.New(rand.NewPCG(9, 10))
		all := adjustedMedley(t, m, count)
		whole, restored := open(t, newDatabase(t), m, all...), open(t, newDatabase(t), m)
		restored.Zone = berlin
		for step, length := range []int{80, 160, count} {
			trades := writeOff(all[:length], func(position uint64) bool { return int(position%8) < 3-step })
			must(t, restored.Follow(t.Context(), source{m.Roster, trades}))
			must(t, restored.RetryLost(t.Context(), source{m.Roster, trades}))
			must(t, restored.RollUp(t.Context(), uint64(length-40)))
		}
		must(t, restored.RetryLost(t.Context(), source{m.Roster, all}))
		closing := func(asOf int) (uint64, office.Positions, *model) {
			every := 2 + random.Uint64N(12)
			trades := writeOff(all[:asOf], func(uint64) bool { return random.Uint64N(every) == 0 })
			return uint64(asOf), lostAmong(trades), newModel(t, m, trades)
		}
		for i := range *closingsToTry {
			p := days(time.October, 30, 0, 3)
			p.From = p.From.Add(time.Duration(i%2) * time.Hour) // so that it cuts a day
			p.Member = []string{"", "", "ann", "bob"}[i%4]
			var then, now *model
			p.AsOf, p.Without, then = closing(count/4 + random.IntN(count*3/4))
			p.Through, p.StillWithout, now = closing(int(p.AsOf) + random.IntN(count+1-int(p.AsOf)))
			lines, summary := statement(t, whole, p)
			changes := corrections(t, whole, p)
			if !cellsOf(lines).same(then.cells(p)) || summary.Corrections != uint64(len(changes)) {
				t.Fatalf("%+v: the statement is wrong, or %+v counts other than %d corrections", p, summary, len(changes))
			}
			billed := cellsOf(lines)
			for _, c := range changes {
				billed.sell(c.Seller, c.Buyer, p.From, false, big.NewInt(c.Wh), c.Due.Billionths.Big())
				if c.Trade != all[cmp.Or(then.accepted[c.Deal], now.accepted[c.Deal])-1].ID || c.By != all[c.Position-1].ID || c.Within(p) != c {
					t.Errorf("%+v names other trades than its own, or is not its own part of the period", c)
				}
			}
			if !billed.ofDeals(p.Member).same(now.cells(p).ofDeals(p.Member)) {
				t.Fatalf("%+v: the corrections do not lead to the later closing", p)
			}
			otherLines, otherSummary := statement(t, restored, p)
			if !slices.Equal(lines, otherLines) || *summary != *otherSummary || !slices.Equal(changes, corrections(t, restored, p)) {
				t.Fatalf("%+v: the offices differ", p)
			}

			p.Interval = time.Duration(i/4%2) * time.Hour
			shares := items(t, whole, p)
			if !cellsOfShares(shares).same(then.cells(p).ofDeals(p.Member)) || !slices.Equal(shares, items(t, restored, p)) {
				t.Fatalf("%+v: the items do not add up to the lines, or the offices differ", p)
			}
			for _, s := range shares {
				if s.Position != then.accepted[s.Deal] || s.Trade != all[s.Position-1].ID || uint64(s.AmountWh) != then.deals[s.Deal].AmountWh {
					t.Fatalf("%+v is not of the trade that accepted its deal, or of the amount in force", s)
				}
			}
		}
	})
}

// The trades lie in runs of their own, so that a statement passes over those that its period has no part in.
func TestTotalsSpareAStatementTheDealsOfItsDaysAndOfLaterMonths(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		const run = 1 << 16
		m := markettest.New(t, names...)
		june, late, july := markettest.Terms("ann", "bob", 1000), markettest.Terms("ann", "bob", 20), markettest.Terms("ann", "bob", 300)
		july.Start, july.End = july.Start.AddDate(0, 1, 0), july.End.AddDate(0, 1, 0)
		b := open(t, newDatabase(t), m)
		for i, trades := range [][]*client.Trade{{m.Deal(june)}, {m.Deal(july)}, {m.Deal(late)}, {m.Adjust(june, "ann", 1, 600), m.Adjust(june, "bob", 1, 600)}, {m.Cancel(july)}} {
			must(t, b.Follow(t.Context(), source{m.Roster, markettest.Number(b.Position()+1, trades...)}))
			must(t, b.SkipTo(uint64(i+1)*run-1))
		}
		p := office.Days(june.Start, 1, 0, time.UTC)
		p.From = june.Start.Truncate(24 * time.Hour)
		check := func(asOf uint64, sold int64, corrections uint64) {
			t.Helper()
			p.AsOf = asOf
			if lines, summary := statement(t, b, p); lines[0].SoldWh != office.SumOf(sold) || summary.Corrections != corrections {
				t.Errorf("as of %d, the statement has %v and %+v", asOf, lines, summary)
			}
		}
		b.Zone = berlin
		must(t, b.RollUp(t.Context(), 3*run))
		check(1, 1000, 2)
		b.Zone = time.UTC // the totals are made again
		must(t, b.RollUp(t.Context(), b.Position()))
		must(t, b.Exec(fmt.Sprint("UPDATE deals SET price = 1 WHERE position = ", run, "; UPDATE changes SET kind = '' WHERE position = ", 4*run)))
		check(1, 1000, 2)
		check(2*run, 1020, 1)
		must(t, b.Exec("UPDATE deals SET price = 1"))
		check(0, 620, 0)
		if _, err := b.Items(t.Context(), p, b.Position(), nil); !errors.Is(err, books.ErrUnsound) {
			t.Errorf("an answer that does read those deals ends with %v", err)
		}
	})
}

func TestDaysFollowEachOtherInEveryZone(t *testing.T) {
	for _, name := range []string{"Europe/Berlin", "Pacific/Apia", "America/Sao_Paulo", "America/Havana", "America/St_Johns", "Australia/Lord_Howe"} {
		zone, err := time.LoadLocation(name)
		must(t, err)
		from, to := books.DayOf(time.Date(2010, 1, 1, 12, 0, 0, 0, zone))
		for at := from; at.Year() < 2012; at = at.Add(30 * time.Minute) {
			nextFrom, nextTo := books.DayOf(at.In(zone))
			if same := nextFrom.Equal(from) && nextTo.Equal(to); !same && !nextFrom.Equal(to) || at.Before(nextFrom) || !at.Before(nextTo) {
				t.Fatalf("in %s, %v is in the day from %v to %v, after one from %v to %v", name, at, nextFrom, nextTo, from, to)
			}
			from, to = nextFrom, nextTo
		}
	}
}
