package agent

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/office"
)

// pushed returns the item of a trade that is saved at the second of its position.
func pushed(position uint64, kind energy.Kind, of byte) *office.Item {
	details := &deal.Details{ID: deal.ID{of}, Ends: kind == deal.KindCancel}
	return &office.Item{Record: deal.Record{Position: position, Time: time.Unix(int64(position), 0), Kind: kind, Deal: details}}
}

func newsAt(position uint64, items ...*office.Item) *office.News {
	return &office.News{Items: items, Cursor: office.Cursor{Position: position}, Time: time.Unix(int64(position), 0), Current: true}
}

func TestAFeedShowsNoDealAsLiveThatItKnowsToHaveEnded(t *testing.T) {
	f := newFeed(office.Cursor{})
	f.take(newsAt(2, pushed(1, deal.KindDeal, 1), pushed(2, deal.KindDeal, 2)))
	before, _ := f.page(0, 1, time.Time{})
	f.take(newsAt(3, pushed(3, deal.KindCancel, 1)))
	after, _ := f.page(0, 2, time.Time{})
	if before.Items[0].EndedBy != 0 || after.Items[0].EndedBy != 3 || after.Items[1].EndedBy != 0 {
		t.Errorf("the deal is ended by %d and then by %d, and another by %d", before.Items[0].EndedBy, after.Items[0].EndedBy, after.Items[1].EndedBy)
	}
}

func TestAPagesTimeCoversNoTradeAfterItsCursor(t *testing.T) {
	f, lapse := newFeed(office.Cursor{}), time.Unix(8, 0)
	f.take(newsAt(7, pushed(2, deal.KindDeal, 1), pushed(5, deal.KindDeal, 2)))
	if p, _ := f.page(0, 1, lapse); p.Cursor != 2 || !p.More || p.Time.Unix() != 2 {
		t.Errorf("a full page is %+v", p)
	}
	if p, news := f.page(5, 1, lapse); news || p.Cursor != 7 || p.Time.Unix() != 7 {
		t.Errorf("an empty page is %+v, and news: %v", p, news)
	}
	f.take(newsAt(8))
	if _, news := f.page(7, 1, lapse); !news {
		t.Error("a lapse is no news")
	}
}

func TestAPageSaysThatMoreFollowUntilTheWatchHasCaughtUp(t *testing.T) {
	f, early := newFeed(office.Cursor{}), newsAt(2, pushed(2, deal.KindDeal, 1))
	early.Current = false
	f.take(early)
	first, _ := f.page(0, 9, time.Time{})
	f.take(newsAt(5, pushed(4, deal.KindDeal, 2)))
	last, _ := f.page(first.Cursor, 9, time.Time{})
	if !first.More || first.Cursor != 2 || last.More || last.Cursor != 5 {
		t.Errorf("the pages are %+v and %+v", first, last)
	}
}

func TestAFeedDropsOnlyWhatIsAcknowledgedAndOnlyForRoom(t *testing.T) {
	f := newFeed(office.Cursor{})
	for position := range uint64(maxFeedItems + 10) {
		f.take(newsAt(position+1, pushed(position+1, deal.KindDeal, 1)))
	}
	if !f.full() || !f.covers(0) {
		t.Fatalf("the feed has %d items after position %d", len(f.items), f.base)
	}
	if p, _ := f.page(100, 5, time.Time{}); p.Items[0].Position != 101 || f.full() || f.covers(10) || !f.covers(11) {
		t.Errorf("the page begins at %d, and the feed after %d", p.Items[0].Position, f.base)
	}
}

func TestACallerIsToldOfAReturnedTradeUntilItGoesOn(t *testing.T) {
	f, returned := newFeed(office.Cursor{Position: 2}), pushed(3, deal.KindDeal, 1)
	returned.Returned = true
	f.take(newsAt(5, pushed(5, deal.KindDeal, 2), returned))
	for i, wakes := range []bool{true, false} {
		if p, news := f.page(5, 9, time.Time{}); news != wakes || !slices.Equal(p.Returned, []uint64{3}) {
			t.Errorf("page %d has %v, and news: %v", i, p.Returned, news)
		}
	}
	if p, _ := f.page(2, 9, time.Time{}); len(p.Items) != 2 || p.Items[0] != returned {
		t.Errorf("a caller that goes back gets %v", p.Items)
	}
	f.take(newsAt(6))
	if p, news := f.page(6, 9, time.Time{}); news || p.Returned != nil {
		t.Errorf("a caller that has gone on is told of %v", p.Returned)
	}
}

