package books_test

import (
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
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/internal/service/books/watchers"
	"tidewater.example/sealed/office"
)

var histories = flag.Uint64("histories", 3, "how many random ledgers TestOfficesOfEveryPastAgreeWithTheRules plays")

// TestOfficesOfEveryPastAgreeWithTheRules runs random ledgers, whose trades are lost and return, past offices that are new,
// restored, upgraded from version 2, or upgraded from version 3 after that had migrated them wrongly.
func TestOfficesOfEveryPastAgreeWithTheRules(t *testing.T) {
	t.Parallel()
	for seed := range *histories {
		database := "SQLite"
		if seed%8 == 0 {
			database = "PostgreSQL"
		}
		t.Run(fmt.Sprint(database, seed), func(t *testing.T) {
			t.Parallel()
			newHistory(t, seed).play(markettest.Databases[database])
		})
	}
}

// A history is a ledger in the making.
type history struct {
	*testing.T
	random *rand.Rand
	market *markettest.Market
	all    []*client.Trade
	rules  *model // of all trades

	length                 int           // of the ledger so far
	writtenOff, unreadable officeapi.Set // the second is part of the first
	closings               []office.Period
}

const historySteps, tradesPerStep = 3, 32

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{T: t, random: rand.New(rand.NewPCG(seed, 85)), market: markettest.New(t, names...)}
	m, left := h.market, make(map[string]bool)
	var d deal.Terms
	var deals []deal.Terms
	for len(h.all) < historySteps*tradesPerStep {
		if len(deals) == 0 || h.random.IntN(5) == 0 {
			parties := h.random.Perm(len(names))
			d = markettest.Terms(names[parties[0]], names[parties[1]], 1+h.random.Uint64N(10_000))
			deals, h.all = append(deals, d), append(h.all, m.Deal(d))
		} else if h.random.IntN(4) == 0 {
			d = deals[h.random.IntN(len(deals))]
		}
		party := []string{d.Seller, d.Buyer}[h.random.IntN(2)]
		switch h.random.IntN(12) {
		case 0:
			h.all = append(h.all, m.Deal(d))
		case 1:
			h.all = append(h.all, m.Cancel(d))
		case 2, 3, 4:
			h.all = append(h.all, m.Void(d, party))
		case 5:
			h.all = append(h.all, m.Void(d, deal.Office))
		case 6, 7:
			revision, wh := 1+h.random.Uint64N(2), h.random.Uint64N(d.AmountWh)
			h.all = append(h.all, m.Adjust(d, party, revision, wh), m.Adjust(d, d.Buyer, revision, wh))
		case 8:
			h.all = append(h.all, m.Trade(deal.Office, party, []byte("a notice")))
		case 9: // the parties leave while the office voids their deal, and are admitted again
			h.all = append(h.all, m.Void(d, party))
			for _, name := range []string{d.Seller, d.Buyer}[h.random.IntN(2):] {
				m.Remove(name)
				left[name] = true
			}
			h.all = append(h.all, m.Void(d, d.Seller), m.Void(d, deal.Office))
			m.Admit(slices.Sorted(maps.Keys(left))...)
			clear(left)
		}
	}
	h.all = markettest.Number(1, h.all[:historySteps*tradesPerStep]...)
	h.rules = newModel(t, m, h.all)
	return h
}

// ledger returns the trades as they can be read now.
func (h *history) ledger() source {
	return source{h.market.Roster, writeOff(h.all[:h.length], h.unreadable.Has)}
}

// advance saves trades, loses some old and new ones, and recovers others.
func (h *history) advance() {
	h.length += tradesPerStep
	for position := uint64(1); position <= uint64(h.length); position++ {
		one := client.Span{First: position, Last: position}
		if h.random.IntN(10) == 0 {
			h.writtenOff, h.unreadable = h.writtenOff.With(one), h.unreadable.With(one)
		} else if h.random.IntN(3) == 0 {
			h.unreadable = h.unreadable.Minus(officeapi.Set{one})
		}
	}
}

