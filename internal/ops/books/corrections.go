package books

import (
	"cmp"
	"context"
	"slices"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/office"
)

// A review is the search for what later trades change in a period that was closed.
type review struct {
	period        span
	member        string // the only one that it is for, if any
	asOf, through int64
	summary       office.Summary
}

// Corrections gives each the changes that the trades after a period's AsOf, and up to through, make to that period's deals.
func (b *Books) Corrections(ctx context.Context, p office.Period, through uint64, each func(*office.Correction) error) (*office.Summary, error) {
	return b.returns.steady(func() (*office.Summary, error) { return b.corrections(ctx, p, through, each) })
}

func (b *Books) corrections(ctx context.Context, p office.Period, through uint64, each func(*office.Correction) error) (*office.Summary, error) {
	asOf, err := closedAt(p, through)
	if err != nil {
		return nil, err
	}
	r := &review{span{p.From.Unix(), p.To.Unix()}, p.Member, int64(asOf), int64(through), office.Summary{AsOf: asOf}}
	err = b.read(ctx, func(v *view) (err error) {
		if p.AsOf > 0 {
			r.summary.Recovered, err = v.returnedSince(r.asOf)
		}
		if err != nil {
			return err
		}
		return v.leftOut(r.countLeftOut)
	})
	if err != nil {
		return nil, err
	}
	for first, last := range stretches(asOf, through, runBits) {
		var page []office.Correction // so that no connection is held while a caller takes its results
		err := b.read(ctx, func(v *view) (err error) {
			page, err = r.between(v, first, last)
			return err
		})
		for i := 0; err == nil && i < len(page); i++ {
			err = each(&page[i])
		}
		if err != nil {
			return nil, err
		}
		r.summary.Corrections += uint64(len(page))
	}
	return &r.summary, nil
}

func (r *review) countLeftOut(position uint64, kind energy.Kind) {
	switch lost, closed := kind == energy.KindWrittenOff, int64(position) <= r.asOf; {
	case lost && closed:
		r.summary.Lost++
	case lost && int64(position) <= r.through:
		r.summary.LostSince++
	case closed:
		r.summary.Refused++
	}
}

func (r *review) concerns(sold *sale) bool {
	return sold.overlaps(r.period) && (r.member == "" || r.member == sold.seller || r.member == sold.buyer)
}

// between returns the corrections from one position to another of the same list: the
// new deals that still stand, and the endings of deals that were accepted before the period was closed.
func (r *review) between(v *view, first, last int64) (page []office.Correction, _ error) {
	correct := func(position int64, kind energy.Kind, sold *sale, wh int64) {
		page = append(page, office.Correction{
			Position: uint64(position), Kind: kind, Deal: deal.ID(sold.deal), Seller: sold.seller, Buyer: sold.buyer, Wh: wh, Due: sold.valueOf(wh),
		})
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
			correct(sold.position, deal.KindDeal, &sold, sold.within(r.period))
		}
	}
	var e ending
	var endings []ending
	err = v.added(&e, first, last, func() {
		if e.start < r.period.to && e.start+e.class > r.period.from {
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
			correct(e.position, energy.Kind(e.kind), &sold, -sold.within(r.period))
		}
	}
	slices.SortFunc(page, func(a, b office.Correction) int { return cmp.Compare(a.Position, b.Position) })
	return page, nil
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
