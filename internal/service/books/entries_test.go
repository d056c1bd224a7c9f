package books_test

import (
	"slices"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/internal/service/books/proofs"
	"tidewater.example/sealed/internal/service/books/watchers"
	"tidewater.example/sealed/office"
)

// inForce returns the adjustment of a deal that counts after so many of the model's trades.
func (o *model) inForce(id deal.ID, count int) (best deal.Adjustment) {
	for i, v := range o.verdicts[:count] {
		if v.Kind != deal.KindAdjust || v.Deal != id {
			continue
		}
		if a := *v.Adjustment; (a.Alone || o.firstHalf(i) >= 0) && a.Overrides(best) {
			best = deal.Adjustment{Revision: a.Revision, AmountWh: a.AmountWh}
		}
	}
	return best
}

// firstHalf returns the index of the first trade that told the other party what the one at an index tells its own, or else -1.
func (o *model) firstHalf(i int) int {
	v := o.verdicts[i]
	return slices.IndexFunc(o.verdicts[:i], func(first deal.Verdict) bool {
		if first.Kind != v.Kind || first.Deal != v.Deal || first.To == v.To {
			return false
		}
		return v.Adjustment == nil || first.Adjustment.Revision == v.Adjustment.Revision && first.Adjustment.AmountWh == v.Adjustment.AmountWh
	})
}

// standing returns what the entry of the trade at an index says of its deal, after all the model's trades.
func (o *model) standing(i int) (endedBy uint64, adjusted deal.Adjustment, pending bool) {
	v := o.verdicts[i]
	if v.Kind != deal.KindDeal && v.Kind != deal.KindVoid && v.Kind != deal.KindAdjust {
		return 0, adjusted, false
	}
	endedBy, adjusted = o.ended[v.Deal], o.inForce(v.Deal, len(o.verdicts))
	return endedBy, adjusted, endedBy == 0 && (v.Kind == deal.KindVoid || v.Kind == deal.KindAdjust && v.Adjustment.Overrides(adjusted))
}

// changes reports whether the trade at an index makes a void or an adjustment take effect.
func (o *model) changes(i int) bool {
	v := o.verdicts[i]
	ended := o.ended[v.Deal]
	if v.Kind == deal.KindVoid {
		return ended == uint64(i+1)
	}
	return v.Kind == deal.KindAdjust && (ended == 0 || ended > uint64(i+1)) && o.inForce(v.Deal, i) != o.inForce(v.Deal, i+1)
}

// entries returns those of the model's trades after a position.
func (o *model) entries(trades []*client.Trade, after uint64) (entries []watchers.Entry) {
	all := make([]watchers.Entry, len(o.verdicts))
	for i, v := range o.verdicts {
		t := trades[i]
		e := watchers.Entry{Position: t.Position, TimeMs: uint64(t.Time.UnixMilli()), ID: t.ID, Void: v.Kind == deal.KindVoid, Author: v.Author, Counterparty: v.To}
		endedBy, adjusted, pending := o.standing(i)
		e.EndedBy, e.Revision, e.AmountWh, e.Pending = endedBy, adjusted.Revision, adjusted.AmountWh, pending
		accepted := o.accepted[v.Deal]
		if v.Kind == deal.KindDeal && accepted != t.Position {
			e.Repeats = accepted
		}
		all[i] = e
		if t.Position <= after || v.Author == "" && v.To == "" {
			continue
		}
		entries = append(entries, e)
		if !o.changes(i) {
			continue
		}
		for _, party := range slices.Sorted(slices.Values([]string{v.Terms.Seller, v.Terms.Buyer})) {
			switch first := o.firstHalf(i); {
			case party == v.To:
			case first >= 0:
				entries = append(entries, watchers.Entry{Position: t.Position, Counterparty: party, Amends: &all[first]})
			case accepted != 0 && accepted < t.Position:
				entries = append(entries, watchers.Entry{Position: t.Position, Counterparty: party, Amends: &all[accepted-1]})
			}
		}
	}
	return entries
}

func sameEntries(got []*watchers.Entry, want []watchers.Entry) bool {
	return slices.EqualFunc(got, want, func(a *watchers.Entry, b watchers.Entry) bool { return books.Describe(a) == books.Describe(&b) })
}

// The books keep endings in memory between reads, so this reads after every commit and every return, and as of earlier positions too.
func TestWatchersGetTheLinksThatTheRulesGiveAsTradesComeAndReturn(t *testing.T) {
	checkLinks(t, 1, func(_ *testing.T, m *markettest.Market, count int) []*client.Trade { return medley(m, count) })
}

func TestWatchersGetTheAdjustmentThatIsBilled(t *testing.T) { checkLinks(t, 3, adjustedMedley) }

