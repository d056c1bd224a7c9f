package books

// The totals are each member's account for each day, as of one closing. A statement adds up its days, and then goes from
// that closing to its own as corrections do. So it reads no deal of a day that is totalled, and its cost follows the members.
//
// They are proven as a tree is. The one row of totalled has the sum of the checksums of days, and each day has that of its totals.
// They can be made again from the other tables, and are if totalled is empty, as it is after every change to an earlier trade.
// See journal/totals-by-day.md.

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/office"
)

const (
	// maxTotalledClass is the longest class of sales that the totals hold, which is 16 hours.
	// A longer sale would be written to many days, and there are few of them, so statements scan those.
	maxTotalledClass = 57600
	// maxTotalsLag is by how many positions the totals may trail a statement. Past that, it is faster to scan the period.
	maxTotalsLag = 1 << 23
)

// A totalled is the one row of its table.
type totalled struct {
	position int64
	lacked   string // with position, the closing of the totals
	total    int64  // of the checksums of days
}

func (*totalled) table() string                  { return "totalled" }
func (t *totalled) fields() []any                { return []any{&t.position, &t.lacked, &t.total} }
func (*totalled) enter(int64, func(list, int64)) {}

// A day is a row of days.
type day struct {
	span
	saleRuns, changeRuns string // the runs that have a row which may be about this day
	total                int64  // of the checksums of its totals
}

// anyDay is the key in days of the rows that reach over too many days to be noted in each.
var anyDay = span{math.MinInt64, math.MaxInt64}

func (*day) table() string                  { return "days" }
func (d *day) fields() []any                { return []any{&d.from, &d.to, &d.saleRuns, &d.changeRuns, &d.total} }
func (*day) enter(int64, func(list, int64)) {}

// A shard is a row of totals: the accounts of some members for one day.
type shard struct {
	start, number int64
	accounts      []byte
}

func (*shard) table() string                  { return "totals" }
func (s *shard) fields() []any                { return []any{&s.start, &s.number, &s.accounts} }
func (*shard) enter(int64, func(list, int64)) {}

// appendAccount appends a name, a byte with a bit for each sum that is not zero, and those sums.
func appendAccount(data []byte, member string, a *account) []byte {
	data = append(binary.AppendUvarint(data, uint64(len(member))), member...)
	present := len(data)
	data = append(data, 0)
	for i, sum := range a {
		if high, low := sum.Words(); sum != (office.Sum{}) {
			data[present] |= 1 << i
			data = binary.AppendVarint(binary.AppendVarint(data, int64(low)), high-int64(low)>>63)
		}
	}
	return data
}

// each decodes a shard that has matched its checksum.
func (s *shard) each(do func(member []byte, a *account)) {
	data := s.accounts
	number := func() int64 {
		n, size := binary.Varint(data)
		data = data[size:]
		return n
	}
	for a := new(account); len(data) > 0; *a = (account{}) {
		length, size := binary.Uvarint(data)
		end := size + int(length)
		member, present := data[size:end], data[end]
		data = data[end+1:]
		for i := range a {
			if present>>i&1 == 1 {
				low := number()
				a[i] = office.SumOfWords(number()+low>>63, uint64(low))
			}
		}
		do(member, a)
	}
}

// An index is the tables totalled and days. With no totals it is of the closing that has no trade.
type index struct {
	closing
	days []day // in order
}

func (v *view) index() (*index, error) {
	var top totalled
	var d day
	known := new(index)
	if v.trusting {
		return known, nil
	}
	count := 0
	if _, err := v.rows(&top, `true`, nil, func() { count++ }); err != nil || count == 0 {
		return known, err
	}
	sum, err := v.rows(&d, `true`, nil, func() { known.days = append(known.days, d) })
	if err == nil && (count > 1 || sum != top.total || top.position > v.head.position) {
		err = v.damaged("totalled and days do not agree with each other, or with office")
	}
	slices.SortFunc(known.days, func(a, b day) int { return cmp.Compare(a.from, b.from) })
	known.closing = closing{uint64(top.position), storedSet(top.lacked)}
	return known, err
}

// dropTotals leaves the rows of days and totals, which nothing reads now, to the next roll-up.
func (v *view) dropTotals() error { return v.exec(`DELETE FROM totalled`) }

// storedSet reads text that has matched its checksum.
func storedSet(text string) officeapi.Set {
	set, _ := officeapi.ParseSet(text)
	return set
}

// clearOf returns the runs that have no sale that is about a period, and those that have no such change.
func (x *index) clearOf(period span) (ofSales, ofChanges officeapi.Set) {
	var sales, changes []client.Span
	for _, d := range x.days {
		if d.overlaps(period) {
			sales, changes = append(sales, storedSet(d.saleRuns)...), append(changes, storedSet(d.changeRuns)...)
		}
	}
	known := officeapi.Through(runOf(int64(x.asOf)+1) - 1)
	return known.Minus(officeapi.Set{}.With(sales...)), known.Minus(officeapi.Set{}.With(changes...))
}

// postTotals posts the short sales of the whole days that the totals have within the period, and returns those days, joined where they touch.
func (t *tally) postTotals(ctx context.Context, s sheet) (covered []span, _ error) {
	var known *index
	err := t.books.read(ctx, func(v *view) (err error) {
		if known, err = v.index(); err != nil || known.asOf+maxTotalsLag < t.closed.asOf {
			return err
		}
		for _, d := range known.days {
			if d.from < t.period.from || d.to > t.period.to {
				continue
			}
			if last := len(covered) - 1; last >= 0 && covered[last].to == d.from {
				covered[last].to = d.to
			} else {
				covered = append(covered, d.span)
			}
			if err := v.postDay(s, t.period.from, &d); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil || len(covered) == 0 {
		return nil, err
	}
	return covered, t.compare(known.closing, t.closed, known).walk(ctx, nil, func(steps []step) error {
		for i := range steps {
			for _, w := range covered {
				if sold := steps[i].sold; sold.class <= maxTotalledClass && sold.overlaps(w) {
					s.postStep(t.period.from, w, &steps[i])
				}
			}
		}
		return nil
	})
}

// postDay adds a day's totals to the lines of a start.
func (v *view) postDay(s sheet, start int64, d *day) error {
	var part shard
	sum, err := v.rows(&part, `start_s = $1`, []any{d.from}, func() {
		part.each(func(member []byte, a *account) { s.account(lineKey{start, string(member)}).add(a) })
	})
	if err == nil && sum != d.total {
		return v.damaged("the totals of a day are not all those that were written")
	}
	return err
}