func TestAFeedEndsADealOnceItsVoidIsWhole(t *testing.T) {
	f, whole := newFeed(office.Cursor{}), pushed(2, deal.KindVoid, 1)
	whole.Amended, whole.EndedBy = true, 4
	f.take(newsAt(3, pushed(1, deal.KindDeal, 1), pushed(2, deal.KindVoid, 1)))
	half, _ := f.page(0, 9, time.Time{})
	f.take(newsAt(5, whole))
	again, _ := f.page(0, 9, time.Time{})
	if half.Items[0].EndedBy != 0 || again.Items[0].EndedBy != 4 {
		t.Errorf("the deal is ended by %d, and then by %d", half.Items[0].EndedBy, again.Items[0].EndedBy)
	}
	if p, _ := f.page(half.Cursor, 1, time.Time{}); len(p.Items) != 1 || p.Items[0] != whole || p.Cursor != 4 {
		t.Errorf("a caller that has had the void gets %+v", p)
	}
}

func TestAFeedShowsAVoidAsWholeOnceItsOtherHalfHasReturned(t *testing.T) {
	f, whole := newFeed(office.Cursor{Position: 1}), pushed(2, deal.KindVoid, 1)
	whole.Returned, whole.EndedBy = true, 3
	f.take(newsAt(3, pushed(2, deal.KindVoid, 1)))
	f.take(newsAt(3, whole))
	told, _ := f.page(3, 9, time.Time{})
	again, _ := f.page(1, 9, time.Time{})
	if !slices.Equal(told.Returned, []uint64{2}) || len(again.Items) != 1 || again.Items[0].EndedBy != 3 {
		t.Errorf("the caller is told of %v, and then gets %+v", told.Returned, again.Items)
	}
}

func TestEveryCallerThatPassedAReturnedTradeIsTold(t *testing.T) {
	f, returned := newFeed(office.Cursor{}), pushed(1, deal.KindDeal, 1)
	returned.Returned = true
	f.take(newsAt(5, pushed(2, deal.KindDeal, 2), pushed(3, deal.KindDeal, 3), pushed(5, deal.KindDeal, 4)))
	f.take(newsAt(5, returned))
	f.take(newsAt(7, pushed(7, deal.KindDeal, 5)))
	for _, from := range []uint64{5, 3, 2} {
		var told []uint64
		for after := from; after < 7; {
			p, _ := f.page(after, 1, time.Time{})
			told, after = append(told, p.Returned...), p.Cursor
		}
		if !slices.Contains(told, 1) {
			t.Errorf("a caller that goes on from %d is told of %v", from, told)
		}
	}
}

func TestAFeedThatHasBeenFullSaysThatMoreMayFollow(t *testing.T) {
	f := newFeed(office.Cursor{})
	for position := range uint64(maxFeedItems) {
		f.take(newsAt(position+1, pushed(position+1, deal.KindDeal, 1)))
	}
	if p, _ := f.page(maxFeedItems, 9, time.Time{}); !p.More || f.full() {
		t.Errorf("the page after a full feed is %+v", p)
	}
	f.take(newsAt(maxFeedItems))
	if p, _ := f.page(maxFeedItems, 9, time.Time{}); p.More {
		t.Error("more may follow, though the watch has since called itself current")
	}
}

func TestAWatchThatIsCatchingUpTellsACallerAheadOfAReturnedTrade(t *testing.T) {
	f, returned := newFeed(office.Cursor{Position: 2}), pushed(1, deal.KindDeal, 1)
	returned.Returned = true
	early := newsAt(2, returned)
	early.Current = false
	f.take(early)
	f.take(newsAt(9, pushed(7, deal.KindDeal, 2)))
	if p, news := f.page(7, 9, time.Time{}); !news || !slices.Equal(p.Returned, []uint64{1}) {
		t.Errorf("the caller is told of %v", p.Returned)
	}
}
