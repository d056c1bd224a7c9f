package books_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/office"
)

// monthsDeals turns on the timing of a full database. It is off because ten million deals take
// minutes and gigabytes. `make test-office` turns it on. See journal/office.md.
var monthsDeals = flag.Int("deals", 0, "time a month with so many deals")

const members = 200_000

var june = days(time.June, 1, 1, 0)

// A grid is 200,000 members who deal at random, at a steady rate through June, for delivery within the next six hours.
type grid struct {
	*markettest.Market
	names []string
	deals int // in the month
}

func buildings() []string {
	names := make([]string, members)
	for i := range names {
		names[i] = fmt.Sprint("building-", i)
	}
	return names
}

func newGrid(t testing.TB, deals int) *grid {
	names := buildings()
	return &grid{markettest.New(t, names...), names, deals}
}

func (g *grid) terms(i int) deal.Terms {
	seller := rand.IntN(members)
	d := markettest.Terms(g.names[seller], g.names[(seller+1+rand.IntN(members-1))%members], 1+rand.Uint64N(50_000))
	d.Expires = markettest.Now.Add(time.Duration(1+i*(29*86400)/g.deals) * time.Second)
	d.Start = d.Expires.Add(rand.N(6 * time.Hour)).Truncate(15 * time.Minute)
	d.End = d.Start.Add(15 * time.Minute)
	binary.BigEndian.PutUint64(d.Nonce[:], uint64(i))
	return d
}

// signed returns the deals after a position, as a reader gets them.
func (g *grid) signed(after, count int) source {
	trades, workers := make([]*client.Trade, count), runtime.GOMAXPROCS(0)
	var signing sync.WaitGroup
	for w := range workers {
		signing.Go(func() {
			for i := w; i < count; i += workers {
				trades[i] = g.Deal(g.terms(after + i))
			}
		})
	}
	signing.Wait()
	return source{g.Roster, markettest.Number(uint64(after+1), trades...)}
}

// unsigned returns the deals after a position with their verdicts, which spares a test from signing millions.
func (g *grid) unsigned(after, count int) ([]*client.Trade, []deal.Verdict) {
	trades, verdicts := make([]*client.Trade, count), make([]deal.Verdict, count)
	for i := range trades {
		v, d := &verdicts[i], g.terms(after+i)
		v.Kind, v.Author, v.To, v.Terms = deal.KindDeal, d.Buyer, d.Seller, &d
		binary.BigEndian.PutUint64(v.Deal[4:], rand.Uint64())
		binary.BigEndian.PutUint32(v.Deal[:], uint32(d.Expires.Unix()))
		trades[i] = &client.Trade{Entry: client.Entry{Time: markettest.Now}}
	}
	return markettest.Number(uint64(after+1), trades...), verdicts
}

// fill adds so many deals that nobody has signed. It makes each commit's while the last is stored.
func (g *grid) fill(t testing.TB, b *books.Books, count int) {
	committed := make(chan error, 1)
	committed <- nil
	for done := 0; done < count; done += books.MaxCommit {
		trades, verdicts := g.unsigned(done, min(books.MaxCommit, count-done))
		must(t, <-committed)
		go func() { committed <- b.Commit(t.Context(), trades, verdicts) }()
	}
	must(t, <-committed)
}

func TestAFullMonth(t *testing.T) {
	if *monthsDeals == 0 {
		t.Skip("only with -deals")
	}
	for name, newDatabase := range markettest.Databases {
		t.Run(name, func(t *testing.T) {
			g := &grid{markettest.New(t), buildings(), *monthsDeals}
			b := open(t, newDatabase(t), g.Market)
			b.Zone = berlin
			keepUp(t, b)
			timed := func(what string, do func() (count int)) {
				began := time.Now()
				count := do()
				t.Logf("%s: %d in %v, %.0f a second", what, count, time.Since(began).Round(time.Millisecond), float64(count)/time.Since(began).Seconds())
			}
			timed("deals stored and totalled", func() int {
				g.fill(t, b, g.deals)
				awaitTotals(t, b)
				return g.deals
			})

			quarters, own, closed := days(time.June, 15, 0, 1), june, june
			quarters.Interval, own.Member, closed.AsOf = 15*time.Minute, g.names[7], uint64(g.deals-100_000)
			for what, p := range map[string]office.Period{
				"the month": june, "the month in another zone": office.Days(markettest.Now, 1, 0, time.UTC), "a day's intervals": quarters,
				"one member's month": own, "the month as it was closed 100,000 deals ago": closed,
			} {
				timed("lines of "+what, func() (lines int) {
					var due office.Sum
					_, err := b.Statement(t.Context(), p, b.Position(), func(l *office.Line) error {
						due.Add(l.Due.Billionths)
						lines++
						return nil
					})
					if err != nil || lines == 0 || p.Member == "" && due != (office.Sum{}) {
						t.Errorf("%d lines add up to %v: %v", lines, due, err)
					}
					return lines
				})
			}
			timed("rows of one member in party_deals", func() int {
				rows, err := b.Select("SELECT position, amount_wh FROM party_deals WHERE ended_by IS NULL AND member = '"+g.names[8]+"'", 2)
				must(t, err)
				return len(rows)
			})
			timed("items of a day", func() int { return len(items(t, b, days(time.June, 15, 0, 1))) })
			timed("entries of one inbox", func() (entries int) {
				for q := (office.Query{Since: june.From}); ; {
					page, err := b.Inbox(t.Context(), g.names[8], q, b.Position())
					must(t, err)
					if len(page) == 0 {
						return entries
					}
					entries, q.After = entries+len(page), page[len(page)-1].Position
				}
			})
		})
	}
}
