package books

// The table returns has no index by member, and a recovery can fill it with millions of other members' trades.
// So the office sorts it by member once, and again only for the rows that each later recovery adds.

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync/atomic"
)

// A comeback is a row of returns. It records that a written-off trade was posted after all, so that inboxes and watches
// can be told of what lies behind their cursors. No statement depends on it.
type comeback struct {
	position, postedAt int64 // the trade's, and that of the books at the time
	number             int64 // it rises in the order of posting
}

func (*comeback) table() string                               { return "returns" }
func (c *comeback) fields() []any                             { return []any{&c.position, &c.postedAt, &c.number} }
func (*comeback) enter(checksum int64, add func(list, int64)) { add(returnsList, checksum) }

// passedBy reports whether a cursor may have been given out without the trade.
func (c *comeback) passedBy(cursor int64) bool { return c.position <= cursor && c.postedAt >= cursor }

// comebacks reads them all, and returns the latest first.
func (v *view) comebacks() ([]comeback, error) {
	all, sum, err := v.comebacksAfter(math.MinInt64)
	if err != nil {
		return nil, err
	}
	return all, v.checkSum(sum, returnsList, 0)
}

// comebacksAfter returns those with higher numbers than one, the latest first, and their sum.
func (v *view) comebacksAfter(number int64) (later []comeback, sum int64, err error) {
	var c comeback
	sum, err = v.rows(&c, `number > $1`, []any{number}, func() { later = append(later, c) })
	slices.SortFunc(later, func(a, b comeback) int { return cmp.Compare(b.number, a.number) })
	return later, sum, err
}

// A comebackIndex is the table returns, as its sum has proven it. It is replaced, and never changed. Each row takes about 100 bytes.
type comebackIndex struct {
	era    era
	sum    int64
	latest int64 // the highest number

	named  map[string][]comeback // by each member that the trade names
	halves map[string][]comeback // the voids and adjustments, by each party to their deals, or anyParty
}

// knownComebacks holds the latest comebackIndex. The zero value is ready.
type knownComebacks struct{ atomic.Pointer[comebackIndex] }

// returnedTrades returns the index of a view's comebacks.
func (v *view) returnedTrades() (_ *comebackIndex, err error) {
	if v.comebackIndex == nil {
		v.comebackIndex, err = v.knownComebacks.of(v)
	}
	return v.comebackIndex, err
}

func (k *knownComebacks) of(v *view) (*comebackIndex, error) {
	known := k.Load()
	if known != nil && known.era.is(v.era) {
		return known, nil
	}
	// The known rows do not add up with the later ones if the view is older, or one of them has been replaced.
	for _, base := range []*comebackIndex{known, {latest: math.MinInt64}} {
		if base == nil {
			continue
		}
		later, sum, err := v.comebacksAfter(base.latest)
		if err != nil {
			return nil, err
		}
		if plus(base.sum, sum) != v.sums.returns {
			continue
		}
		next, err := base.with(v, later)
		if err == nil && v.head.unchecked == 0 && (known == nil || next.latest >= known.latest) {
			k.Store(next)
		}
		return next, err
	}
	return nil, v.incomplete(returnsList)
}

// with returns the index of a view, given the comebacks that x lacks, the latest first.
func (x *comebackIndex) with(v *view, later []comeback) (*comebackIndex, error) {
	next := &comebackIndex{era: v.era, sum: v.sums.returns, latest: x.latest, named: x.named, halves: x.halves}
	if len(later) == 0 {
		return next, nil
	}
	named, halves := make(map[string][]comeback), make(map[string][]comeback)
	for part := range slices.Chunk(later, maxNews) {
		positions := make([]int64, len(part))
		for i, c := range part {
			positions[i] = c.position
		}
		trades, err := v.tradesAt(positions...)
		if err != nil {
			return nil, err
		}
		changes, err := v.changesAt(halvesAmong(trades))
		if err != nil {
			return nil, err
		}
		parties, err := v.partiesByPosition(slices.Collect(maps.Values(changes)))
		if err != nil {
			return nil, err
		}
		for i, c := range part {
			for _, member := range slices.Compact(trades[i].members()) {
				named[member] = append(named[member], c)
			}
			for _, party := range parties[c.position] {
				halves[party] = append(halves[party], c)
			}
		}
	}
	next.latest, next.named, next.halves = later[0].number, joined(x.named, named), joined(x.halves, halves)
	return next, nil
}

// joined adds the lists of a map that others may be reading to those of a new one, and returns that.
func joined(shared, fresh map[string][]comeback) map[string][]comeback {
	for name, earlier := range shared {
		if later := fresh[name]; later != nil {
			earlier = slices.Concat(earlier, later)
		}
		fresh[name] = earlier
	}
	return fresh
}

// passedBy returns the positions of those of some comebacks that a cursor may have been given out without.
func passedBy(cursor uint64, lists ...[]comeback) (positions []int64) {
	for _, own := range lists {
		for _, c := range own {
			if c.passedBy(int64(cursor)) {
				positions = append(positions, c.position)
			}
		}
	}
	return positions
}