// upgraded returns an office that has read the ledger so far as version 2, and then perhaps been migrated by version 3.
func (h *history) upgraded(database string, byVersion3 bool) *books.Books {
	seen := h.ledger().trades
	for i, saved := range seen {
		if h.rules.verdicts[i].Kind == deal.KindAdjust || h.rules.verdicts[i].Kind == energy.KindOther {
			seen[i] = new(*saved)
			seen[i].Body = []byte("?")
		}
	}
	toVersion2(h.T, open(h.T, database, h.market, seen...), "")
	if byVersion3 {
		b := open(h.T, database, h.market)
		must(h, errors.Join(b.MakeVersion3(), b.Close()))
	}
	return open(h.T, database, h.market).AsOffice()
}

func (h *history) play(newDatabase func(testing.TB) string) {
	h.advance()
	h.advance()
	inSQLite := markettest.Databases["SQLite"]
	offices := map[string]*books.Books{
		"from version 2": h.upgraded(inSQLite(h), false),
		"from version 3": h.upgraded(newDatabase(h), true),
		"restored":       open(h.T, inSQLite(h), h.market, h.ledger().trades[:h.random.IntN(h.length)]...),
	}
	unread := h.unreadable
	for step := range 2 {
		if step == 0 {
			h.advance()
		} else {
			h.unreadable = nil
		}
		offices["new"] = open(h.T, inSQLite(h), h.market, h.ledger().trades...)
		for _, asOf := range []int{2 * tradesPerStep, 1 + h.random.IntN(h.length), h.length} {
			p := days(time.June, 1, 1, 0)
			p.AsOf, p.Without = uint64(asOf), office.Positions(h.writtenOff.UpTo(uint64(asOf)).String())
			if h.random.IntN(3) == 0 {
				p.Without = office.None
			}
			h.closings = append(h.closings[:min(len(h.closings), 2)], p)
		}
		for _, name := range slices.Sorted(maps.Keys(offices)) {
			b := offices[name]
			must(h, b.Follow(h.Context(), h.ledger()))
			must(h, b.RollUp(h.Context(), 1+h.random.Uint64N(uint64(h.length))))
			if b.Reread(h.Context(), archivesDown{}, h.market.Roster, h.writtenOff) != nil {
				h.check(name+", with the archives down", b, client.ErrUnconfirmed)
			}
			must(h, b.Reread(h.Context(), h.ledger(), h.market.Roster, h.writtenOff))
			must(h, b.RetryLost(h.Context(), h.ledger()))
			lacks := h.check(name, b, nil)
			if strings.HasPrefix(name, "from") {
				h.checkKept(name, lacks.UpTo(2*tradesPerStep).Minus(unread))
			}
			if step == 1 {
				h.checkWhole(name, b)
			}
		}
	}
}

// checkKept fails if an upgrade has cost a trade whose whole content the office had.
func (h *history) checkKept(name string, lost officeapi.Set) {
	for i, v := range h.rules.verdicts {
		if lost.Has(uint64(i+1)) && v.Kind != deal.KindAdjust && v.Kind != energy.KindOther {
			h.Errorf("%s: it had trade %d, and lacks it", name, i+1)
		}
	}
}

// owed returns what the rules make of a closing.
func (h *history) owed(asOf uint64, without office.Positions) *model {
	spans, err := without.Spans()
	must(h, err)
	counted := slices.DeleteFunc(slices.Clone(h.all[:asOf]), func(saved *client.Trade) bool { return officeapi.Set(spans).Has(saved.Position) })
	return modelOf(counted, func(saved *client.Trade) deal.Verdict { return h.rules.verdicts[saved.Position-1] })
}

