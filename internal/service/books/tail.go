package books

// Some lists have rows of all members, and every member's answer needs a little of them. Reading such a list for each answer
// would let any member slow all others. So the office keeps what it has proven, and reads only the rows that have come since.

import (
	"cmp"
	"slices"
	"sync"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/net/officeapi"
)

// A tail keeps a summary of one list, as its sum has proven it up to a position. The zero value is ready.
type tail[Summary any] struct {
	mu    sync.Mutex // also guards each state; it is never held during a query
	state *tailState[Summary]
}

type tailState[Summary any] struct {
	era       era
	asOf, sum int64
	summary   Summary
}

// A tailReader reads a list's rows after a position. It returns their sum, and a function that adds them to a summary, which may have some already.
type tailReader[Summary any] func(after int64) (sum int64, add func(*Summary), _ error)

// look shows see a summary of all rows that a view has of a list, whose sum is written there. It may have later rows too.
func (t *tail[Summary]) look(v *view, of list, written int64, read tailReader[Summary], see func(*Summary)) error {
	t.mu.Lock()
	state := t.state
	if state == nil || !state.era.is(v.era) {
		state = &tailState[Summary]{era: v.era}
	}
	after, before := state.asOf, state.sum
	t.mu.Unlock()

	add := func(*Summary) {}
	if after < v.head.position {
		var sum int64
		var err error
		if sum, add, err = read(after); err != nil {
			return err
		}
		if plus(before, sum) != written && !v.trusting {
			return v.incomplete(of)
		}
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	add(&state.summary)
	if state.asOf < v.head.position {
		state.asOf, state.sum = v.head.position, written
	}
	if v.era.certain && (t.state == nil || t.state.era.rewrites < v.era.rewrites) {
		t.state = state
	}
	see(&state.summary)
	return nil
}

// lacks returns the trades that are written off, and that the tables do not have.
func (b *Books) lacks(v *view) (lacked officeapi.Set, _ error) {
	if v.head.unchecked > 0 { // rows lie past the head
		_, lacked, err := v.leftOut()
		return lacked, err
	}
	read := func(after int64) (int64, func(*officeapi.Set), error) {
		_, lost, sum, err := v.leftOutAfter(after)
		return sum, func(all *officeapi.Set) {
			if len(lost) > 0 {
				*all = all.With(lost...)
			}
		}, err
	}
	err := b.lacked.look(v, leftOutList, v.sums.leftOut, read, func(all *officeapi.Set) { lacked = *all })
	return lacked.UpTo(uint64(v.head.position)), err
}

// leftOut returns the trades that count for nothing: those that are refused or junk, and those that the books lack. It reads them all.
func (v *view) leftOut() (refused []int64, lacked officeapi.Set, _ error) {
	refused, lacked, sum, err := v.leftOutAfter(0)
	if err != nil {
		return nil, nil, err
	}
	return refused, lacked, v.checkSum(sum, leftOutList, 0)
}

func (v *view) leftOutAfter(after int64) (refused []int64, lacked officeapi.Set, sum int64, _ error) {
	var position int64
	var kind string
	var lost []client.Span
	query := `SELECT position, kind FROM trades` + v.dialect.by("trades_left_out") + ` WHERE kind IN ('refused', 'malformed', 'written_off') AND position > $1`
	err := v.query(query, []any{after}, []any{&position, &kind}, func() {
		sum = plus(sum, checksumOf(&position, &kind))
		if kind == string(energy.KindWrittenOff) {
			lost = append(lost, client.Span{First: uint64(position), Last: uint64(position)})
		} else {
			refused = append(refused, position)
		}
	})
	return refused, lacked.With(lost...), sum, err
}

// aloneByDeal has the positions of aloneList. Each takes about 120 bytes.
type aloneByDeal map[string][]int64

// aloneFor returns the voids and adjustments that were sent to one party only, of the deals that some trades are about.
func (b *Books) aloneFor(v *view, trades []trade) (map[int64]change, error) {
	read := func(after int64) (int64, func(*aloneByDeal), error) {
		var c change
		added := make(aloneByDeal)
		condition := `position IN (SELECT position FROM changes` + v.dialect.by("changes_alone") + ` WHERE alone = 1 AND sent_to IS NOT NULL AND position > $1)`
		sum, err := v.rows(&c, condition, []any{after}, func() { added[string(c.deal)] = append(added[string(c.deal)], c.position) })
		return sum, func(all *aloneByDeal) {
			if *all == nil {
				*all = make(aloneByDeal)
			}
			for id, positions := range added {
				(*all)[id] = sortedOnce(append((*all)[id], positions...))
			}
		}, err
	}
	var positions []int64
	err := b.alone.look(v, aloneList, v.sums.alone, read, func(all *aloneByDeal) {
		for _, t := range trades {
			positions = append(positions, (*all)[string(t.deal)]...)
		}
	})
	if err != nil {
		return nil, err
	}
	positions = slices.DeleteFunc(sortedOnce(positions), func(position int64) bool { return position > v.head.position })
	return v.changesAt(positions)
}

// sortedOnce sorts some values in place, and drops their repeats.
func sortedOnce[T cmp.Ordered](values []T) []T {
	slices.Sort(values)
	return slices.Compact(values)
}
