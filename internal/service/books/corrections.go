package books

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/office"
)

// A review is the search for what later trades change in a period that was closed.
type review struct {
	*closing
	period  span
	member  string // the only one that it is for, if any
	through int64
	due     []office.Correction // to the deals that a comeback is about, by position; they are yet to be given
}

// Corrections gives each the changes that the trades after a period's AsOf, and up to through, make to that period's deals.
// So do earlier trades that were written off then, and have come back.
func (b *Books) Corrections(ctx context.Context, p office.Period, through uint64, each func(*office.Correction) error) (*office.Summary, error) {
	return b.returns.steady(func() (*office.Summary, error) {
		closed, err := b.closedAt(ctx, p, through)
		if err != nil {
			return nil, err
		}
		return b.corrections(ctx, p, closed, through, each)
	})
}

func (b *Books) corrections(ctx context.Context, p office.Period, closed *closing, through uint64, each func(*office.Correction) error) (*office.Summary, error) {
	r := &review{closing: closed, period: span{p.From.Unix(), p.To.Unix()}, member: p.Member, through: int64(through)}
	// give passes on a page, which ends at a position. No connection is held while a caller takes it.
	give := func(page []office.Correction, last int64) (err error) {
		for ; len(r.due) > 0 && int64(r.due[0].Position) <= last; r.due = r.due[1:] {
			page = append(page, r.due[0])
		}
		slices.SortFunc(page, inOrder)
		for i := 0; err == nil && i < len(page); i++ {
			err = each(&page[i])
		}
		r.summary.Corrections += uint64(len(page))
		return err
	}
	if err := b.read(ctx, r.reviewComebacks); err != nil {
		return nil, err
	}
	if err := give(nil, r.asOf); err != nil {
		return nil, err
	}
	for first, last := range stretches(uint64(r.asOf), through, runBits) {
		var page []office.Correction
		err := b.read(ctx, func(v *view) (err error) {
			page, err = r.between(v, first, last)
			return err
		})
		if err == nil {
			err = give(page, last)
		}
		if err != nil {
			return nil, err
		}
	}
	return &r.summary, nil
}

func inOrder(a, b office.Correction) int { return cmp.Compare(a.Position, b.Position) }

// correction returns what a trade changes by adding a deal, or else by ending it.
func (r *review) correction(position int64, kind energy.Kind, sold *sale) office.Correction {
	wh := sold.within(r.period)
	if kind != deal.KindDeal {
		wh = -wh
	}
	return office.Correction{Position: uint64(position), Kind: kind, Deal: deal.ID(sold.deal), Seller: sold.seller, Buyer: sold.buyer, Wh: wh, Due: sold.valueOf(wh)}
}

// reviewComebacks compares how each deal that a comeback is about stood at the closing with how it stands now.
func (r *review) reviewComebacks(v *view) error {
	positions := slices.Collect(maps.Keys(r.late))
	for _, d := range r.deals {
		if d.acceptance != 0 && !r.late[d.acceptance] {
			positions = append(positions, d.acceptance)
		}
	}
	trades, err := v.tradesAt(positions...)
	if err != nil {
		return err
	}
	sales, err := v.salesOf(trades)
	for position, sold := range sales {
		switch d := r.deals[string(sold.deal)]; {
		case err != nil || !r.concerns(&sold):
		case sold.oneSided:
			r.summary.OneSidedSince++
		case position == d.acceptance:
			err = r.compare(v, &sold, d.stood)
		}
	}
	slices.SortFunc(r.due, inOrder)
	return err
}

func (r *review) compare(v *view, sold *sale, stood bool) error {
	endedBy, err := v.endedBy(sold, r.through)
	if err != nil || stood == (endedBy == 0) {
		return err
	}
	cause, err := v.tradesAt(cmp.Or(endedBy, sold.position))
	if err == nil {
		r.due = append(r.due, r.correction(cause[0].position, energy.Kind(cause[0].kind), sold))
	}
	return err
}

func (r *review) concerns(sold *sale) bool {
	return sold.overlaps(r.period) && (r.member == "" || r.member == sold.seller || r.member == sold.buyer)
}

// between returns the corrections from one position to another of the same list: the
// new deals that still stand, and the endings of deals that were accepted before the period was closed.
func (r *review) between(v *view, first, last int64) (page []office.Correction, _ error) {
	correct := func(position int64, kind energy.Kind, sold *sale) {
		if r.deals[string(sold.deal)].acceptance == 0 { // or reviewComebacks has seen to it
			page = append(page, r.correction(position, kind, sold))
		}
	}
	sales, err := r.newSales(v, first, last)
	if err != nil {
		return nil, err
	}
	for _, sold := range sales {
		switch endedBy, err := v.endedBy(&sold, r.through); {
		case err != nil:
			return nil, err
		case sold.oneSided:
			r.summary.OneSidedSince++
		case endedBy == 0:
			correct(sold.position, deal.KindDeal, &sold)
		}
	}
	var e ending
	var endings []ending
	err = v.added(&e, first, last, func() {
		if v.trusting || r.lacksTrades() || e.start < r.period.to && e.start+e.class > r.period.from {
			endings = append(endings, e)
		}
	})
	if err != nil {
		return nil, err
	}
	for _, e := range endings {
		sold, err := v.endedDeal(&e)
		if err != nil {
			return nil, err
		}
		if sold.position != 0 && sold.position <= r.asOf && r.concerns(&sold) {
			correct(e.position, energy.Kind(e.kind), &sold)
		} else if sold.position == 0 && r.lacksTrades() {
			if err := r.countUnmatched(v, &e); err != nil {
				return nil, err
			}
		}
	}
	return page, nil
}

func (r *review) lacksTrades() bool { return r.summary.Lost+r.summary.LostSince > r.summary.Returned }

// countUnmatched counts the ending of a deal that the books lack, of any period: an ending's row does not give its deal's delivery exactly.
func (r *review) countUnmatched(v *view, e *ending) error {
	s := &r.summary
	trades, err := v.tradesAt(e.position)
	if err != nil {
		return err
	}
	if t := trades[0]; r.member == "" || r.member == string(t.author) || r.member == string(t.counterparty) {
		s.Unmatched++
		s.FirstUnmatched = min(cmp.Or(s.FirstUnmatched, uint64(e.position)), uint64(e.position))
	}
	return nil
}

func (r *review) newSales(v *view, first, last int64) (sales []sale, err error) {
	keep := func(sold *sale) error {
		if r.concerns(sold) {
			sales = append(sales, *sold)
		}
		return nil
	}
	if r.member != "" {
		err = v.ownSales(r.member, first, last, keep)
		return sales, err
	}
	for _, sold := range []*sale{{}, {oneSided: true}} {
		if err := v.added(sold, first, last, func() { keep(sold) }); err != nil {
			return nil, err
		}
	}
	return sales, nil
}
