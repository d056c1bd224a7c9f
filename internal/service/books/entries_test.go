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
)

// entries returns those of the model's trades after a position.
func (o *model) entries(trades []*client.Trade, after uint64) (entries []watchers.Entry) {
	firstVoid := make(map[deal.ID]*watchers.Entry)
	for i, v := range o.verdicts {
		t := trades[i]
		e := watchers.Entry{Position: t.Position, TimeMs: uint64(t.Time.UnixMilli()), ID: t.ID, Void: v.Kind == deal.KindVoid, Author: v.Author, Counterparty: v.To}
		if v.Kind == deal.KindDeal || v.Kind == deal.KindVoid {
			e.EndedBy = o.ended[v.Deal]
		}
		if first := o.accepted[v.Deal]; v.Kind == deal.KindDeal && first != t.Position {
			e.Repeats = first
		}
		if v.Kind == deal.KindVoid && firstVoid[v.Deal] == nil {
			firstVoid[v.Deal] = &e
		}
		if t.Position <= after || v.Author == "" && v.To == "" {
			continue
		}
		entries = append(entries, e)
		if first := firstVoid[v.Deal]; v.Kind == deal.KindVoid && e.EndedBy == t.Position {
			entries = append(entries, watchers.Entry{Position: t.Position, Counterparty: first.Counterparty, Amends: first})
		}
	}
	return entries
}

func sameEntries(got []*watchers.Entry, want []watchers.Entry) bool {
	return slices.EqualFunc(got, want, func(a *watchers.Entry, b watchers.Entry) bool { return books.Describe(a) == books.Describe(&b) })
}

// The books keep endings in memory between reads, so this reads after every commit and every return, and as of earlier positions too.
func TestWatchersGetTheLinksThatTheRulesGiveAsTradesComeAndReturn(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m := markettest.New(t, names...)
		all, b := medley(m, 150), open(t, newDatabase(t), m)
		var ended, repeats, amended int
		for step, length := range []int{30, 60, 90, 90, 120, 150, 150} {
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
			t.Errorf("the medley has %d ended deals, %d repeats and %d amended voids", ended, repeats, amended)
		}
	})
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
