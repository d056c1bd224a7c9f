package client_test

import (
	"context"
	"errors"
	"iter"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/office"
)

// These tests hold a watch against a real office.

// A follower takes the news of one connection when a test asks for it.
type follower struct {
	t    *testing.T
	next func() (*office.News, error, bool)
}

func follow(t *testing.T, w *office.Watch) follower {
	next, stop := iter.Pull2(w.Follow(within(t, ample)))
	t.Cleanup(stop)
	return follower{t, next}
}

// through returns the items up to a position, once the watch is current there.
func (f follower) through(position uint64) (h hearing) {
	f.t.Helper()
	for h.last == nil || !h.last.Current || h.last.Cursor.Position < position {
		news, err, _ := f.next()
		if err != nil {
			f.t.Fatalf("after %v the watch ends with %v", h.positions(), err)
		}
		h.items, h.last = append(h.items, news.Items...), news
		if news.Outage != nil {
			f.t.Log(news.Outage)
		}
	}
	return h
}

// accept has ann save an offer of bob's under a new key.
func (g *grid) accept(offer *deal.Offer, err error) *deal.Offer {
	g.must(err)
	body, err := offer.Body()
	g.must(err)
	_, err = g.member(1).Submit(within(g.t, ample), counterparty, body)
	g.must(err)
	return offer
}

func (g *grid) propose() (*deal.Offer, error) {
	start := time.Unix(1_900_000_000, 0)
	return deal.Propose(within(g.t, ample), g.member(2), deal.Terms{Seller: "bob", Buyer: "ann", AmountWh: 1, Start: start, End: start.Add(time.Hour)})
}

func TestAWatchShowsNoRepeatedOrCancelledDealAsLive(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	first := g.accept(g.propose())
	g.accept(deal.ProposeCancel(within(t, ample), g.member(2), &first.Terms, time.Time{}))
	second, err := g.propose()
	g.accept(deal.ProposeCancel(within(t, ample), g.member(2), &second.Terms, time.Time{}))
	contact, _ := g.runOffice() // which has yet to read any of that
	f := follow(t, office.New(g.member(2), contact).Watch(office.Cursor{}))
	items := f.through(3).items

	g.accept(second, err)
	g.accept(g.accept(g.propose()), nil)
	var links []office.Links
	for _, item := range append(items, f.through(6).items...) {
		links = append(links, item.Links)
	}
	if want := []office.Links{{EndedBy: 2}, {}, {}, {EndedBy: 3}, {}, {Repeats: 5}}; !slices.Equal(links, want) {
		t.Errorf("the links are %v, not %v", links, want)
	}
}

func TestAWatchCatchesUpThroughHandoversWithOneProofOfTheTip(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Handover()
	g.Trade(1, 100)
	contact, _ := g.runOffice()
	cursor := hearUntil(t, office.New(g.member(2), contact).Watch(office.Cursor{}), current).last.Cursor
	for _, trades := range []int{0, 0, 1, 0, 1, 0, 0, 1} {
		g.Handover()
		if trades > 0 {
			g.Trade(trades, 100)
		}
	}
	m, calls := g.counted(readtest.Counterparty)
	f := follow(t, office.New(m, contact).Watch(cursor))
	missed := f.through(4).positions()
	g.Handover()
	g.Trade(1, 100)
	if live := f.through(5).positions(); !slices.Equal(missed, []uint64{2, 3, 4}) || len(live) != 1 || calls.Load() != 1 {
		t.Errorf("the watch gives %v and then %v, with %d calls to gateways", missed, live, calls.Load())
	}
}

func TestAWatchGoesByNameThroughReplacedKeys(t *testing.T) {
	t.Parallel()
	g := marketOn(newEarlierGrid(t))
	hidden := g.saveWithSpoiledTag()
	g.Trade(1, 100)
	g.rise()
	drafts, _ := g.Trade(1, 100)
	contact, _ := g.runOffice()
	thief := office.New(g.member(1), contact).Watch(office.Cursor{})
	g.replaceKeys("ann", newAnn)
	if h := hearUntil(t, thief, never); !errors.Is(h.err, client.ErrUnknownMember) || len(h.items) > 0 {
		t.Errorf("a retired key gets %v and %v", h.positions(), h.err)
	}

	items := follow(t, office.New(g.member(newAnn).Formerly(readtest.Author), contact).Watch(office.Cursor{})).through(3).items
	if len(items) != 3 || string(items[0].Data) != string(hidden.Body) || len(items[1].Data) != 100 || string(items[2].Data) != string(drafts[0].Body) {
		t.Errorf("with its former key the member gets %v", items)
	}
	items = follow(t, office.New(g.member(newAnn), contact).Watch(office.Cursor{})).through(3).items
	if len(items) != 3 || slices.ContainsFunc(items, func(item *office.Item) bool { return item.Kind != office.KindUnreadable || len(item.Data) > 0 }) {
		t.Errorf("without it the member gets %v", items)
	}
}

