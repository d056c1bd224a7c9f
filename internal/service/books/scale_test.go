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

const members = 40_000

var june = days(time.June, 1, 1, 0)

// A grid is 40,000 members who deal at random, at a steady rate through June, for delivery within the next six hours.
type grid struct {
	*markettest.Market
	names []string
	deals int // in the month
}

func newGrid(t testing.TB, deals int) *grid {
	names := make([]string, members)
	for i := range names {
		names[i] = fmt.Sprint("building-", i)
	}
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

// fill adds so many deals that nobody has signed.
func (g *grid) fill(t *testing.T, b *books.Books, count int) {
	ids := rand.NewChaCha8([32]byte{})
	for done := 0; done < count; done += books.MaxCommit {
		trades, verdicts := make([]*client.Trade, min(books.MaxCommit, count-done)), make([]deal.Verdict, books.MaxCommit)
		for i := range trades {
			v, d := &verdicts[i], g.terms(done+i)
			v.Kind, v.Author, v.To, v.Terms = deal.KindDeal, d.Buyer, d.Seller, &d
			ids.Read(v.Deal[:])
			binary.BigEndian.PutUint32(v.Deal[:], uint32(d.Expires.Unix()))
			trades[i] = &client.Trade{Entry: client.Entry{Time: markettest.Now}}
		}
		must(t, b.Commit(t.Context(), markettest.Number(uint64(done+1), trades...), verdicts))
	}
}

// BenchmarkFollow checks each deal's signature and commits it, into an empty database. Give it -benchtime 500000x.
func BenchmarkFollow(b *testing.B) {
	for name, newDatabase := range markettest.Databases {
		b.Run(name, func(b *testing.B) {
			g := newGrid(b, 20_000*29*86400)
			deals, empty := g.signed(0, b.N), open(b, newDatabase(b), g.Market)
			b.ResetTimer()
			must(b, empty.Follow(b.Context(), deals))
			b.ReportMetric(float64(empty.Position())/b.Elapsed().Seconds(), "deals/s")
		})
	}
}

func TestAFullMonth(t *testing.T) {
	if *monthsDeals == 0 {
		t.Skip("only with -deals")
	}
	for name, newDatabase := range markettest.Databases {
		t.Run(name, func(t *testing.T) {
			g, last := newGrid(t, *monthsDeals), *monthsDeals/20
			b := open(t, newDatabase(t), g.Market)
			timed := func(what string, do func() (count int)) {
				began := time.Now()
				count := do()
				t.Logf("%s: %d in %v, %.0f a second", what, count, time.Since(began).Round(time.Millisecond), float64(count)/time.Since(began).Seconds())
			}
			timed("deals stored", func() int {
				g.fill(t, b, g.deals-last)
				return g.deals - last
			})
			rest := g.signed(g.deals-last, last)
			timed("the last deals, checked and stored", func() int {
				must(t, b.Follow(t.Context(), rest))
				return last
			})

			quarters, own, closed := june, june, june
			quarters.Interval, own.Member, closed.AsOf = 15*time.Minute, g.names[7], uint64(g.deals-last)
			for what, p := range map[string]office.Period{"the month": june, "its intervals": quarters, "one member's month": own, "the month as it was closed": closed} {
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
