package books

// What is owed is a pure function of the trades that count. This file has that function, and no other judges a deal, for a bill or for the table endings.

import (
	"cmp"
	"slices"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/net/officeapi"
)

// A closing says which trades count: those up to a position, without some that were written off.
// It is no fact of this office's history, so all offices that have those trades give the same answers for it.
type closing struct {
	asOf    uint64
	without officeapi.Set // up to asOf
}

func (c closing) has(position int64) bool {
	return uint64(position) <= c.asOf && !c.without.Has(uint64(position))
}

func (c closing) positions() officeapi.Set { return officeapi.Through(c.asOf).Minus(c.without) }

// differences returns the positions that count in one of two closings, and not in the other.
func differences(a, b closing) officeapi.Set {
	return a.positions().Minus(b.positions()).With(b.positions().Minus(a.positions())...)
}

// A standing is what some trades make of one sale.
type standing struct {
	accepted     int64 // the first position that accepts it, or zero
	ended        int64 // the first position by which it is cancelled or void, or zero
	wh, revision int64 // of the adjustment in force, or else the signed amount and zero
}

func (s standing) stands() bool { return s.accepted != 0 && s.ended == 0 }

// owed returns the amount of the whole sale that is billed.
func (s standing) owed() int64 {
	if !s.stands() {
		return 0
	}
	return s.wh
}

// standingOf applies the rules of docs/spec/deals.md to a sale and its changes, which are in order.
func standingOf(sold *sale, changes []change, counts func(position int64) bool) standing {
	s := standing{wh: sold.wh}
	if counts(sold.position) {
		s.accepted = sold.position
	}
	for i := range changes {
		c := &changes[i]
		if !counts(c.position) {
			continue
		}
		whole := func() bool {
			return c.alone != 0 || slices.ContainsFunc(changes[:i], func(first change) bool { return c.completes(&first) && counts(first.position) })
		}
		switch energy.Kind(c.kind) {
		case deal.KindDeal:
			s.accepted = cmp.Or(s.accepted, c.position)
		case deal.KindAdjust:
			inForce := deal.Adjustment{Revision: uint64(s.revision), AmountWh: uint64(s.wh)}
			if (deal.Adjustment{Revision: uint64(c.revision), AmountWh: uint64(c.wh)}).Overrides(inForce) && whole() {
				s.wh, s.revision = c.wh, c.revision
			}
		default:
			if s.ended == 0 && whole() {
				s.ended = c.position
			}
		}
	}
	return s
}

// completes reports whether c tells one party what an earlier void or adjustment has told the other.
func (c *change) completes(first *change) bool {
	return c.kind == first.kind && c.revision == first.revision && c.wh == first.wh && c.sentTo != first.sentTo
}

// decisive sorts a deal's changes, and keeps only the first acceptance and the first cancellation that each closing has.
// The others change nothing, and a party can save any number of them.
func decisive(changes []change, closings ...closing) []change {
	if len(changes) == 1 {
		return changes
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.position, b.position) })
	changes = slices.CompactFunc(changes, func(a, b change) bool { return a.position == b.position })
	type first struct {
		kind    string
		closing int
	}
	seen := make(map[first]bool)
	return slices.DeleteFunc(changes, func(c change) bool {
		needed := c.sentTo != ""
		for i, closed := range closings {
			if closed.has(c.position) && !seen[first{c.kind, i}] {
				seen[first{c.kind, i}], needed = true, true
			}
		}
		return !needed
	})
}

// A step is what one trade changes in a sale on the way from one closing to another.
// On that way the trades in which the two differ are added or taken out in the order of their positions.
type step struct {
	position      int64
	kind          energy.Kind // the trade's, or energy.KindWrittenOff if it is taken out
	sold          *sale
	before, after int64 // the amount of the whole sale that is owed
	accepted      int64 // the position that accepts it in the first closing, or else in the second
}

// stepAt returns the step of a trade about a sale, and whether it changes what is owed.
// If the sale is the same at both ends, as when it is accepted and cancelled on the way, none of its trades does.
// One that has come to stand is not the same, even if it was then adjusted to nothing, since a later adjustment can raise it.
func stepAt(position int64, kind energy.Kind, sold *sale, changes []change, from, to closing) (_ step, changesIt bool) {
	upTo := func(last int64) int64 {
		return standingOf(sold, changes, func(p int64) bool { return p <= last && to.has(p) || p > last && from.has(p) }).owed()
	}
	first, second := standingOf(sold, changes, from.has), standingOf(sold, changes, to.has)
	s := step{position: position, kind: kind, sold: sold, before: first.owed(), after: second.owed(), accepted: cmp.Or(first.accepted, second.accepted)}
	if differs := s.before != s.after || second.stands() && !first.stands(); differs && len(changes) > 0 {
		s.before, s.after = upTo(position-1), upTo(position)
	}
	if !to.has(position) {
		s.kind = energy.KindWrittenOff
	}
	return s, s.before != s.after
}
