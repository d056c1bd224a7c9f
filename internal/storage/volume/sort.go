package volume

import (
	"bytes"
	"slices"

	"tidewater.example/sealed/internal/crypto/share"
)

// smallRun is how few trades are sorted more quickly by comparison than by another byte.
const smallRun = 48

type packedTrade struct {
	id     share.ID
	offset uint32
}

// sortTrades calls emit with runs of some trades, in the order of their IDs, whose first depth bytes must be equal.
// It is an American flag sort: it needs no memory, takes linear time whatever the IDs, and emits a run before it sorts the next.
func sortTrades(trades []packedTrade, depth int, emit func([]packedTrade)) {
	if len(trades) <= smallRun || depth == len(share.ID{}) {
		slices.SortFunc(trades, func(a, b packedTrade) int { return bytes.Compare(a.id[depth:], b.id[depth:]) })
		emit(trades)
		return
	}
	var next, end [256]int
	for i := range trades {
		end[trades[i].id[depth]]++
	}
	if end[trades[0].id[depth]] == len(trades) { // IDs begin with a time
		sortTrades(trades, depth+1, emit)
		return
	}
	for digit := 1; digit < len(end); digit++ {
		next[digit] = end[digit-1]
		end[digit] += next[digit]
	}
	start := 0
	for digit := range end {
		// Each swap places one trade. Those of a sweep do not depend on each other, so their cache misses overlap.
		for next[digit] < end[digit] {
			for i := next[digit]; i < end[digit]; i++ {
				place := &next[trades[i].id[depth]]
				trades[i], trades[*place] = trades[*place], trades[i]
				*place++
			}
		}
		if start < end[digit] {
			sortTrades(trades[start:end[digit]], depth+1, emit)
		}
		start = end[digit]
	}
}
