package books

import (
	"maps"
	"math"
	"slices"
	"sync"

	"tidewater.example/sealed/internal/base/recent"
)

const (
	// maxKnownEndings is the size of one generation of knownEndings. Each ending takes about 100 bytes.
	maxKnownEndings = 1 << 19
	// maxTopUp is over how many positions a delivery's endings are brought up to date, in place of being read anew.
	maxTopUp = 1 << 20
)

// knownEndings keeps the endings of the deliveries that were asked about lately. Only a whole list proves that a deal has
// no ending, and reading one for every commit and every watcher would cost more than all else that an office does.
type knownEndings struct {
	mu         sync.Mutex // also guards each endingsOf; it is never held during a query, or the news would wait for a page
	byDelivery *recent.Map[delivery, *endingsOf]
}

// An endingsOf is all endings of one delivery, as its sum has proven them.
type endingsOf struct {
	asOf    int64 // the position of the tables then
	returns int64 // their sum of returnsList, which changes whenever a row up to asOf does
	sum     int64
	ended   map[string]int64 // by deal
}

// links returns, for each trade that accepts a deal, the position that accepted it first if that is another. For each that
// accepts, voids or adjusts one, it returns the position up to through that ended it. The view must have reached through.
func (k *knownEndings) links(v *view, trades []trade, through int64) (repeats, endedBy []int64, _ error) {
	sales, err := v.salesOf(trades)
	if err != nil {
		return nil, nil, err
	}
	voided, err := v.changedBy(trades)
	if err != nil {
		return nil, nil, err
	}
	maps.Copy(sales, voided)
	maps.DeleteFunc(sales, func(_ int64, sold sale) bool { return sold.oneSided })
	ended, err := k.endedBy(v, sales, through)
	if err != nil {
		return nil, nil, err
	}
	repeats, endedBy = make([]int64, len(trades)), make([]int64, len(trades))
	for i, t := range trades {
		if sold, sells := sales[t.position]; sells && sold.position < t.position {
			repeats[i] = sold.position
		}
		endedBy[i] = ended[t.position]
	}
	return repeats, endedBy, nil
}

// changedBy returns, by the position of each void or adjustment among some trades, as much of a sale as it takes to find its deal's ending.
func (v *view) changedBy(trades []trade) (map[int64]sale, error) {
	positions := halvesAmong(trades)
	sales := make(map[int64]sale, len(positions))
	if v.trusting { // unchecked changes have no delivery, and their endings are found without it
		for _, t := range trades {
			if slices.Contains(positions, t.position) {
				sales[t.position] = sale{position: t.position, deal: t.deal}
			}
		}
		return sales, nil
	}
	changes, err := v.changesAt(sortedOnce(positions))
	for position, c := range changes {
		sales[position] = sale{position: position, deal: c.deal, delivery: c.delivery}
	}
	return sales, err
}

// endedBy returns, under the same keys as some deals, the positions up to through that ended them.
// It takes three queries at most for each class, since members choose their deliveries, and each deal may have its own.
func (k *knownEndings) endedBy(v *view, sales map[int64]sale, through int64) (map[int64]int64, error) {
	ended := make(map[int64]int64)
	if v.trusting { // unchecked rows must not outlive their view
		var end ending
		for key, sold := range sales {
			if _, err := v.rows(&end, `deal = $1 AND position <= $2`, []any{sold.deal, through}, func() { ended[key] = end.position }); err != nil {
				return nil, err
			}
		}
		return ended, nil
	}
	lists, updates := k.plan(v, sales, through)
	for class, ofClass := range updates {
		if err := v.readEndings(class, ofClass); err != nil {
			return nil, err
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for class, ofClass := range updates {
		for start, u := range ofClass {
			d := delivery{class, start}
			lists[d].take(u, v.head.position)
			k.byDelivery.Put(d, lists[d], 4+len(u.added)) // only what it has gained, or the busiest few would keep pushing each other out
		}
	}
	for key, sold := range sales {
		if position := lists[sold.delivery].ended[string(sold.deal)]; position != 0 && position <= through {
			ended[key] = position
		}
	}
	return ended, nil
}

// An endingsUpdate is the endings of one delivery after a position, which is zero if all are read.
type endingsUpdate struct {
	after int64
	sum   int64 // with those before
	added []ending
}

// take adds an update that a view at some position has proven. Another view may have added the same endings, or later ones.
func (e *endingsOf) take(u *endingsUpdate, asOf int64) {
	if e.ended == nil && len(u.added) > 0 {
		e.ended = make(map[string]int64, len(u.added))
	}
	for _, end := range u.added {
		e.ended[string(end.deal)] = end.position
	}
	if asOf > e.asOf {
		e.asOf, e.sum = asOf, u.sum
	}
}

// plan returns the endings of some deals' deliveries, and by class and start the updates that bring them up to a position.
func (k *knownEndings) plan(v *view, sales map[int64]sale, through int64) (map[delivery]*endingsOf, map[int64]map[int64]*endingsUpdate) {
	lists, updates := make(map[delivery]*endingsOf), make(map[int64]map[int64]*endingsUpdate)
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, sold := range sales {
		if lists[sold.delivery] != nil {
			continue
		}
		e, known := k.byDelivery.Get(sold.delivery)
		known = known && e.returns == v.sums.returns
		if known && e.asOf >= through {
			lists[sold.delivery] = e
			continue
		}
		if !known || len(e.ended) == 0 || v.head.position-e.asOf > maxTopUp {
			e = &endingsOf{returns: v.sums.returns}
		}
		if updates[sold.class] == nil {
			updates[sold.class] = make(map[int64]*endingsUpdate)
		}
		lists[sold.delivery], updates[sold.class][sold.start] = e, &endingsUpdate{after: e.asOf, sum: e.sum}
	}
	return lists, updates
}

// readEndings fills the updates of one class, which are by start, and proves them.
func (v *view) readEndings(class int64, updates map[int64]*endingsUpdate) error {
	var whole, partial []int64
	earliest := int64(math.MaxInt64)
	for start, u := range updates {
		if u.after == 0 {
			whole = append(whole, start)
		} else {
			partial, earliest = append(partial, start), min(earliest, u.after)
		}
	}
	var end ending
	keep := func() {
		if u := updates[end.start]; u != nil && end.position > u.after {
			u.added, u.sum = append(u.added, end), plus(u.sum, checksumOf(end.fields()...))
		}
	}
	if len(whole) > 0 {
		condition, starts := v.dialect.oneOf("start_s", whole)
		if _, err := v.rows(&end, condition+` AND class_s = $2`, []any{starts, class}, keep); err != nil {
			return err
		}
	}
	if len(partial) > 0 {
		// The sums in the condition keep either database from using the index by delivery, and so from visiting the old rows.
		condition, starts := v.dialect.oneOf("start_s + 0", partial)
		if _, err := v.rows(&end, condition+` AND class_s + 0 = $2 AND position > $3`, []any{starts, class, earliest}, keep); err != nil {
			return err
		}
	}
	var start, sum int64
	written := make(map[int64]int64)
	condition, starts := v.dialect.oneOf("minor", append(whole, partial...))
	query := `SELECT minor, sum FROM sums WHERE ` + condition + ` AND list = $2 AND major = $3 AND member = ''`
	if err := v.query(query, []any{starts, end.table(), class}, []any{&start, &sum}, func() { written[start] = sum }); err != nil {
		return err
	}
	for start, u := range updates {
		if u.sum != written[start] {
			return v.incomplete(byDelivery(&end, delivery{class, start}))
		}
	}
	return nil
}
