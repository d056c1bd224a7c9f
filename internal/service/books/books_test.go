package books_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/office"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A source is a ledger that ends.
type source struct {
	roster *client.Roster
	trades []*client.Trade
}

func (s source) Settle(_ context.Context, from uint64, _ bool) iter.Seq2[*client.Trade, error] {
	return func(yield func(*client.Trade, error) bool) {
		for _, t := range s.trades {
			if t.Position >= from && !yield(t, nil) {
				return
			}
		}
	}
}

func (s source) RosterFor(context.Context, *client.Trade) (*client.Roster, error) {
	return s.roster, nil
}

func open(t testing.TB, database string, m *markettest.Market, trades ...*client.Trade) *books.Books {
	t.Helper()
	b, err := books.Open(t.Context(), database, m.Roster.Ledger)
	must(t, err)
	t.Cleanup(func() { b.Close() })
	must(t, b.Follow(t.Context(), source{m.Roster, trades}))
	return b
}

func onBoth(t *testing.T, test func(t *testing.T, newDatabase func(testing.TB) string)) {
	t.Parallel()
	for name, newDatabase := range markettest.Databases {
		t.Run(name, func(t *testing.T) { test(t, newDatabase) })
	}
}

func statement(t testing.TB, b *books.Books, p office.Period) (lines []office.Line, summary *office.Summary) {
	t.Helper()
	summary, err := b.Statement(t.Context(), p, b.Position(), func(l *office.Line) error {
		lines = append(lines, *l)
		return nil
	})
	must(t, err)
	return lines, summary
}

var berlin, _ = time.LoadLocation("Europe/Berlin")

func days(month time.Month, day, months, days int) office.Period {
	return office.Days(time.Date(2027, month, day, 0, 0, 0, 0, time.UTC), months, days, berlin)
}

var names = []string{"ann", "bob", "cho", "007"}

// medley returns trades of every kind on few deals, so that many repeat, end early or end twice. They deliver around 31 October.
func medley(m *markettest.Market, count int) (trades []*client.Trade) {
	random := rand.New(rand.NewPCG(1, 2))
	deals := make([]deal.Terms, count/3)
	for i := range deals {
		parties := random.Perm(len(names))
		d := markettest.Terms(names[parties[0]], names[parties[1]], 1+random.Uint64N(1<<random.IntN(30)))
		d.Price = random.Int64N(2*energy.MaxPrice) - energy.MaxPrice
		d.Start = days(time.October, 30, 0, 1).From.Add(time.Duration(random.IntN(3*96)*900+random.IntN(3)-1) * time.Second)
		d.End = d.Start.Add(time.Duration(900<<(2*random.IntN(6))+random.IntN(3)-1) * time.Second)
		deals[i] = d
	}
	for i := range count {
		var saved *client.Trade
		switch d := deals[random.IntN(len(deals))]; random.IntN(12) {
		case 0:
			saved = m.Cancel(d)
		case 1, 2:
			saved = m.Void(d, d.Seller)
		case 3, 4:
			saved = m.Void(d, d.Buyer)
		case 5:
			saved = m.OneSided(d)
		case 6:
			saved = m.Trade(d.Seller, d.Buyer, m.Deal(d).Body)
		case 7:
			saved = []*client.Trade{m.Trade(d.Seller, d.Seller, []byte{0}), {Malformed: true}, {WrittenOff: true}}[i%3]
			saved.Roster = m.Roster.Ref()
		default:
			saved = m.Deal(d)
		}
		saved.Time = markettest.Now.Add(time.Duration(i/7) * time.Millisecond)
		trades = append(trades, saved)
	}
	return markettest.Number(1, trades...)
}