func checkLinks(t *testing.T, scale int, history func(*testing.T, *markettest.Market, int) []*client.Trade) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m := markettest.New(t, names...)
		all, b := history(t, m, 150*scale), open(t, newDatabase(t), m)
		var ended, repeats, amended int
		for step, length := range []int{30, 60, 90, 90, 120, 150, 150} {
			length *= scale
			trades, before := writeOff(all[:length], func(position uint64) bool { return int(position%8) < 3-step/2 }), b.Position()
			must(t, b.Follow(t.Context(), source{m.Roster, trades}))
			must(t, b.RetryLost(t.Context(), source{m.Roster, trades}))
			news, err := b.News(t.Context(), before, b.Position())
			if want := newModel(t, m, trades).entries(trades, before); err != nil || !sameEntries(news, want) {
				t.Fatalf("the news after position %d is not the model's: %v", before, err)
			}
			for _, through := range []int{length / 2, length} {
				want := slices.DeleteFunc(newModel(t, m, trades[:through]).entries(trades, 5), func(e watchers.Entry) bool {
					return e.Author != "bob" && e.Counterparty != "bob"
				})
				page, err := b.Page(t.Context(), watchers.Span{Member: "bob", After: 5, Through: uint64(through)})
				if err != nil || page.Through != uint64(through) || !sameEntries(page.Entries, want) {
					t.Fatalf("at step %d, bob's page up to %d is not the model's: %v", step, through, err)
				}
				for _, e := range want {
					ended, repeats = ended+int(min(e.EndedBy, 1)), repeats+int(min(e.Repeats, 1))
					if e.Amends != nil {
						amended++
					}
				}
			}
		}
		if ended == 0 || repeats == 0 || amended == 0 {
			t.Errorf("the medley has %d ended deals, %d repeats and %d amended trades", ended, repeats, amended)
		}
	})
}

func TestAPartyThatWasOffTheRosterIsToldOfItsDealsChanges(t *testing.T) {
	t.Parallel()
	m := markettest.New(t, names...)
	voided, adjusted := markettest.Terms("ann", "bob", 100), markettest.Terms("ann", "bob", 200)
	trades := []*client.Trade{m.Deal(voided), m.Deal(adjusted)}
	m.Remove("ann")
	body, err := deal.AdjustBody(&adjusted, deal.Adjustment{Revision: 1, AmountWh: 50}, "metered")
	must(t, err)
	trades = markettest.Number(1, append(trades, m.Void(voided, "bob"), m.Trade(deal.Office, "bob", body))...)
	b := open(t, markettest.Databases["SQLite"](t), m, trades...)

	page, err := b.Page(t.Context(), watchers.Span{Member: "ann", After: 2, Through: 4})
	must(t, err)
	if want := newModel(t, m, trades).entries(trades, 2); len(want) != 4 || !sameEntries(page.Entries, []watchers.Entry{want[1], want[3]}) {
		t.Errorf("ann's watch has %d entries, which are not the model's", len(page.Entries))
	}
	listed, err := b.Amended(t.Context(), "ann", office.Query{After: 2}, nil, 4)
	must(t, err)
	if len(listed) != 2 || listed[0].Position != 1 || listed[0].EndedBy != 3 || listed[1].At != 4 || listed[1].Adjusted.AmountWh != 50 {
		t.Errorf("ann's listing has %+v", listed)
	}
}

func TestAnOfficeThatNeverLackedAnAdjustmentTellsTheOtherParty(t *testing.T) {
	t.Parallel()
	m := markettest.New(t, names...)
	terms := markettest.Terms("ann", "bob", 200)
	body, err := deal.AdjustBody(&terms, deal.Adjustment{Revision: 1, AmountWh: 50}, "metered")
	must(t, err)
	trades := markettest.Number(1, m.Deal(terms), m.Trade(deal.Office, "ann", body), m.Trade(deal.Office, "bob", body))
	b := open(t, markettest.Databases["SQLite"](t), m, trades...)
	for _, c := range []struct {
		member       string
		lost, cursor uint64
		want         []uint64
	}{{"ann", 3, 3, []uint64{2}}, {"ann", 3, 2, nil}, {"bob", 2, 3, []uint64{3}}, {"cho", 3, 3, nil}} {
		past := books.Past{End: 4, WrittenOff: []client.Span{{First: c.lost, Last: c.lost}}}
		if gap, err := b.Gap(t.Context(), c.member, c.cursor, past); err != nil || !slices.Equal(gap.Returned, c.want) {
			t.Errorf("with %d written off, %s is told of %v behind %d: %v", c.lost, c.member, gap.Returned, c.cursor, err)
		}
	}
}

func TestPagesCoverALongQuietSpellAndABusyOne(t *testing.T) {
	t.Parallel()
	const quiet, busy = 100 << 20, 5000
	m := markettest.New(t, names...)
	b := open(t, markettest.Databases["SQLite"](t), m)
	must(t, b.SkipTo(quiet))
	trades, verdicts := make([]*client.Trade, busy), make([]deal.Verdict, busy)
	for i := range trades {
		trades[i], verdicts[i].Author = new(client.Trade), "ann"
	}
	must(t, b.Commit(t.Context(), markettest.Number(quiet+1, trades...), verdicts))
	span, next, pages := watchers.Span{Member: "ann", Through: quiet + busy}, uint64(quiet+1), 0
	for ; span.After < span.Through; pages++ {
		page, err := b.Page(t.Context(), span)
		must(t, err)
		for _, e := range page.Entries {
			if e.Position != next {
				t.Fatalf("position %d comes in the place of %d", e.Position, next)
			}
			next++
		}
		span.After = page.Through
	}
	if next != quiet+busy+1 || pages != 3 {
		t.Errorf("%d pages end before position %d", pages, next)
	}
}

func TestAStartChecksTheFilesThatAStopMayHaveLeftShort(t *testing.T) {
	var held []proofs.Segment
	for segment := range proofs.Segment(40) {
		if segment != 5 && segment != 6 {
			held = append(held, segment)
		}
	}
	if got, want := books.Suspects(held, 2, 39), append([]proofs.Segment{5, 6, 7}, held[len(held)-16:]...); !slices.Equal(got, want) {
		t.Errorf("it checks %v, and not %v", got, want)
	}
}
