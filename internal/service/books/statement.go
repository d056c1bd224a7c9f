package books

import (
	"cmp"
	"context"
	"database/sql"
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/office"
)

// A lineKey names one line of a statement.
type lineKey struct {
	start  int64
	member string
}

// A sheet is lines in the making.
type sheet map[lineKey]*office.Line

func (s sheet) account(start int64, member string, oneSided bool) *office.Account {
	line := s[lineKey{start, member}]
	if line == nil {
		line = &office.Line{Member: member, Start: time.Unix(start, 0).UTC()}
		s[lineKey{start, member}] = line
	}
	if oneSided {
		return &line.OneSided
	}
	return &line.Account
}

func add(to *office.Account, a office.Account) {
	to.BoughtWh.Add(a.BoughtWh)
	to.SoldWh.Add(a.SoldWh)
	to.Due.Billionths.Add(a.Due.Billionths)
}

func (s sheet) merge(other sheet) {
	for key, line := range other {
		add(s.account(key.start, key.member, false), line.Account)
		add(s.account(key.start, key.member, true), line.OneSided)
	}
}

// emit gives each the lines in order.
func (s sheet) emit(each func(*office.Line) error) error {
	for _, line := range slices.SortedFunc(maps.Values(s), func(a, b *office.Line) int {
		return cmp.Or(a.Start.Compare(b.Start), strings.Compare(a.Member, b.Member))
	}) {
		if err := each(line); err != nil {
			return err
		}
	}
	return nil
}

// A tally is the making of one statement.
type tally struct {
	*closing
	books    *Books
	period   span
	interval int64       // the period's length, if it has no intervals
	member   string      // the only one that gets lines, if any
	classes  []saleClass // those that have any sale
}

// A saleClass is one range of an index by delivery: see classOf.
type saleClass struct {
	oneSided bool
	seconds  int64
}

// closedAt checks a period, and returns the books as they count for it.
func (b *Books) closedAt(ctx context.Context, p office.Period, through uint64) (c *closing, _ error) {
	if p.AsOf > through {
		return nil, code.Malformed.Errorf("position %d lies past the ledger's last trade, which is %d", p.AsOf, through)
	}
	if err := p.Check(); err != nil {
		return nil, err
	}
	err := b.read(ctx, func(v *view) (err error) {
		c, err = v.closing(p, through)
		return err
	})
	return c, err
}

// Statement gives each the lines of a period, by time and then by name. The books must have reached through.
func (b *Books) Statement(ctx context.Context, p office.Period, through uint64, each func(*office.Line) error) (*office.Summary, error) {
	return b.returns.steady(func() (*office.Summary, error) { return b.statement(ctx, p, through, each) })
}

func (b *Books) statement(ctx context.Context, p office.Period, through uint64, each func(*office.Line) error) (*office.Summary, error) {
	closed, err := b.closedAt(ctx, p, through)
	if err != nil {
		return nil, err
	}
	t := &tally{books: b, period: span{p.From.Unix(), p.To.Unix()}, closing: closed, member: p.Member}
	t.interval = cmp.Or(int64(p.Interval/time.Second), t.period.to-t.period.from)
	err = b.read(ctx, t.findClasses)
	switch {
	case err != nil:
	case p.Member != "":
		err = t.oneMember(ctx, each)
	case p.Interval == 0:
		err = t.wholePeriod(ctx, each)
	default:
		err = t.byInterval(ctx, each)
	}
	if err != nil {
		return nil, err
	}
	return b.corrections(ctx, p, closed, through, func(*office.Correction) error { return nil })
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

// post spreads a sale over the intervals of a window.
func (t *tally) post(s sheet, w span, sold *sale) {
	first := w.from + max(sold.start-w.from, 0)/t.interval*t.interval
	for start := first; start < min(sold.end, w.to); start += t.interval {
		wh := sold.within(span{start, min(start+t.interval, w.to)})
		if t.member != sold.buyer {
			add(s.account(start, sold.seller, sold.oneSided), office.Account{SoldWh: office.SumOf(wh), Due: sold.valueOf(wh)})
		}
		if t.member != sold.seller {
			add(s.account(start, sold.buyer, sold.oneSided), office.Account{BoughtWh: office.SumOf(wh), Due: sold.valueOf(-wh)})
		}
	}
}

// scanStarts posts the sales that count, that overlap a window, and that start within a span.
func (t *tally) scanStarts(ctx context.Context, s sheet, w, starts span) error {
	return t.books.read(ctx, func(v *view) (err error) {
		for i := 0; err == nil && i < len(t.classes); i++ {
			c := t.classes[i]
			err = t.scanClass(v, s, w, c, span{max(starts.from, w.from-c.seconds+1), starts.to})
		}
		return err
	})
}

func (t *tally) scanClass(v *view, s sheet, w span, c saleClass, starts span) (err error) {
	var ended map[string]int64
	if !c.oneSided {
		ended, err = v.endings(c.seconds, starts)
	}
	if err != nil {
		return err
	}
	sold := sale{oneSided: c.oneSided}
	return v.delivered(&sold, c.seconds, starts, func() {
		if sold.overlaps(w) && t.counts(&sold, ended[string(sold.deal)]) {
			t.post(s, w, &sold)
		}
	})
}

// maxOwnLines bounds the lines of one member that a call holds in memory. A month of quarters fits.
const maxOwnLines = 4096

// oneMember goes by the member's own trades, so that its cost follows those.
func (t *tally) oneMember(ctx context.Context, each func(*office.Line) error) error {
	for from := t.period.from; from < t.period.to; from += maxOwnLines * t.interval {
		s, w := make(sheet), span{from, min(from+maxOwnLines*t.interval, t.period.to)}
		for first, last := range stretches(0, uint64(t.asOf), stretchBits) {
			if err := t.books.read(ctx, func(v *view) error { return t.scanOwn(v, s, w, first, last) }); err != nil {
				return err
			}
		}
		if err := s.emit(each); err != nil {
			return err
		}
	}
	return nil
}

func (t *tally) scanOwn(v *view, s sheet, w span, first, last int64) error {
	return v.ownSales(t.member, first, last, func(sold *sale) error {
		if !sold.overlaps(w) {
			return nil
		}
		endedBy, err := v.endedBy(sold, t.asOf)
		if err == nil && t.counts(sold, endedBy) {
			t.post(s, w, sold)
		}
		return err
	})
}

// wholePeriod shares out the sales by their start, so that each is read once.
func (t *tally) wholePeriod(ctx context.Context, each func(*office.Line) error) error {
	const share = 6 * 3600
	var taken atomic.Int64
	sheets, err := inParallel(ctx, func(ctx context.Context, _ int, s sheet) error {
		for {
			from := t.period.from + taken.Add(share) - share
			if from >= t.period.to {
				return nil
			}
			starts := span{from, min(from+share, t.period.to)}
			if from == t.period.from {
				starts.from = math.MinInt64
			}
			if err := t.scanStarts(ctx, s, t.period, starts); err != nil {
				return err
			}
		}
	})
	if err != nil {
		return err
	}
	for _, s := range sheets[1:] {
		sheets[0].merge(s)
	}
	return sheets[0].emit(each)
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
			return t.scanStarts(ctx, s, w, span{math.MinInt64, w.to})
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
