package books

import (
	"context"
	"database/sql"
	"math"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/office"
)

// A tally is a bill that goes through the sales of its period.
type tally struct {
	*bill
	classes []saleClass // those that have any sale, if it is for all members
}

// A saleClass is one range of an index by delivery: see classOf.
type saleClass struct {
	oneSided bool
	seconds  int64
}

// tally has do give the items of an answer that is as of a period's closing.
func (b *Books) tally(ctx context.Context, p office.Period, through uint64, do func(*tally) error) (*office.Summary, error) {
	if err := p.Check(); err != nil {
		return nil, err
	}
	return b.answer(ctx, p, through, func(r *bill) error {
		t := &tally{bill: r}
		if p.Member == "" {
			if err := b.read(ctx, t.findClasses); err != nil {
				return err
			}
		}
		if err := do(t); err != nil {
			return err
		}
		return r.countCorrections(ctx)
	})
}

// Statement gives each the lines of a period, by time and then by name. The books must have reached through.
func (b *Books) Statement(ctx context.Context, p office.Period, through uint64, each func(*office.Line) error) (*office.Summary, error) {
	return b.tally(ctx, p, through, func(t *tally) error {
		switch {
		case p.Member != "":
			return t.oneMember(ctx, each)
		case p.Interval == 0:
			return t.wholePeriod(ctx, each)
		default:
			return t.byInterval(ctx, each)
		}
	})
}

// findClasses takes those that the sales or their sums have, so that neither can hide a class by itself.
func (t *tally) findClasses(v *view) error {
	for _, of := range []*sale{{}, {oneSided: true}} {
		query := `SELECT min(class_s) FROM (SELECT min(class_s) AS class_s FROM ` + of.table() + ` WHERE class_s > $1
			UNION ALL SELECT min(major) FROM sums WHERE list = $2 AND major > $1) AS least`
		for last := int64(0); ; {
			var class sql.NullInt64
			if err := v.query(query, []any{last, of.table()}, []any{&class}, func() {}); err != nil {
				return err
			}
			if !class.Valid {
				break
			}
			if class.Int64 <= last {
				return v.damaged("an index of %s is out of order", of.table())
			}
			last = class.Int64
			t.classes = append(t.classes, saleClass{of.oneSided, last})
		}
	}
	return nil
}

// lineAt returns the start of the line that a time of the period belongs to.
func (t *tally) lineAt(at int64) int64 { return at - (at-t.period.from)%t.interval }

// poster returns a function that spreads a sale over the intervals of a window.
func (t *tally) poster(s sheet, w span) func(*sale, standing) {
	return func(sold *sale, stood standing) {
		for start := t.lineAt(max(sold.start, w.from)); start < min(sold.end, w.to); start += t.interval {
			s.post(start, sold, sold.within(span{max(start, w.from), min(start+t.interval, w.to)}, stood.wh), t.member)
		}
	}
}

// A scan selects the sales of some classes that overlap a window, and start within a span.
type scan struct {
	classes        []saleClass
	window, starts span
}

// scanOf selects all sales of some classes that overlap a window.
func scanOf(classes []saleClass, w span) scan { return scan{classes, w, span{math.MinInt64, w.to}} }

