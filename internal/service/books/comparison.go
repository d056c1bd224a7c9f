package books

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/net/officeapi"
)

// A comparison finds what differs between two closings. That gives a period's corrections. It also brings
// the totals from one closing to the next, and from theirs to that of a statement.
type comparison struct {
	books    *Books
	from, to closing
	period   span
	member   string              // the only one whose sales matter, if any
	own      map[string][]change // unless nil, the member's changes in both closings

	// clearOfSales and clearOfChanges are the runs, numbered from 1, that are known to have no such row in the period.
	clearOfSales, clearOfChanges officeapi.Set
	// saw, unless nil, is told the deliveries that each row may be about, even if that row changes nothing.
	saw func(r row, reach span)
	// unmatched, unless nil, is told each trade that ends or adjusts a deal, of any period, that does not count at either end.
	unmatched func(v *view, position int64) error

	differing officeapi.Set
	changes   *knownChanges
}

// runOf numbers the lists by position from 1, so that a set of positions can hold them.
func runOf(position int64) uint64 { return uint64(position)>>runBits + 1 }

// walk gives each the steps in order, a run at a time. within, unless nil, gets them first, in the view that found them.
// No connection is held while each runs.
func (c *comparison) walk(ctx context.Context, within func(*view, []step) error, each func([]step) error) error {
	c.differing, c.changes = differences(c.from, c.to), newKnownChanges(c.from, c.to)
	c.changes.own = c.own
	bits := runBits
	if c.member != "" {
		bits = stretchBits
	}
	for first, last := range c.parts(bits) {
		if c.member == "" && c.clearOfSales.Has(runOf(first)) && c.clearOfChanges.Has(runOf(first)) && c.unmatched == nil {
			continue
		}
		var steps []step
		err := c.books.read(ctx, func(v *view) (err error) {
			steps, err = c.between(v, first, last)
			if err == nil && within != nil {
				err = within(v, steps)
			}
			return err
		})
		if err == nil {
			err = each(steps)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// parts yields the first and the last differing position of each list that has any.
func (c *comparison) parts(bits int) iter.Seq2[int64, int64] {
	return func(yield func(first, last int64) bool) {
		var from, to int64
		for _, span := range c.differing {
			for first, last := range stretches(span.First-1, span.Last, bits) {
				if from != 0 && first>>bits != from>>bits {
					if !yield(from, to) {
						return
					}
					from = 0
				}
				from, to = cmp.Or(from, first), last
			}
		}
		if from != 0 {
			yield(from, to)
		}
	}
}

func (c *comparison) concerns(sold *sale) bool {
	return sold.overlaps(c.period) && (c.member == "" || c.member == sold.seller || c.member == sold.buyer)
}

// between returns the steps from one position to another of the same list.
func (c *comparison) between(v *view, first, last int64) (steps []step, _ error) {
	take := func(position int64, kind energy.Kind, sold *sale) error {
		changes, err := c.changes.of(v, sold)
		if s, changesIt := stepAt(position, kind, sold, changes, c.from, c.to); changesIt {
			steps = append(steps, s)
		}
		return err
	}
	sales, err := c.salesBetween(v, first, last)
	for i := 0; err == nil && i < len(sales); i++ {
		kind := deal.KindDeal
		if sales[i].oneSided {
			kind = energy.KindEnergy
		}
		err = take(sales[i].position, kind, &sales[i])
	}
	if err != nil {
		return nil, err
	}
	changes, err := c.changesBetween(v, first, last)
	if err != nil {
		return nil, err
	}
	changed, err := v.dealsOf(changes)
	for i := 0; err == nil && i < len(changes); i++ {
		later := &changes[i]
		sold := changed[string(later.deal)]
		if sold != nil && c.concerns(sold) {
			err = take(later.position, energy.Kind(later.kind), sold)
		}
		if err == nil && c.unmatched != nil {
			err = c.match(v, later, sold)
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.position, b.position) })
	return steps, err
}

func (c *comparison) salesBetween(v *view, first, last int64) (sales []sale, _ error) {
	keep := func(sold *sale) {
		if !c.differing.Has(uint64(sold.position)) || !c.concerns(sold) {
			return
		}
		sales = append(sales, *sold)
		if c.saw != nil {
			c.saw(sold, span{sold.start, sold.end})
		}
	}
	if c.member != "" {
		own, err := v.ownPositions(c.member, first, last)
		if err == nil {
			err = v.ownSales(own, keep)
		}
		return sales, err
	}
	if c.clearOfSales.Has(runOf(first)) {
		return nil, nil
	}
	for _, sold := range []*sale{{}, {oneSided: true}} {
		if err := v.added(sold, first, last, func() { keep(sold) }); err != nil {
			return nil, err
		}
	}
	return sales, nil
}

func (c *comparison) changesBetween(v *view, first, last int64) (changes []change, _ error) {
	var later change
	keep := func() {
		reach := span{later.start, later.start + later.class}
		if !c.differing.Has(uint64(later.position)) || !v.trusting && c.unmatched == nil && !reach.overlaps(c.period) {
			return
		}
		changes = append(changes, later)
		if c.saw != nil {
			c.saw(&later, reach)
		}
	}
	if c.own != nil {
		for _, ofDeal := range c.own {
			for _, later = range ofDeal {
				if later.position >= first && later.position <= last {
					keep()
				}
			}
		}
		return changes, nil
	}
	for first, last := range stretches(uint64(first-1), uint64(last), runBits) {
		if c.clearOfChanges.Has(runOf(first)) && c.unmatched == nil {
			continue
		}
		if err := v.added(&later, first, last, keep); err != nil {
			return nil, err
		}
	}
	return changes, nil
}

// match tells c.unmatched of a change that would alter a deal, had that deal's acceptance not been left out.
func (c *comparison) match(v *view, later *change, sold *sale) error {
	// The stand-in is accepted at a position that counts, and is larger than any adjustment.
	standIn := &sale{position: later.position, deal: later.deal, delivery: later.delivery, wh: energy.MaxAmountWh + 1}
	changes, err := c.changes.of(v, cmp.Or(sold, standIn))
	if err == nil && sold == nil && v.trusting { // unchecked changes have no delivery, and these have no deal to be found by
		var other change
		_, err = v.rows(&other, `deal = $1`, []any{later.deal}, func() { changes = append(changes, other) })
		changes = decisive(changes, c.from, c.to)
	}
	if err != nil || !c.to.has(later.position) || sold != nil && standingOf(sold, changes, c.to.has).accepted != 0 {
		return err
	}
	upTo := func(last int64) int64 {
		s := standingOf(standIn, changes, func(p int64) bool { return p <= last && c.to.has(p) || c.from.has(p) })
		s.accepted = later.position
		return s.owed()
	}
	if upTo(later.position-1) == upTo(later.position) {
		return nil
	}
	return c.unmatched(v, later.position)
}
