package books

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/office"
)

// A bill is the making of one answer for a period.
type bill struct {
	books             *Books
	period            span
	interval          int64   // the period's length, if it has no intervals
	member            string  // the only one that it is for, if any
	closed, corrected closing // at which the period was closed, and to which its corrections lead
	index             *index
	own               map[string][]change // the member's, unless it is for all or rows are unchecked: see readOwn
	summary           office.Summary
}

// answer has do give the items of an answer for a period, and returns its end. The books must have reached through.
func (b *Books) answer(ctx context.Context, p office.Period, through uint64, do func(*bill) error) (*office.Summary, error) {
	if asked := max(p.AsOf, p.Through); asked > through {
		return nil, code.Malformed.Errorf("position %d lies past the ledger's last trade, which is %d", asked, through)
	}
	if err := p.CheckCorrections(); err != nil {
		return nil, err
	}
	r := &bill{books: b, period: span{p.From.Unix(), p.To.Unix()}, member: p.Member}
	r.interval = cmp.Or(int64(p.Interval/time.Second), r.period.to-r.period.from)
	err := b.returns.steady(func() error {
		if err := b.read(ctx, func(v *view) error { return r.open(v, p, through) }); err != nil {
			return err
		}
		if r.own != nil {
			if err := r.readOwn(ctx); err != nil {
				return err
			}
		}
		return do(r)
	})
	if err != nil {
		return nil, err
	}
	return &r.summary, nil
}

// open finds the two closings. Each also leaves out what the office lacks, and the summary tells the caller so.
func (r *bill) open(v *view, p office.Period, last uint64) error {
	lacks, err := r.books.lacks(v)
	if err != nil {
		return err
	}
	closingAt := func(asOf uint64, without office.Positions) closing {
		spans, _ := without.Spans() // the period has been checked
		return closing{asOf, lacks.With(spans...).UpTo(asOf)}
	}
	asOf, through := p.Ends(last)
	r.closed, r.corrected = closingAt(asOf, p.Without), closingAt(through, p.StillWithout)
	if err := r.books.checkClosings(r.closed, r.corrected); err != nil {
		return err
	}
	text := func(s officeapi.Set) office.Positions { return office.Positions(s.String()) }
	r.summary = office.Summary{
		AsOf: r.closed.asOf, Without: text(r.closed.without), Through: through, StillWithout: text(r.corrected.without), Lacks: text(lacks.UpTo(through)),
		Lost: r.closed.without.Len(), Returned: r.closed.without.Minus(r.corrected.without).Len(),
		LostSince: r.corrected.without.Minus(officeapi.Through(r.closed.asOf)).Len(),
	}
	if r.member != "" && !v.trusting { // its own trades say all the rest
		r.own, r.index = make(map[string][]change), new(index)
		return nil
	}
	if err := r.countRefused(v); err != nil {
		return err
	}
	r.index, err = v.index()
	return err
}

// countRefused counts only its own for one member. Two neighbouring closings would otherwise tell it the verdict of anybody's trade.
func (r *bill) countRefused(v *view) error {
	refused, _, err := v.leftOut()
	if err != nil {
		return err
	}
	slices.Sort(refused)
	var own []int64
	var listedTo int64 // own is of the stretch that ends here
	for _, position := range refused {
		if !r.closed.has(position) {
			continue
		}
		if r.member != "" && position > listedTo {
			listedTo = lastOf(position >> stretchBits)
			if own, err = v.ownPositions(r.member, position, listedTo); err != nil {
				return err
			}
		}
		if _, isOwn := slices.BinarySearch(own, position); isOwn || r.member == "" {
			r.summary.Refused++
		}
	}
	return nil
}

// compare returns the comparison of two closings, for the bill's period and member.
func (r *bill) compare(from, to closing, known *index) *comparison {
	c := &comparison{books: r.books, from: from, to: to, period: r.period, member: r.member, own: r.own}
	c.clearOfSales, c.clearOfChanges = known.clearOf(r.period)
	return c
}

// Corrections gives each what changes in a period's deals from the closing at its AsOf to that at its Through.
func (b *Books) Corrections(ctx context.Context, p office.Period, through uint64, each func(*office.Correction) error) (*office.Summary, error) {
	return b.answer(ctx, p, through, func(r *bill) error {
		var page []office.Correction
		name := func(v *view, steps []step) (err error) {
			page, err = r.corrections(v, steps)
			return err
		}
		return r.review().walk(ctx, name, func(steps []step) (err error) {
			r.count(steps)
			for i := 0; err == nil && i < len(page); i++ {
				err = each(&page[i])
			}
			return err
		})
	})
}

// countCorrections completes the summary of an answer that does not list them.
func (r *bill) countCorrections(ctx context.Context) error {
	return r.review().walk(ctx, nil, func(steps []step) error {
		r.count(steps)
		return nil
	})
}

func (r *bill) review() *comparison {
	c := r.compare(r.closed, r.corrected, r.index)
	if len(r.corrected.without) > 0 {
		c.unmatched = r.countUnmatched
	}
	return c
}

func (r *bill) count(steps []step) {
	for _, s := range steps {
		if s.sold.oneSided {
			r.summary.OneSidedSince++
		} else {
			r.summary.Corrections++
		}
	}
}

func (r *bill) countUnmatched(v *view, position int64) error {
	trades, err := v.tradesAt(position)
	if err != nil {
		return err
	}
	if s, t := &r.summary, trades[0]; r.member == "" || r.member == string(t.author) || r.member == string(t.counterparty) {
		s.Unmatched++
		s.FirstUnmatched = min(cmp.Or(s.FirstUnmatched, uint64(position)), uint64(position))
	}
	return nil
}

// corrections returns those that some steps make to deals.
func (r *bill) corrections(v *view, steps []step) (page []office.Correction, _ error) {
	var positions []int64 // two for each correction
	for _, s := range steps {
		sold := s.sold
		if sold.oneSided {
			continue
		}
		wh := sold.within(r.period, s.after) - sold.within(r.period, s.before)
		page = append(page, office.Correction{
			Position: uint64(s.position), Kind: s.kind, Deal: deal.ID(sold.deal), Seller: sold.seller, Buyer: sold.buyer, Wh: wh, Due: sold.valueOf(wh),
			Price: sold.price, DeliveryStart: utc(sold.start), DeliveryEnd: utc(sold.end), BeforeWh: s.before, AfterWh: s.after,
		})
		positions = append(positions, s.accepted, s.position)
	}
	trades, err := v.tradesAt(positions...)
	if err != nil {
		return nil, err
	}
	for i := range page {
		page[i].Trade, page[i].By = client.ID(trades[2*i].id), client.ID(trades[2*i+1].id)
	}
	return page, nil
}

func utc(seconds int64) time.Time { return time.Unix(seconds, 0).UTC() }