// check holds the statements, items and corrections of each closing against the rules, unless they end with an excuse.
func (h *history) check(name string, b *books.Books, excuse error) (lacks officeapi.Set) {
	for _, p := range h.closings {
		var then, now *model
		for _, p.Member = range []string{"", names[h.random.IntN(len(names))]} {
			var lines []office.Line
			summary, err := b.Statement(h.Context(), p, b.Position(), func(l *office.Line) error {
				lines = append(lines, *l)
				return nil
			})
			if excuse != nil && errors.Is(err, excuse) {
				continue
			}
			must(h, err)
			if then == nil {
				then, now = h.owed(summary.AsOf, summary.Without), h.owed(summary.Through, summary.StillWithout)
			}
			lacks, _ = summary.Lacks.Spans()
			if len(lacks.Minus(h.writtenOff)) > 0 {
				h.Fatalf("%s: it lacks %v, and only %v are written off", name, lacks, h.writtenOff)
			}
			corrected, itemized := cellsOf(lines), make(cells)
			_, err = b.Corrections(h.Context(), p, b.Position(), func(k *office.Correction) error {
				corrected.sell(k.Seller, k.Buyer, p.From, false, big.NewInt(k.Wh), k.Due.Billionths.Big())
				return nil
			})
			must(h, err)
			_, err = b.Items(h.Context(), p, b.Position(), func(s *office.Share) error {
				if s.Side == office.Sold {
					itemized.sell(s.Member, s.Counterparty, p.From, false, big.NewInt(s.Wh), s.Value.Billionths.Big())
				} else if p.Member != "" {
					itemized.sell(s.Counterparty, s.Member, p.From, false, big.NewInt(s.Wh), s.Value.Billionths.Big())
				}
				return nil
			})
			must(h, err)
			for what, pair := range map[string][2]cells{
				"statement": {cellsOf(lines), then.cells(p)}, "items": {itemized, then.cells(p)}, "corrections": {corrected, now.cells(p)},
			} {
				maps.DeleteFunc(pair[0], func(key string, _ *big.Int) bool { return !strings.HasPrefix(key, p.Member) })
				if fmt.Sprint(pair[0]) != fmt.Sprint(pair[1]) {
					h.Fatalf("%s: the %s of %+v\nhas  %v\nnot %v", name, what, p, pair[0], pair[1])
				}
			}
		}
	}
	h.checkInboxes(name, b, excuse)
	return lacks
}

// checkInboxes fails if a listing or a watch leaves out a trade that is not written off.
func (h *history) checkInboxes(name string, b *books.Books, excuse error) {
	for _, member := range names {
		listed, err := b.Inbox(h.Context(), member, office.Query{}, b.Position())
		if excuse != nil && errors.Is(err, excuse) {
			continue
		}
		must(h, err)
		watched, err := b.Page(h.Context(), watchers.Span{Member: member, Through: b.Position()})
		must(h, err)
		for i, v := range h.rules.verdicts[:h.length] {
			position, own := uint64(i+1), v.Author == member || v.To == member
			inListing := slices.ContainsFunc(listed, func(e office.Entry) bool { return e.Position == position })
			inWatch := slices.ContainsFunc(watched.Entries, func(e *watchers.Entry) bool { return e.Position == position && e.Amends == nil })
			if inListing != inWatch || inListing != own && !(own && h.writtenOff.Has(position)) {
				h.Fatalf("%s: trade %d is %s's: %v, is listed: %v, and is watched: %v", name, position, member, own, inListing, inWatch)
			}
		}
	}
}

// checkWhole holds the view party_deals of an office that lacks nothing against the rules.
func (h *history) checkWhole(name string, b *books.Books) {
	var want []string
	for id, d := range h.rules.deals {
		want = append(want, fmt.Sprint(d.Seller, " ", h.rules.accepted[id], " ", d.AmountWh), fmt.Sprint(d.Buyer, " ", h.rules.accepted[id], " ", d.AmountWh))
	}
	got, err := b.Select(`SELECT member, position, amount_wh FROM party_deals WHERE ended_by IS NULL`, 3)
	slices.Sort(want)
	slices.Sort(got)
	if err != nil || !slices.Equal(got, want) {
		h.Errorf("%s: party_deals has %v, not %v: %v", name, got, want, err)
	}
}