// adjustedMedley is a medley in which the office also adjusts deals, with few revisions and amounts, so that many are whole and some tie.
func adjustedMedley(t *testing.T, m *markettest.Market, count int) (trades []*client.Trade) {
	random := rand.New(rand.NewPCG(7, 8))
	var deals []*deal.Terms
	for _, saved := range medley(m, count) {
		trades = append(trades, saved)
		v, err := deal.Judge(saved, m.Roster)
		must(t, err)
		if v.Kind == deal.KindDeal {
			deals = append(deals, v.Terms)
		}
		if len(deals) == 0 || random.IntN(3) != 0 {
			continue
		}
		d := deals[random.IntN(len(deals))]
		a := deal.Adjustment{Revision: 1 + random.Uint64N(2), AmountWh: d.AmountWh * random.Uint64N(3) / 2}
		for _, party := range []string{d.Seller, d.Buyer} {
			if random.IntN(4) != 0 {
				trades = append(trades, m.Adjust(*d, party, a.Revision, a.AmountWh))
				trades[len(trades)-1].Time = saved.Time
			}
		}
	}
	return markettest.Number(1, trades[:count]...)
}

// A model is the slow and plain twin of the books: the rules of docs/spec/deals.md over maps and big integers.
type model struct {
	deals    map[deal.ID]*deal.Terms
	oneSided []*deal.Terms
	accepted map[deal.ID]uint64
	ended    map[deal.ID]uint64
	verdicts []deal.Verdict
	kinds    map[energy.Kind]uint64
}

func newModel(t *testing.T, m *markettest.Market, trades []*client.Trade) *model {
	return modelOf(trades, func(saved *client.Trade) deal.Verdict {
		v, err := deal.Judge(saved, m.Roster)
		must(t, err)
		return v
	})
}

func modelOf(trades []*client.Trade, judge func(*client.Trade) deal.Verdict) *model {
	o := &model{deals: map[deal.ID]*deal.Terms{}, accepted: map[deal.ID]uint64{}, ended: map[deal.ID]uint64{}, kinds: map[energy.Kind]uint64{}}
	told, adjusted := make(map[string]bool), make(map[deal.ID]deal.Adjustment)
	for _, saved := range trades {
		v := judge(saved)
		o.verdicts = append(o.verdicts, v)
		o.kinds[v.Kind]++
		switch id := v.Deal.String(); {
		case v.Kind == energy.KindEnergy:
			o.oneSided = append(o.oneSided, &deal.Terms{Seller: v.Seller, Buyer: v.Buyer, Price: v.Trade.Price, AmountWh: v.Trade.AmountWh, Start: v.Trade.Start, End: v.Trade.End})
		case v.Kind == deal.KindDeal && o.accepted[v.Deal] == 0:
			o.deals[v.Deal], o.accepted[v.Deal] = v.Terms, saved.Position
		case v.Kind == deal.KindVoid:
			told[id+v.To] = true
			v.Ends = v.Ends || told[id+v.Terms.Seller] && told[id+v.Terms.Buyer]
		case v.Kind == deal.KindAdjust:
			a, old := *v.Adjustment, adjusted[v.Deal]
			id += fmt.Sprint(" ", a.Revision, a.AmountWh)
			told[id+v.To] = true
			whole := a.Alone || told[id+v.Terms.Seller] && told[id+v.Terms.Buyer]
			if whole && (a.Revision > old.Revision || a.Revision == old.Revision && a.AmountWh < old.AmountWh) {
				adjusted[v.Deal] = a
			}
		}
		if v.Ends && o.ended[v.Deal] == 0 {
			o.ended[v.Deal] = saved.Position
		}
	}
	maps.DeleteFunc(o.deals, func(id deal.ID, _ *deal.Terms) bool { return o.ended[id] > 0 })
	for id, a := range adjusted {
		if signed := o.deals[id]; signed != nil {
			o.deals[id] = new(*signed)
			o.deals[id].AmountWh = a.AmountWh
		}
	}
	return o
}

func (o *model) refusedOf(member string) (count uint64) {
	for _, v := range o.verdicts {
		if (v.Kind == energy.KindRefused || v.Kind == energy.KindMalformed) && (v.Author == member || v.To == member) {
			count++
		}
	}
	return count
}

