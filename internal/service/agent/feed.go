package agent

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/sealed/office"
)

// A feed stops taking news once it holds this much that no caller has acknowledged.
const (
	maxFeedItems = 2048
	maxFeedBytes = 4 << 20
)

// A feed holds the latest trades of one watch, and cuts them into pages. It keeps those that it has given
// for as long as it has room, so a caller whose answer was lost, or a second one close behind, needs no other watch.
type feed struct {
	base   uint64         // items has all the member's trades after this position, up to the cursor
	items  []*office.Item // by their Place; each is read-only, since a page may be on its way out
	bytes  int
	latest office.News // without its items

	heldAt       time.Time            // past which no page's time goes, unless it is zero: see doubtfulLosses
	acknowledged uint64               // the highest position that a caller has asked to go on from
	returned     map[uint64]*recovery // by the position of a returned trade
}

// A recovery is the return of a trade that was written off. Every cursor from the trade's position up to that moment may have passed it by.
// The feed cannot tell its callers apart, so it tells whoever asks from such a cursor.
type recovery struct {
	at    uint64          // the feed's position when it was first current after the return; one that is catching up may be behind a caller
	fixed bool            // at no longer moves
	woken map[uint64]bool // the cursors at which it has ended a wait; on an idle ledger a caller comes back with the same one
}

func newFeed(from office.Cursor) *feed {
	return &feed{base: from.Position, latest: office.News{Cursor: from}, returned: make(map[uint64]*recovery)}
}

// covers reports whether the feed has, or will get, every trade after a position.
func (f *feed) covers(after uint64) bool { return f.base <= after && after <= f.latest.Cursor.Position }

// indexAfter returns that of the first item after a position.
func (f *feed) indexAfter(position uint64) int {
	i, found := slices.BinarySearchFunc(f.items, position, func(item *office.Item, p uint64) int { return cmp.Compare(item.Place(), p) })
	if found {
		i++
	}
	return i
}

func (f *feed) take(news *office.News) {
	for _, item := range news.Items {
		if item.Returned || item.Recovered {
			f.noteReturn(item.Position)
		}
		if item.Ending() > 0 || item.EndedBy > 0 || item.Adjusted.Revision > 0 {
			f.update(item)
		}
		i := f.indexAfter(item.Place())
		if held := i > 0 && f.items[i-1].Place() == item.Place(); item.Place() > f.base && !held {
			f.items, f.bytes = slices.Insert(f.items, i, item), f.bytes+len(item.Data)
		}
	}
	for _, position := range news.Gap.Returned {
		f.noteReturn(position)
	}
	for _, r := range f.returned {
		if !r.fixed {
			r.at, r.fixed = news.Cursor.Position, news.Current
		}
	}
	f.latest = *news
	f.latest.Items = nil
	f.trim()
	if f.full() { // it takes no news now, so it cannot know that none is waiting
		f.latest.Current = false
	}
}

func (f *feed) noteReturn(position uint64) {
	f.returned[position] = &recovery{woken: make(map[uint64]bool)}
}

// update gives the held items of a deal the standing that a later one has.
func (f *feed) update(later *office.Item) {
	for i, item := range f.items {
		f.items[i] = item.After(later)
	}
}

func (f *feed) full() bool { return len(f.items) >= maxFeedItems || f.bytes >= maxFeedBytes }

// trim makes room by dropping what has been acknowledged.
func (f *feed) trim() {
	for f.full() && f.items[0].Place() <= f.acknowledged {
		f.base, f.bytes = f.items[0].Place(), f.bytes-len(f.items[0].Data)
		f.items[0] = nil
		f.items = f.items[1:]
	}
}

// page returns what the feed has after a position that it covers, and whether that holds news.
func (f *feed) page(after uint64, limit int, lapse time.Time) (p InboxPage, news bool) {
	f.acknowledged = max(f.acknowledged, after)
	p = InboxPage{Items: []*office.Item{}}
	for _, item := range f.items[f.indexAfter(after):f.indexAfter(f.latest.Cursor.Position)] {
		p.add(item, limit)
		if p.More {
			p.Time = item.Time
			break
		}
	}
	if !p.More {
		p.Cursor, p.Time = f.latest.Cursor.Position, f.latest.Time
		p.More = !f.latest.Current
	}
	p.setLosses(office.Query{After: after}.Lacks(f.latest.Losses))
	if !f.heldAt.IsZero() && p.Time.After(f.heldAt) {
		p.Time, p.TimeHeld = f.heldAt, true
	}
	news = len(p.Items) > 0 || !lapse.IsZero() && !p.Time.Before(lapse)
	for position, r := range f.returned {
		// Only the page that reaches the moment of the return tells of it, or a caller that goes back would be sent back at every page.
		if position <= after && after <= r.at && p.Cursor >= r.at {
			p.Returned = append(p.Returned, position)
			news, r.woken[after] = news || !r.woken[after], true
		}
	}
	slices.Sort(p.Returned)
	f.trim()
	return p, news
}
