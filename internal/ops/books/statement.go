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

	"tidewater.example/sealed/energy"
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
	books    *Books
	period   span
	interval int64 // the period's length, if it has no intervals
	asOf     int64
	member   string      // the only one that gets lines, if any
	classes  []saleClass // those that have any sale
}

// A saleClass is one range of an index by delivery: see classOf.
type saleClass struct {
	oneSided bool
	seconds  int64
}

// closedAt checks a period, and returns the last position that counts for it.
func closedAt(p office.Period, through uint64) (uint64, error) {
	if p.AsOf > through {
		return 0, code.Malformed.Errorf("position %d lies past the ledger's last trade, which is %d", p.AsOf, through)
	}
	return cmp.Or(p.AsOf, through), p.Check()
}

// Statement gives each the lines of a period, by time and then by name. The books must have reached through.
func (b *Books) Statement(ctx context.Context, p office.Period, through uint64, each func(*office.Line) error) (*office.Summary, error) {
	asOf, err := closedAt(p, through)
	if err != nil {
		return nil, err
	}
	t := &tally{books: b, period: span{p.From.Unix(), p.To.Unix()}, asOf: int64(asOf), member: p.Member}
	t.interval = cmp.Or(int64(p.Interval/time.Second), t.period.to-t.period.from)
	t.classes, err = b.saleClasses(ctx)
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
	return b.summarize(ctx, p, asOf, through)
}

func (b *Books) summarize(ctx context.Context, p office.Period, asOf, through uint64) (*office.Summary, error) {
	const leftOut = `SELECT kind, count(*) FROM trades WHERE kind IN ('refused', 'malformed', 'written_off') AND position <= $1 GROUP BY kind`
	s := &office.Summary{AsOf: asOf}
	var kind energy.Kind
	var count uint64
	err := b.query(ctx, leftOut, []any{int64(asOf)}, []any{&kind, &count}, func() {
		if kind == energy.KindWrittenOff {
			s.Lost = count
		} else {
			s.Refused += count
		}
	})
	if err != nil {
		return nil, err
	}
	return s, b.Corrections(ctx, p, through, func(*office.Correction) error {
		s.Corrections++
		return nil
	})
}

var saleTables = map[bool]string{false: "deals", true: "one_sided"}

func (b *Books) saleClasses(ctx context.Context) (classes []saleClass, _ error) {
	for oneSided, table := range saleTables {
		for class := (sql.NullInt64{Valid: true}); class.Valid; {
			if err := b.readers.QueryRowContext(ctx, `SELECT min(class_s) FROM `+table+` WHERE class_s > $1`, class.Int64).Scan(&class); err != nil {
				return nil, err
			}
			if class.Valid {
				classes = append(classes, saleClass{oneSided, class.Int64})
			}
		}
	}
	return classes, nil
}

// post spreads a sale over the intervals of a window.
func (t *tally) post(s sheet, w span, sold *sale, oneSided bool) {
	first := w.from + max(sold.start-w.from, 0)/t.interval*t.interval
	for start := first; start < min(sold.end, w.to); start += t.interval {
		wh := sold.within(span{start, min(start+t.interval, w.to)})
		if t.member != sold.buyer {
			add(s.account(start, sold.seller, oneSided), office.Account{SoldWh: office.SumOf(wh), Due: sold.valueOf(wh)})
		}
		if t.member != sold.seller {
			add(s.account(start, sold.buyer, oneSided), office.Account{BoughtWh: office.SumOf(wh), Due: sold.valueOf(-wh)})
		}
	}
}

// scan posts the sales that count, that end after a window's start, and that meet a condition on three parameters.
func (t *tally) scan(ctx context.Context, s sheet, w span, oneSided bool, condition string, args ...any) error {
	standing := `deals AS d LEFT JOIN endings AS e ON e.deal = d.deal AND e.position <= $4 WHERE e.deal IS NULL AND`
	if oneSided {
		standing = `one_sided AS d WHERE`
	}
	// Adding zero keeps SQLite from bounding its index by the window, where the condition has a tighter bound.
	query := `SELECT ` + saleColumns + ` FROM ` + standing + ` d.position <= $4 AND end_s > $5 AND start_s + 0 < $6 AND ` + condition
	var sold sale
	return t.books.query(ctx, query, append(args, t.asOf, w.from, w.to), sold.fields(), func() { t.post(s, w, &sold, oneSided) })
}

// scanStarts posts the sales that overlap a window and start within a span.
func (t *tally) scanStarts(ctx context.Context, s sheet, w, starts span) error {
	for _, c := range t.classes {
		condition := `class_s = $1 AND start_s >= $2 AND start_s < $3`
		if t.books.dialect == sqlite { // it would fetch the rows in the index's order, and so each page again and again
			condition = `d.position IN (SELECT position FROM ` + saleTables[c.oneSided] + ` WHERE ` + condition + `)`
		}
		err := t.scan(ctx, s, w, c.oneSided, condition, c.seconds, max(starts.from, w.from-c.seconds+1), starts.to)
		if err != nil {
			return err
		}
	}
	return nil
}

// oneMember goes by the member's own trades, so that its cost follows those.
func (t *tally) oneMember(ctx context.Context, each func(*office.Line) error) error {
	s := make(sheet)
	for first, last := range stretches(0, uint64(t.asOf), stretchBits) {
		for oneSided := range saleTables {
			if err := t.scan(ctx, s, t.period, oneSided, `d.position IN (`+ownTrades+`)`, first, last, t.member); err != nil {
				return err
			}
		}
	}
	return s.emit(each)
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