// cells are the numbers of a statement that are not zero, each under a name.
type cells map[string]*big.Int

func (c cells) add(n *big.Int, name ...any) {
	key := fmt.Sprintln(name...)
	if c[key] == nil {
		c[key] = new(big.Int)
	}
	if c[key].Add(c[key], n).Sign() == 0 {
		delete(c, key)
	}
}

func (c cells) sell(seller, buyer string, start time.Time, oneSided bool, wh, due *big.Int) {
	c.add(wh, seller, start.Unix(), oneSided, "sold")
	c.add(wh, buyer, start.Unix(), oneSided, "bought")
	c.add(due, seller, start.Unix(), oneSided, "sold for")
	c.add(due, buyer, start.Unix(), oneSided, "bought for")
	c.add(due, seller, start.Unix(), oneSided, "due")
	c.add(new(big.Int).Neg(due), buyer, start.Unix(), oneSided, "due")
}

func (o *model) cells(p office.Period) cells {
	c, step := make(cells), p.Interval
	if step == 0 {
		step = p.To.Sub(p.From)
	}
	for oneSided, sales := range map[bool][]*deal.Terms{false: slices.Collect(maps.Values(o.deals)), true: o.oneSided} {
		for _, d := range sales {
			before := func(t time.Time) *big.Int {
				length := d.End.Unix() - d.Start.Unix()
				n := big.NewInt(min(max(t.Unix()-d.Start.Unix(), 0), length))
				return n.Div(n.Mul(n, big.NewInt(int64(d.AmountWh))), big.NewInt(length))
			}
			for start := p.From; start.Before(p.To); start = start.Add(step) {
				if wh := new(big.Int).Sub(before(start.Add(step)), before(start)); wh.Sign() > 0 {
					c.sell(d.Seller, d.Buyer, start, oneSided, wh, new(big.Int).Mul(wh, big.NewInt(d.Price)))
				}
			}
		}
	}
	maps.DeleteFunc(c, func(key string, _ *big.Int) bool { return !strings.HasPrefix(key, p.Member) })
	return c
}

func cellsOf(lines []office.Line) cells {
	c := make(cells)
	for _, l := range lines {
		for oneSided, a := range map[bool]office.Account{false: l.Account, true: l.OneSided} {
			c.add(a.SoldWh.Big(), l.Member, l.Start.Unix(), oneSided, "sold")
			c.add(a.BoughtWh.Big(), l.Member, l.Start.Unix(), oneSided, "bought")
			c.add(a.SoldValue.Billionths.Big(), l.Member, l.Start.Unix(), oneSided, "sold for")
			c.add(a.BoughtValue.Billionths.Big(), l.Member, l.Start.Unix(), oneSided, "bought for")
			c.add(a.Due.Billionths.Big(), l.Member, l.Start.Unix(), oneSided, "due")
		}
	}
	return c
}

func (c cells) equal(other cells) bool {
	return len(c) > 0 && maps.EqualFunc(c, other, func(a, b *big.Int) bool { return a.Cmp(b) == 0 })
}

func lostAmong(trades []*client.Trade) office.Positions {
	var lost officeapi.Set
	for _, t := range trades {
		if t.WrittenOff {
			lost = lost.With(client.Span{First: t.Position, Last: t.Position})
		}
	}
	return office.Positions(lost.String())
}

