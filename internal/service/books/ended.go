package books

import (
	"maps"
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
	mu         sync.Mutex
	byDelivery *recent.Map[delivery, *endingsOf]
}

// An endingsOf is all endings of one delivery, as its sum has proven them.
type endingsOf struct {
	mu      sync.Mutex
	asOf    int64 // the position of the tables then, or zero
	returns int64 // their sum of returnsList, which changes whenever a row up to asOf does
	sum     int64
	ended   map[string]int64 // by deal
}

func (k *knownEndings) of(d delivery) *endingsOf {
	k.mu.Lock()
	defer k.mu.Unlock()
	e, known := k.byDelivery.Get(d)
	if !known {
		e = new(endingsOf)
		k.byDelivery.Put(d, e, 1)
	}
	return e
}

// charge counts only what a delivery has gained, or the busiest few would keep pushing each other out.
func (k *knownEndings) charge(d delivery, e *endingsOf, count int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.byDelivery.Put(d, e, 4+count)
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
	returns, err := v.returnsSum()
	if err != nil {
		return nil, nil, err
	}
	repeats, endedBy = make([]int64, len(trades)), make([]int64, len(trades))
	for i, t := range trades {
		sold, sells := sales[t.position]
		if !sells || sold.oneSided {
			continue
		}
		if sold.position < t.position {
			repeats[i] = sold.position
		}
		if endedBy[i], err = k.endedBy(v, &sold, through, returns); err != nil {
			return nil, nil, err
		}
	}
	return repeats, endedBy, nil
}

// returnsSum returns a number that changes whenever a trade is posted into the past.
func (v *view) returnsSum() (returns int64, _ error) {
	var part int64
	err := v.query(`SELECT sum FROM sums WHERE list = $1`, []any{returnsList.name}, []any{&part}, func() { returns = plus(returns, part) })
	return returns, err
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
	changes, err := rowsAt(v, change{}, positions)
	if err == nil && len(changes) != len(positions) {
		return nil, v.damaged("changes lacks the row of a trade")
	}
	for position, c := range changes {
		sales[position] = sale{position: position, deal: c.deal, delivery: c.delivery}
	}
	return sales, err
}

func (k *knownEndings) endedBy(v *view, sold *sale, through, returns int64) (int64, error) {
	if v.trusting { // unchecked rows must not outlive their view
		var end ending
		_, err := v.rows(&end, `deal = $1 AND position <= $2`, []any{sold.deal, through}, func() {})
		return end.position, err
	}
	e := k.of(sold.delivery)
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.asOf < through || e.returns != returns {
		before := len(e.ended)
		if err := e.update(v, sold.delivery, returns); err != nil {
			e.asOf = 0
			return 0, err
		}
		k.charge(sold.delivery, e, max(len(e.ended)-before, 0))
	}
	if position := e.ended[string(sold.deal)]; position <= through {
		return position, nil
	}
	return 0, nil
}

// update brings e to the view's position.
func (e *endingsOf) update(v *view, d delivery, returns int64) error {
	var row ending
	// The sums in the first condition keep either database from using the index by delivery, and so from visiting the old rows.
	condition, args := `class_s + 0 = $1 AND start_s + 0 = $2 AND position > $3`, []any{d.class, d.start, e.asOf}
	if e.asOf == 0 || e.returns != returns || v.head.position-e.asOf > maxTopUp {
		condition, args = `class_s = $1 AND start_s = $2`, args[:2]
		e.sum, e.ended = 0, make(map[string]int64)
	}
	added, err := v.rows(&row, condition, args, func() { e.ended[string(row.deal)] = row.position })
	if err != nil {
		return err
	}
	e.asOf, e.returns, e.sum = v.head.position, returns, plus(e.sum, added)
	return v.checkSum(e.sum, byDelivery(&row, d), d.start)
}