// scan gives each the selected sales that stand.
func (t *tally) scan(v *view, selected scan, each func(*sale, standing)) error {
	for _, c := range selected.classes {
		starts := span{max(selected.starts.from, selected.window.from-c.seconds+1), selected.starts.to}
		var changes map[string][]change
		var err error
		if !c.oneSided {
			changes, err = v.changes(c.seconds, starts, t.closed)
		}
		if err != nil {
			return err
		}
		sold, counts := sale{oneSided: c.oneSided}, t.closed.has
		err = v.delivered(&sold, c.seconds, starts, func() {
			if stood := standingOf(&sold, changes[string(sold.deal)], counts); stood.stands() && sold.overlaps(selected.window) {
				each(&sold, stood)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *tally) postScan(ctx context.Context, s sheet, selected scan) error {
	return t.books.read(ctx, func(v *view) error { return t.scan(v, selected, t.poster(s, selected.window)) })
}

// scanOwn gives each the member's sales that stand and overlap a window. It goes by the member's own trades, so that its cost follows those.
func (t *tally) scanOwn(ctx context.Context, w span, each func(*sale, standing)) error {
	known := newKnownChanges(t.closed)
	known.own = t.own
	for first, last := range stretches(0, t.closed.asOf, stretchBits) {
		err := t.books.read(ctx, func(v *view) error {
			own, err := v.ownPositions(t.member, first, last)
			if err != nil {
				return err
			}
			var sales []sale
			err = v.ownSales(own, func(sold *sale) {
				if sold.overlaps(w) {
					sales = append(sales, *sold)
				}
			})
			for i := 0; err == nil && i < len(sales); i++ {
				var changes []change
				changes, err = known.of(v, &sales[i])
				if stood := standingOf(&sales[i], changes, t.closed.has); stood.stands() {
					each(&sales[i], stood)
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// maxOwnLines bounds the lines of one member that a call holds in memory. A month of quarters fits.
const maxOwnLines = 4096

func (t *tally) oneMember(ctx context.Context, each func(*office.Line) error) error {
	for from := t.period.from; from < t.period.to; from += maxOwnLines * t.interval {
		s, w := make(sheet), span{from, min(from+maxOwnLines*t.interval, t.period.to)}
		if err := t.scanOwn(ctx, w, t.poster(s, w)); err != nil {
			return err
		}
		if err := s.emit(each); err != nil {
			return err
		}
	}
	return nil
}

// wholePeriod takes the days that lie within the period from the totals, and scans the rest.
func (t *tally) wholePeriod(ctx context.Context, each func(*office.Line) error) error {
	s := make(sheet)
	covered, err := t.postTotals(ctx, s)
	if err != nil {
		return err
	}
	scans := t.scansBeside(covered)
	var taken atomic.Int64
	sheets, err := inParallel(ctx, func(ctx context.Context, _ int, s sheet) (err error) {
		for next := taken.Add(1); err == nil && next <= int64(len(scans)); next = taken.Add(1) {
			err = t.postScan(ctx, s, scans[next-1])
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, part := range sheets {
		s.merge(part)
	}
	return s.emit(each)
}

// scansBeside returns scans of all in the period that the totals of some spans do not hold. It shares out the sales by their start, so that each is read once.
func (t *tally) scansBeside(covered []span) (scans []scan) {
	const share = 3 * 3600
	cut := func(classes []saleClass, w span) {
		for from := w.from; from < w.to && len(classes) > 0; from += share {
			starts := span{from, min(from+share, w.to)}
			if from == w.from {
				starts.from = math.MinInt64
			}
			scans = append(scans, scan{classes, w, starts})
		}
	}
	var short, long []saleClass
	for _, c := range t.classes {
		if c.seconds <= maxTotalledClass {
			short = append(short, c)
		} else {
			long = append(long, c)
		}
	}
	cut(long, t.period)
	from := t.period.from
	for _, w := range covered {
		cut(short, span{from, w.from})
		from = w.to
	}
	cut(short, span{from, t.period.to})
	return scans
}

// byInterval works on a few intervals at a time. All members' lines for a month would not fit in memory.
func (t *tally) byInterval(ctx context.Context, each func(*office.Line) error) error {
	window := 2 * t.interval
	for from := t.period.from; from < t.period.to; from += int64(scanners) * window {
		sheets, err := inParallel(ctx, func(ctx context.Context, i int, s sheet) error {
			w := span{from + int64(i)*window, min(from+int64(i+1)*window, t.period.to)}
			if w.from >= w.to {
				return nil
			}
			return t.postScan(ctx, s, scanOf(t.classes, w))
		})
		for _, s := range sheets {
			if err == nil {
				err = s.emit(each)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// inParallel has each scanner fill a sheet of its own.
func inParallel(ctx context.Context, fill func(ctx context.Context, scanner int, s sheet) error) ([]sheet, error) {
	sheets := make([]sheet, scanners)
	group, ctx := errgroup.WithContext(ctx)
	for i := range sheets {
		sheets[i] = make(sheet)
		group.Go(func() error { return fill(ctx, i, sheets[i]) })
	}
	return sheets, group.Wait()
}