func TestStatementsAndCorrectionsAgreeWithTheRules(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m := markettest.New(t, names...)
		trades := adjustedMedley(t, m, 900)
		b := open(t, newDatabase(t), m, trades...)
		const closed = 400
		then, now := newModel(t, m, trades[:closed]), newModel(t, m, trades)
		quarters, own := days(time.October, 31, 0, 1), days(time.October, 31, 0, 1)
		quarters.Interval, own.Member = 15*time.Minute, "bob"
		for _, p := range []office.Period{days(time.October, 1, 1, 0), days(time.November, 1, 1, 0), quarters, own} {
			lines, summary := statement(t, b, p)
			want := office.Summary{AsOf: 900, Refused: now.kinds[energy.KindRefused] + now.kinds[energy.KindMalformed], Lost: now.kinds[energy.KindWrittenOff]}
			if p.Member != "" {
				want.Refused = now.refusedOf(p.Member)
			}
			want.Through, want.Without, want.StillWithout, want.Lacks = 900, lostAmong(trades), lostAmong(trades), lostAmong(trades)
			if !cellsOf(lines).equal(now.cells(p)) || *summary != want {
				t.Errorf("%+v: the statement is wrong, or %+v is not %+v", p, summary, want)
			}
			p.AsOf = closed
			lines, summary = statement(t, b, p)
			billed := cellsOf(lines)
			if !billed.equal(then.cells(p)) {
				t.Errorf("%+v: the statement is wrong", p)
			}
			_, err := b.Corrections(t.Context(), p, b.Position(), func(c *office.Correction) error {
				billed.sell(c.Seller, c.Buyer, p.From, false, big.NewInt(c.Wh), c.Due.Billionths.Big())
				summary.Corrections--
				return nil
			})
			must(t, err)
			today := now.cells(p)
			for _, c := range []cells{billed, today} { // one-sided trades are not billed, and so correct nothing
				maps.DeleteFunc(c, func(key string, _ *big.Int) bool {
					return !strings.HasPrefix(key, p.Member) || strings.Contains(key, "true")
				})
			}
			if p.Interval == 0 && !billed.equal(today) || summary.Corrections != 0 {
				t.Errorf("%+v: the corrections do not lead to today's statement", p)
			}
		}
	})
}

func TestADayHasAsManyIntervalsAsItsClocksGiveIt(t *testing.T) {
	m := markettest.New(t, names...)
	year := markettest.Terms("ann", "bob", 365*96*7)
	year.Price, year.Start, year.End = -3, days(time.January, 1, 12, 0).From, days(time.January, 1, 12, 0).To
	b := open(t, markettest.Databases["SQLite"](t), m, markettest.Number(1, m.Deal(year))...)
	for intervals, p := range map[int]office.Period{92: days(time.March, 28, 0, 1), 96: days(time.June, 1, 0, 1), 100: days(time.October, 31, 0, 1)} {
		p.Interval = 15 * time.Minute
		lines, _ := statement(t, b, p)
		if len(lines) != 2*intervals {
			t.Fatalf("%v has %d lines", p.From, len(lines))
		}
		for i, l := range lines {
			want := []string{"ann 0 7 -0.000000021\n", "bob 7 0 0.000000021\n"}[i%2]
			if fmt.Sprintln(l.Member, l.BoughtWh, l.SoldWh, l.Due) != want || l.Start.Sub(p.From) != time.Duration(i/2)*p.Interval {
				t.Errorf("%v: line %d is %v", p.From, i, l)
			}
		}
	}
}

func TestNoTradeStopsTheOffice(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m := markettest.New(t, names...)
		largest := markettest.Terms("ann", "bob", energy.MaxAmountWh)
		largest.Price, largest.Note = energy.MaxPrice, "\x00'); DROP TABLE deals; --"
		var trades []*client.Trade
		for i := range 21 {
			largest.Nonce[0] = byte(i)
			trades = append(trades, m.Deal(largest))
		}
		forever := largest
		forever.Start, forever.End = time.Unix(0, 0), time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC)
		trades = append(trades, m.Void(largest, "ann"), m.Void(largest, "bob"), m.OneSided(forever), m.Trade("ann", "bob", make([]byte, client.MaxBody)))
		for i := 7; i < len(trades[0].Body); i++ { // past the bytes that make it a deal
			changed := slices.Clone(trades[0].Body)
			changed[i] ^= 0x9b
			trades = append(trades, m.Trade("bob", "ann", changed))
		}
		b := open(t, newDatabase(t), m, markettest.Number(1, trades...)...)
		lines, summary := statement(t, b, days(time.June, 1, 1, 0))
		got := fmt.Sprint(len(lines), lines[0].Due, lines[1].Due, lines[1].OneSided.BoughtWh)
		if got != "2 20000000000.000000000 -20000000000.000000000 10229" || summary.Refused != uint64(len(trades)-25) {
			t.Errorf("the statement has %s, and %+v", got, summary)
		}
	})
}

