package office

import (
	"maps"
	"time"

	"tidewater.example/sealed/deal"
)

// accepted holds the deals that a watch or an inbox has given, for as long as another trade could accept them.
// So an office cannot pass a second acceptance off as a deal of its own. The zero value is ready.
type accepted struct {
	first   map[deal.ID]acceptance
	sweepAt int
}

type acceptance struct {
	position uint64
	expires  int64 // in Unix seconds
}

// mark sets the Repeats of a verified item whose deal an earlier one has accepted.
func (a *accepted) mark(item *Item) {
	if item.Kind != deal.KindDeal {
		return
	}
	if first, given := a.first[item.Deal.ID]; given && first.position < item.Position {
		if item.Repeats == 0 {
			item.Repeats = first.position
		}
		return
	}
	if len(a.first) >= a.sweepAt {
		a.forgetExpired(item.Time)
	}
	if a.first == nil {
		a.first = make(map[deal.ID]acceptance)
	}
	a.first[item.Deal.ID] = acceptance{item.Position, item.Deal.Expires.Unix()}
}

// forgetExpired takes a block's time, which is proven.
func (a *accepted) forgetExpired(block time.Time) {
	maps.DeleteFunc(a.first, func(_ deal.ID, first acceptance) bool { return first.expires <= block.Unix() })
	a.sweepAt = 2 * len(a.first)
}
