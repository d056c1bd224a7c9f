package books

// Reading a commit back for its news would take half as long as the commit, and every watcher would wait for that.
// So each commit leaves its postings in memory. The tables are read only if those are gone, or may no longer be true.

import (
	"slices"
	"sync"
)

// maxUnannounced bounds the postings that wait for their news. Each takes about 500 bytes.
const maxUnannounced = 1 << 16

// unannounced holds the postings that are committed, and that no news has had yet. The zero value is ready.
type unannounced struct {
	mu       sync.Mutex
	postings []*posting // consecutive
	era      era        // in which they were committed
}

// add takes those of a commit, and the rows of the acceptances among them that were not their deals' first.
func (u *unannounced) add(batch []*posting, repeats []row, in era) {
	for _, repeat := range repeats {
		if i := positionOf(repeat) - batch[0].trade.position; i >= 0 && i < int64(len(batch)) {
			batch[i].repeats = true
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	last := len(u.postings) - 1
	if last < 0 || !in.is(u.era) || u.postings[last].trade.position+1 != batch[0].trade.position {
		u.postings, u.era = nil, in
	}
	u.postings = append(u.postings, batch...)
	u.drop(len(u.postings) - maxUnannounced)
}

// drop forgets so many of the earliest postings, as far as there are any.
func (u *unannounced) drop(count int) {
	count = min(max(count, 0), len(u.postings))
	clear(u.postings[:count])
	u.postings = u.postings[count:]
}

// take returns the postings after one position and up to another, unless it lacks some, or a view may differ from them. It forgets them.
func (u *unannounced) take(v *view, after, through uint64) (taken []*posting) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.postings) == 0 {
		return nil
	}
	first := u.postings[0].trade.position
	from, to := int(int64(after)+1-first), int(int64(through)+1-first)
	if v.era.is(u.era) && from >= 0 && to <= len(u.postings) {
		taken = slices.Clone(u.postings[from:to])
	}
	u.drop(to)
	return taken
}

// latestTrades is view.tradesBetween for a news. The view then finds those trades' sales with no query.
func (b *Books) latestTrades(v *view, after, through uint64) ([]trade, error) {
	v.posted = b.unannounced.take(v, after, through)
	if len(v.posted) == 0 {
		return v.tradesBetween(after, through)
	}
	trades := make([]trade, len(v.posted))
	for i, p := range v.posted {
		trades[i] = p.trade
	}
	return trades, nil
}

// postedSale returns the sale that the trade at a position has added to the tables, if the view has that in memory.
func (v *view) postedSale(position int64) *sale {
	if len(v.posted) == 0 {
		return nil
	}
	i := position - v.posted[0].trade.position
	if i < 0 || i >= int64(len(v.posted)) || v.posted[i].repeats {
		return nil
	}
	return &v.posted[i].sale
}
