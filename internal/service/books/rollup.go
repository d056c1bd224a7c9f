package books

// The totals follow the other tables in the background, so that a commit, and the push that waits for it, pays nothing for them.

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/office"
)

const (
	// rollEvery is after how many positions the totals are brought up to date. A statement reads about that many deals at most.
	rollEvery = 1 << 18
	// maxRoll bounds the positions of one roll-up, and so its memory.
	maxRoll = 1 << 20
	// rollPause is the wait after a roll-up has failed.
	rollPause = 10 * time.Second
	// shards is how many rows a day's totals have at most. A late deal rewrites two of them.
	shards = 256
	// maxReach is the most seconds of delivery for which a row is noted in each day, and not in anyDay.
	maxReach = 200 * 86400
	// maxLongDays bounds the days that one roll-up adds for sales that are too long to be totalled. Any more of those are noted in
	// anyDay, or a member could add 200 rows of days with each trade.
	maxLongDays = 1024
)

// keepUp stores the members' lists and rolls up the totals, until the context ends.
func (b *Books) keepUp(ctx context.Context, log *slog.Logger) error {
	for next := uint64(rollEvery); b.awaitRollUp(ctx, next) == nil; {
		var reached uint64
		err := b.storeStretches(ctx)
		if err == nil {
			reached, err = b.rollUp(ctx, b.Position()/rollEvery*rollEvery)
		}
		if err == nil {
			next = reached + rollEvery
			continue
		}
		next = rollEvery
		if ctx.Err() == nil && !errors.Is(err, errUnsteady) && !errors.Is(err, errStretchChanged) { // Books.Watch ends the office if the database has failed
			log.Warn("failed to bring the totals and the members' lists up to date, and will try again", "error", err)
		}
		retry.Sleep(ctx, rollPause)
	}
	return ctx.Err()
}