func TestAnInboxHasExactlyTheMembersTrades(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m := markettest.New(t, names...)
		trades := medley(m, 300)
		for range 1100 { // more than a page
			letter := m.Trade("ann", "bob", []byte("hello"))
			letter.Time = markettest.Now.Add(time.Second)
			trades = append(trades, letter)
		}
		b := open(t, newDatabase(t), m, markettest.Number(1, trades...)...)
		since, until := markettest.Now.Add(3*time.Millisecond), markettest.Now.Add(30*time.Millisecond+1)
		for q, through := range map[office.Query]uint64{{}: 1400, {After: 77}: 200, {Since: since, Until: until}: 1400, {After: math.MaxUint64}: 1400} {
			o := newModel(t, m, trades[:through])
			var got, want []office.Entry
			for i, v := range o.verdicts {
				e := office.Entry{Position: trades[i].Position, ID: trades[i].ID, Time: trades[i].Time}
				if v.Kind == deal.KindDeal {
					e.Repeats = o.accepted[v.Deal] % e.Position
				}
				e.EndedBy, e.Adjusted, e.Pending = o.standing(i)
				if (v.Author == "bob" || v.To == "bob") && e.Position > q.After && !e.Time.Before(q.Since) && (q.Until.IsZero() || e.Time.Before(q.Until)) {
					want = append(want, e)
				}
			}
			for {
				page, err := b.Inbox(t.Context(), "bob", q, through)
				must(t, err)
				if len(page) == 0 {
					break
				}
				got, q.After = append(got, page...), page[len(page)-1].Position
			}
			if !slices.Equal(got, want) {
				t.Errorf("%+v gives %d entries, which are not the %d wanted", q, len(got), len(want))
			}
		}
	})
}

func TestTheBooksRefuseAGapAnotherLedgerAndASecondWriter(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m, database := markettest.New(t, names...), newDatabase(t)
		trades := medley(m, 9)
		first, second := open(t, database, m), open(t, database, m)
		err := first.Follow(t.Context(), source{m.Roster, slices.Concat(trades[:3], trades[4:])})
		if !errors.Is(err, client.ErrNotAuthorized) || first.Position() != 3 {
			t.Errorf("a gap gives %v, at position %d", err, first.Position())
		}
		if err := second.Follow(t.Context(), source{m.Roster, trades}); !errors.Is(err, client.ErrBadConfig) {
			t.Errorf("a second writer gets %v", err)
		}
		if _, err := books.Open(t.Context(), database, digest.Hash{1}); !errors.Is(err, client.ErrBadConfig) {
			t.Errorf("another ledger's office gets %v", err)
		}
	})
}

func TestNoTradeFallsBetweenTwoStretchesOfAnIndex(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		const skipped = 1<<20 - 4
		m := markettest.New(t, names...)
		var trades []*client.Trade
		for i := range 8 {
			trades = append(trades, m.Deal(markettest.Terms("ann", "bob", 1<<i)))
		}
		b := open(t, newDatabase(t), m)
		must(t, b.SkipTo(skipped))
		must(t, b.Follow(t.Context(), source{m.Roster, markettest.Number(skipped+1, trades...)}))
		page, err := b.Inbox(t.Context(), "ann", office.Query{}, b.Position())
		must(t, err)
		p := days(time.June, 1, 1, 0)
		p.Member = "bob"
		lines, _ := statement(t, b, p)
		p.AsOf = 1
		_, summary := statement(t, b, p)
		if len(page) != 8 || lines[0].BoughtWh != office.SumOf(255) || summary.Corrections != 8 {
			t.Errorf("%d entries, %v, %+v", len(page), lines, summary)
		}
	})
}