func TestAnOfficeCannotShowAWatcherAnothersTrade(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(1, 100)
	real, _ := g.runOffice()
	if items := follow(t, office.New(g.member(eveSeed), real).Watch(office.Cursor{})).through(1).items; len(items) > 0 {
		t.Errorf("a stranger gets %v", items)
	}
	r := g.records()
	liar := g.scriptedOffice(0, func(*officeapi.Watch) frames { return r[0] })
	if h := hearUntil(t, office.New(g.member(eveSeed), liar).Watch(office.Cursor{}), func(hearing) bool { return true }); len(h.items) > 0 || h.err == nil && len(h.outages) == 0 {
		t.Errorf("a stranger gets %v and %v", h.items, h.err)
	}
}

func TestAWatchFetchesARosterThatAPongNames(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	contact, _ := g.runOffice()
	m := g.member(2)
	w := office.New(m, contact).Watch(office.Cursor{})
	ctx, stop := context.WithCancel(within(t, ample))
	var following sync.WaitGroup
	defer following.Wait()
	defer stop()
	connected := make(chan struct{})
	following.Go(func() {
		once := sync.OnceFunc(func() { close(connected) })
		for range w.Follow(ctx) {
			once()
		}
	})
	<-connected
	g.replaceKeys("ann", newAnn)
	for m.Ledger().Roster().Number < g.inForce.Number {
		g.must(ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
}

func TestAWatchGivesATradeThatHasReturnedBehindItsCursor(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	drafts, _ := g.Trade(1, 100)
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
	ctx, path := within(t, ample), filepath.Join(t.TempDir(), "books.db")
	b, err := books.Open(ctx, path, g.Genesis.ID())
	g.must(err)
	m := g.member(settlementSeed)
	g.must(b.Follow(ctx, losingAll{m}))
	g.must(b.RetryLost(ctx, m))
	g.must(b.Close())
	contact, _ := g.runOfficeOn(path)
	h := hearUntil(t, office.New(g.member(2), contact).Watch(office.Cursor{Position: 1}), func(h hearing) bool { return len(h.items) > 0 })
	if h.err != nil || !h.items[0].Returned || string(h.items[0].Data) != string(drafts[0].Body) {
		t.Errorf("the watch gives %v and %v", h.items, h.err)
	}
}

func TestACursorIsGoodForOneMemberOfOneLedger(t *testing.T) {
	t.Parallel()
	g, other := newMarket(t), siteOn(t, readtest.New(t, 7))
	contact, _ := g.runOffice()
	cursor := hearUntil(t, office.New(g.member(1), contact).Watch(office.Cursor{}), current).last.Cursor
	for name, m := range map[string]*client.Member{"member": g.member(2), "ledger": gridOn(t, other).member(1)} {
		if h := hearUntil(t, office.New(m, contact).Watch(cursor), func(hearing) bool { return true }); !errors.Is(h.err, client.ErrBadConfig) {
			t.Errorf("the cursor of another %s gives %v", name, h.err)
		}
	}
	g.replaceKeys("ann", newAnn)
	if h := hearUntil(t, office.New(g.member(newAnn), contact).Watch(cursor), current); h.err != nil {
		t.Errorf("with the member's new key it gives %v", h.err)
	}
}

func TestAWatchGoesPastItsOwnOldTradeThatIsLost(t *testing.T) {
	t.Parallel()
	g := marketOn(newEarlierGrid(t))
	g.Trade(1, 100)
	g.rise()
	g.Trade(1, 100)
	contact, _ := g.runOffice()
	follow(t, office.New(g.member(2), contact).Watch(office.Cursor{})).through(2) // so the office has read both
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
	hiding := vice{relays: func(q *read.Query) quorum.Seats {
		if q.Secret == read.Confirmation {
			return g.Size.All()
		}
		return 1
	}}
	g.bad.set(hiding)
	g.good.set(hiding)
	items := follow(t, office.New(g.member(1), contact).Watch(office.Cursor{})).through(2).items
	if len(items) < 2 || items[0].Kind != energy.KindWrittenOff || len(items[len(items)-1].Data) != 100 {
		t.Errorf("the watch gives %v", items)
	}
}

func TestAWatchLearnsThatAVoidIsWholeWhenItsOtherHalfReturns(t *testing.T) {
	t.Parallel()
	t.Run("only that half is written off", func(t *testing.T) { returnHalfOfAVoid(t, 3) })
	t.Run("both are", func(t *testing.T) { returnHalfOfAVoid(t, 2) })
}

// returnHalfOfAVoid has an office lack the void at position 3, and then recover it. The write-off names the trades from firstLost on.
func returnHalfOfAVoid(t *testing.T, firstLost uint64) {
	t.Parallel()
	g := newMarket(t)
	void, err := deal.VoidBody(&g.accept(g.propose()).Terms, "stolen key")
	g.must(err)
	o := g.streamingOffice(sqlite(t))
	o.start()
	_, err = g.member(settlementSeed).Submit(within(t, ample), counterparty, void)
	g.must(err)
	contact := office.Contact{Address: o.address}
	follow(t, office.New(g.member(2), contact).Watch(office.Cursor{})).through(2)
	o.stop()

	_, err = g.member(settlementSeed).Submit(within(t, ample), addressOf(1), void)
	g.must(err)
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: firstLost, Last: 3}}})
	hiding := vice{relays: func(*read.Query) quorum.Seats { return 1 }}
	g.bad.set(hiding)
	g.good.set(hiding)
	o.start()
	contact.Address = o.address
	live := follow(t, office.New(g.member(2), contact).Watch(office.Cursor{Position: 2}))
	if items := live.through(3).items; slices.ContainsFunc(items, func(item *office.Item) bool { return item.Ending() > 0 }) {
		t.Fatalf("while the other half is lost the watch gives %v", items)
	}

	g.bad.set(vice{})
	g.good.set(vice{})
	g.recoverAt(o)
	g.Trade(1, 100)
	away := follow(t, office.New(g.member(2), contact).Watch(office.Cursor{Position: 3}))
	for name, f := range map[string]follower{"an open watch": live, "a new watch": away} {
		if items := f.through(4).items; !slices.ContainsFunc(items, func(item *office.Item) bool { return item.Position == 2 && item.Ending() == 3 }) {
			t.Errorf("%s gives %d items, and none says that the void is whole", name, len(items))
		}
	}

	o.stop()
	o.watching.Keep = time.Millisecond
	time.Sleep(10 * o.watching.Keep)
	g.Trade(1, 100)
	o.start()
	contact.Address = o.address
	late := office.New(g.member(2), contact).Watch(office.Cursor{Position: 3})
	late.ReadExpired = true
	told := func(h hearing) bool {
		return slices.ContainsFunc(h.items, func(item *office.Item) bool { return item.Position == 2 && item.Ending() == 3 })
	}
	if h := hearUntil(t, late, told); !told(h) {
		t.Errorf("once the proofs have expired, a watch gives %v and %v", h.positions(), h.err)
	}
}

func TestAWatchLearnsThatAVoidIsWhole(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	void, err := deal.VoidBody(&g.accept(g.propose()).Terms, "stolen key")
	g.must(err)
	contact, _ := g.runOffice()
	f := follow(t, office.New(g.member(2), contact).Watch(office.Cursor{}))
	var items []*office.Item
	for i, party := range []client.Address{counterparty, addressOf(1)} {
		items = append(items, f.through(uint64(i+1)).items...)
		_, err = g.member(settlementSeed).Submit(within(t, ample), party, void)
		g.must(err)
	}
	g.Trade(1, 100)
	items = append(items, f.through(4).items...)
	if !slices.ContainsFunc(items, func(item *office.Item) bool { return item.Ending() == 3 }) || items[1].Ending() != 0 {
		t.Errorf("the first party gets %v", items)
	}
}