// awaitRollUp returns once the books have reached a position, or have dropped their totals and are large enough to have any.
func (b *Books) awaitRollUp(ctx context.Context, next uint64) error {
	for b.Await(ctx, 0) == nil && ctx.Err() == nil {
		position, advanced := b.watch()
		if position >= next {
			return nil
		}
		select {
		case <-advanced:
		case <-b.totalsGone:
			next = rollEvery
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// A rollUp is the making of the next totals.
type rollUp struct {
	zone     *time.Location
	from, to closing
	days     map[int64]*rolledDay // all that there are, by their start
	latest   *rolledDay
	moved    sheet // by each day's start
	longDays int   // that were added for long sales
}

type rolledDay struct {
	day
	sales, changes []client.Span // the runs to add
}

// rollUp brings the totals towards a position that the books have reached, and returns theirs. One call runs at a time.
func (b *Books) rollUp(ctx context.Context, target uint64) (reached uint64, _ error) {
	r := &rollUp{zone: b.Zone, days: make(map[int64]*rolledDay), moved: make(sheet)}
	var rows []row
	rewrites := b.returns.ended.Load()
	err := b.returns.steady(func() error {
		if err := b.read(ctx, func(v *view) error { return r.begin(b, v, target) }); err != nil {
			return err
		}
		c := &comparison{books: b, from: r.from, to: r.to, period: anyDay, saw: r.note}
		if err := c.walk(ctx, nil, r.post); err != nil {
			return err
		}
		return b.read(ctx, func(v *view) (err error) {
			rows, err = r.rows(v)
			return err
		})
	})
	if err != nil {
		return 0, err
	}
	return r.to.asOf, b.write(ctx, func(e *edit) error {
		if b.returns.begun.Load() != rewrites { // while it waited for its turn
			return errUnsteady
		}
		return r.store(e.view, rows)
	})
}

// begin starts from nothing if the days were cut in another zone, or by other rules of this one.
func (r *rollUp) begin(b *Books, v *view, target uint64) error {
	known, err := v.index()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(known.days, func(d day) bool { return d.span != anyDay && d.span != dayOf(d.from, r.zone) }) {
		known = new(index)
	}
	for _, d := range known.days {
		r.days[d.from] = &rolledDay{day: d}
	}
	lacked, err := b.lacks(v)
	asOf := max(known.asOf, min(target, known.asOf+maxRoll))
	r.from, r.to = known.closing, closing{asOf, lacked.UpTo(asOf)}
	return err
}

// dayOf returns the day that a time is in. It is the next one if clocks have gone back over midnight, and longer if they skip a date.
func dayOf(at int64, zone *time.Location) span {
	date := time.Unix(at, 0).In(zone)
	w := span{to: office.Days(date, 0, 1, zone).From.Unix()}
	for days := 1; w.to <= at; days++ {
		w = span{w.to, max(w.to, office.Days(date, 0, days, zone).To.Unix())}
	}
	return w
}

func (r *rollUp) day(w span) *rolledDay {
	if r.days[w.from] == nil {
		r.days[w.from] = &rolledDay{day: day{span: w}}
	}
	return r.days[w.from]
}

func (r *rollUp) eachDay(reach span, do func(*rolledDay)) {
	for at := reach.from; at < reach.to; at = r.latest.to {
		if r.latest == nil || at < r.latest.from || at >= r.latest.to {
			r.latest = r.day(dayOf(at, r.zone))
		}
		do(r.latest)
	}
}

// note adds a row's run to those of the days that it may be about.
func (r *rollUp) note(seen row, reach span) {
	run := client.Span{First: runOf(positionOf(seen)), Last: runOf(positionOf(seen))}
	add := func(d *rolledDay) {
		runs := &d.sales
		if _, isChange := seen.(*change); isChange {
			runs = &d.changes
		}
		if len(*runs) == 0 || (*runs)[len(*runs)-1] != run {
			*runs = append(*runs, run)
		}
	}
	switch length, before := reach.to-reach.from, len(r.days); {
	case length <= maxTotalledClass: // its days must exist, since they have its totals
		r.eachDay(reach, add)
	case length > maxReach || r.longDays >= maxLongDays:
		add(r.day(anyDay))
	default:
		r.eachDay(reach, add)
		r.longDays += len(r.days) - before
	}
}

func (r *rollUp) post(steps []step) error {
	for i := range steps {
		if sold := steps[i].sold; sold.class <= maxTotalledClass {
			r.eachDay(span{sold.start, sold.end}, func(d *rolledDay) { r.moved.postStep(d.from, d.span, &steps[i]) })
		}
	}
	return nil
}

// rows returns those to store, the one of totalled first. It moves each day's total by what it changes, so it covers up no damage.
func (r *rollUp) rows(v *view) ([]row, error) {
	type key struct{ start, number int64 }
	members := make(map[key][]string)
	for line := range r.moved {
		k := key{line.start, int64(xxhash.Sum64String(line.member) % shards)}
		members[k] = append(members[k], line.member)
	}
	top := &totalled{position: int64(r.to.asOf), lacked: r.to.without.String()}
	rows := []row{top}
	for k, names := range members {
		old, d := shard{start: k.start, number: k.number}, r.days[k.start]
		if r.from.asOf > 0 {
			checksum, err := v.rows(&old, `start_s = $1 AND shard = $2`, []any{k.start, k.number}, func() {})
			if err != nil {
				return nil, err
			}
			d.total = plus(d.total, -checksum)
		}
		next := &shard{k.start, k.number, r.merge(&old, names)}
		rows, d.total = append(rows, next), plus(d.total, checksumOf(next.fields()...))
	}
	for _, start := range slices.Sorted(maps.Keys(r.days)) {
		d := r.days[start]
		if len(d.sales)+len(d.changes) > 0 { // as in every day whose totals have moved
			d.saleRuns, d.changeRuns = storedSet(d.saleRuns).With(d.sales...).String(), storedSet(d.changeRuns).With(d.changes...).String()
			rows = append(rows, &d.day)
		}
		top.total = plus(top.total, checksumOf(d.fields()...))
	}
	return rows, nil
}

// merge returns a shard's accounts, in the order of their names, with what some members' have moved by.
func (r *rollUp) merge(old *shard, names []string) []byte {
	slices.Sort(names)
	merged := make([]byte, 0, len(old.accounts)+32*len(names))
	takeMoved := func() {
		merged, names = appendAccount(merged, names[0], r.moved[lineKey{old.start, names[0]}]), names[1:]
	}
	old.each(func(member []byte, a *account) {
		for len(names) > 0 && names[0] < string(member) {
			takeMoved()
		}
		if len(names) > 0 && names[0] == string(member) {
			a.add(r.moved[lineKey{old.start, names[0]}])
			names = names[1:]
		}
		merged = appendAccount(merged, string(member), a)
	})
	for len(names) > 0 {
		takeMoved()
	}
	return merged
}

func (r *rollUp) store(v *view, rows []row) error {
	emptying := `DELETE FROM totalled`
	if r.from.asOf == 0 {
		emptying += `; DELETE FROM days; DELETE FROM totals`
	}
	if err := v.exec(emptying); err != nil {
		return err
	}
	byTable := make(map[string][]row)
	for _, each := range rows {
		byTable[each.table()] = append(byTable[each.table()], each)
	}
	for table, clause := range map[string]string{
		"totalled": "",
		"days":     " ON CONFLICT (start_s) DO UPDATE SET sale_runs = excluded.sale_runs, change_runs = excluded.change_runs, total = excluded.total, checksum = excluded.checksum",
		"totals":   " ON CONFLICT (start_s, shard) DO UPDATE SET accounts = excluded.accounts, checksum = excluded.checksum",
	} {
		if err := v.insertRows(byTable[table], clause); err != nil {
			return err
		}
	}
	return nil
}

func (v *view) insertRows(rows []row, clause string) error {
	if len(rows) == 0 {
		return nil
	}
	_, err := v.insertMany(rows[0].table(), clause, len(rows), func(args []any, i int) []any { return appendValues(args, rows[i]) })
	return err
}
