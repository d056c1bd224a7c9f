package books

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/base/code"
)

// An edit is a transaction that writes. It moves each list's sum by what it adds and
// removes, and never computes one from the tables, so no later write covers up damage.
type edit struct {
	*view
	changes   map[list]int64
	voids     knownVoids
	repeats   []row  // the changes for the acceptances that deals has not taken
	committed func() // unless nil, it is called once the edit is, and before anybody is told
}

func newEdit(v *view) *edit { return &edit{view: v, changes: make(map[list]int64)} }

// write runs an edit of tables that stand where this office left them.
func (b *Books) write(ctx context.Context, do func(*edit) error) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	position := int64(b.Position())
	last := b.lastHead.Load()
	var e *edit
	err := b.transact(ctx, b.writer, maxSilence, func(v *view) error {
		if err := v.checkHead(b.ledger[:], position); err != nil {
			return err
		}
		if v.head.position != position {
			return code.BadConfig.Errorf("database: its position has changed, so another office writes to it; run one office, and start it again")
		}
		if err := v.checkUnchanged(last); err != nil {
			return err
		}
		e = newEdit(v)
		if err := do(e); err != nil {
			return err
		}
		b.lastHead.Store(nil)
		return e.storeSums()
	})
	if err != nil {
		b.lastHead.Store(last)
	} else {
		b.lastHead.Store(new(e.head))
		if e.committed != nil {
			e.committed()
		}
		b.unchecked.Store(uint64(e.head.unchecked))
		b.advance(uint64(e.head.position))
	}
	return err
}

// commit adds consecutive trades and moves the position past them, in one transaction.
func (b *Books) commit(ctx context.Context, batch []*posting) error {
	first, last := batch[0].trade.position, batch[len(batch)-1].trade.position
	err := b.write(ctx, func(e *edit) error {
		var listing sync.WaitGroup // beside the database's work
		defer listing.Wait()
		listing.Go(func() {
			for _, p := range batch {
				b.members.add(&p.trade)
			}
		})
		if e.head.unchecked > 0 {
			if err := e.replaceUnchecked(batch); err != nil {
				return err
			}
		} else {
			in := b.returns.era()
			e.voids, b.voids = b.voids.forCommit(in, first), knownVoids{} // an edit that fails leaves none
			e.committed = func() {
				b.voids = e.voids
				b.unannounced.add(batch, e.repeats, in)
			}
		}
		if err := e.post(batch); err != nil {
			return err
		}
		e.head.position = last
		if last >= e.head.unchecked {
			e.head.unchecked = 0
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("adding trades %d to %d: %w", first, last, err)
	}
	return nil
}

// post adds the rows of some trades, which are in order.
func (e *edit) post(batch []*posting) error {
	tables := make(map[string][]row)
	add := func(r row) { tables[r.table()] = append(tables[r.table()], r) }
	for _, p := range batch {
		add(&p.trade)
		var enders []change // the trades that may end its deal together with this one
		switch energy.Kind(p.trade.kind) {
		case deal.KindDeal, energy.KindEnergy:
			add(&p.sale)
		case deal.KindCancel:
			enders = []change{*p.change}
		case deal.KindVoid:
			sent := void{position: p.trade.position, deal: p.trade.deal, reason: p.change.reason, sentTo: string(p.trade.counterparty), delivery: p.sale.delivery}
			add(&sent)
			others, err := e.voids.add(e.view, sent)
			if err != nil {
				return err
			}
			enders = decisive(append(others, *p.change))
		}
		if p.change != nil {
			add(p.change)
		}
		stood := standingOf(&p.sale, enders, func(int64) bool { return true })
		end := ending{position: stood.ended, deal: p.trade.deal, kind: p.trade.kind, delivery: p.sale.delivery}
		switch {
		case end.position < p.trade.position: // there is none, or it has its row
		case p.trade.position > e.head.position:
			add(new(end))
		default: // the ending of a trade that has returned may be at a later trade's position, and so out of order
			if err := e.insert([]row{new(end)}); err != nil {
				return err
			}
		}
	}
	for _, rows := range tables {
		if err := e.insert(rows); err != nil {
			return err
		}
	}
	return e.insert(e.repeats)
}

// insert adds rows of one table, in order. In a table that has each deal once, a deal's first row stays.
// Two indexes see to that, so that a deal counts once even if one of them is damaged.
func (e *edit) insert(rows []row) error {
	if len(rows) == 0 {
		return nil
	}
	added, err := e.addRows(rows)
	for i := 0; err == nil && i < len(rows); i++ {
		if added == len(rows) {
			e.count(rows[i], 1)
		} else if i%maxInsert == 0 {
			err = e.sortOut(rows[i:min(i+maxInsert, len(rows))])
		}
	}
	return err
}

// addRows returns how many of the rows their table has taken.
func (v *view) addRows(rows []row) (added int, _ error) {
	if v.dialect == postgres && len(rows) >= leastCopy {
		copies, err := v.mayCopy()
		if err != nil {
			return 0, err
		}
		if copies {
			return v.copyRows(rows)
		}
	}
	clause := ""
	if uniqueDeal(rows[0]) != nil {
		clause = " ON CONFLICT DO NOTHING"
	}
	return v.insertMany(rows[0].table(), clause, len(rows), func(args []any, i int) []any { return appendValues(args, rows[i]) })
}

// sortOut counts those of some rows that their table has taken, and has each of the others meet the row that kept it out.
func (e *edit) sortOut(rows []row) error {
	var position int64
	taken := make(map[int64]bool)
	bounds := []any{positionOf(rows[0]), positionOf(rows[len(rows)-1])}
	err := e.query(`SELECT position FROM `+rows[0].table()+` WHERE position BETWEEN $1 AND $2`, bounds, []any{&position}, func() { taken[position] = true })
	if err != nil {
		return err
	}
	var refused []row
	for _, r := range rows {
		// Up to the head's position, the ending that is there may be an older one.
		_, ends := r.(*ending)
		if position := positionOf(r); taken[position] && (position > e.head.position || !ends) {
			e.count(r, 1)
		} else {
			refused = append(refused, r)
		}
	}
	return e.meetRivals(refused)
}

// meetRivals takes rows that their table has refused. A member can repeat an acceptance as often as it likes, so it asks about all at once.
func (e *edit) meetRivals(refused []row) error {
	if len(refused) == 0 {
		return nil
	}
	ids := make([][]byte, len(refused))
	for i, r := range refused {
		ids[i] = uniqueDeal(r)
	}
	rival, reader := e.rivalOf(refused[0])
	first := make(map[string]int64)
	condition, argument := e.dialect.amongDeals(ids)
	_, err := reader.rows(rival, condition, []any{argument}, func() { first[string(uniqueDeal(rival))] = positionOf(rival) })
	for i := 0; err == nil && i < len(refused); i++ {
		if position := first[string(ids[i])]; position != 0 && position <= positionOf(refused[i]) {
			e.noteRepeat(refused[i])
		} else {
			err = e.displace(refused[i])
		}
	}
	return err
}

// rivalOf returns a blank row of the same table as one, and the view that reads those, which may be unchecked.
func (e *edit) rivalOf(r row) (blank row, reader *view) {
	blank, reader = new(sale), new(*e.view)
	if _, ends := r.(*ending); ends {
		blank = new(ending)
	}
	reader.trusting = e.head.unchecked > 0
	return blank, reader
}

// displace puts a deal's row in the place of the one that its table has, if that has a later position.
// Only a trade that was written off and has returned can come before a row that is there already.
func (e *edit) displace(r row) error {
	rival, reader := e.rivalOf(r)
	_, err := reader.rows(rival, `deal = $1`, []any{uniqueDeal(r)}, func() {})
	switch position := positionOf(rival); {
	case err != nil:
		return err
	case position == 0:
		return e.damaged("the indexes of %s disagree about the deal of trade %d", r.table(), positionOf(r))
	case position <= positionOf(r):
		e.noteRepeat(r)
		return nil
	case position <= e.head.position: // a later one is unchecked, and is yet to be posted
		e.noteRepeat(rival)
	}
	if err := e.remove(rival); err != nil {
		return err
	}
	e.count(r, 1)
	_, err = e.insertMany(r.table(), "", 1, func(args []any, _ int) []any { return appendValues(args, r) })
	return err
}

// noteRepeat keeps an acceptance that is not its deal's first. It counts in a closing that leaves out the first.
func (e *edit) noteRepeat(r row) {
	if sold, accepts := r.(*sale); accepts && !e.trusting {
		e.repeats = append(e.repeats, sold.repeatAt(sold.position))
	}
}

// remove deletes some rows of one table.
func (e *edit) remove(rows ...row) error {
	positions := make([]int64, len(rows))
	for i, r := range rows {
		positions[i] = positionOf(r)
		if positions[i] <= e.head.position { // a later one is unchecked, and in no sum
			e.count(r, -1)
		}
	}
	condition, argument := e.dialect.among(positions)
	return e.exec(`DELETE FROM `+rows[0].table()+` WHERE `+condition, argument)
}

// replace puts a row in the place of one at the same position, in a table that may have a deal more than once.
func (e *edit) replace(old, next row) error {
	if err := e.remove(old); err != nil {
		return err
	}
	return e.insert([]row{next})
}

// count adds a row to the sums of its lists, or with a sign of -1 takes it out.
func (e *edit) count(r row, sign int64) {
	var checksum int64
	if _, isTrade := r.(*trade); !isTrade { // whose list has no use for it
		checksum = checksumOf(r.fields()...)
	}
	r.enter(checksum, func(l list, term int64) { e.changes[l] = plus(e.changes[l], sign*term) })
}

func (e *edit) storeSums() error {
	var total int64
	for l, change := range e.changes {
		if l != returnsList {
			total = plus(total, change)
		}
	}
	e.changes[totalList], e.head.total = total, plus(e.head.total, total)
	lists := slices.SortedFunc(maps.Keys(e.changes), func(a, b list) int { // near the key's order, so that few pages are in use at once
		return cmp.Or(cmp.Compare(a.major, b.major), cmp.Compare(a.minor, b.minor), strings.Compare(a.member, b.member))
	})
	clause := fmt.Sprint(" ON CONFLICT (list, major, member, minor) DO UPDATE SET sum = (sums.sum + excluded.sum) % ", int64(modulus))
	_, err := e.insertMany("sums", clause, len(lists), func(args []any, i int) []any {
		l := lists[i]
		return append(args, l.name, l.major, l.member, l.minor, e.changes[l])
	})
	if err != nil {
		return err
	}
	return e.storeHead()
}

func (v *view) storeHead() error {
	return v.exec(`UPDATE office SET version = $1, ledger = $2, position = $3, unchecked = $4, grand_total = $5, checksum = $6`, appendValues(nil, &v.head)...)
}

// maxInsert is the most rows in one statement. The rest go in quarters of that, so that few statements are ever prepared.
const maxInsert = 256

// insertMany adds so many rows in order, and returns how many of them the table took.
func (v *view) insertMany(table, clause string, count int, appendRow func(args []any, i int) []any) (added int, _ error) {
	args := appendRow(nil, 0)
	columns := len(args)
	for size, done := maxInsert, 0; done < count; size /= 4 {
		if count-done < size {
			continue
		}
		insert, err := v.prepare(v.dialect.insertion(table, size, columns) + clause)
		if err != nil {
			return 0, err
		}
		for ; count-done >= size; done += size {
			args = args[:0]
			for i := range size {
				args = appendRow(args, done+i)
			}
			result, err := insert(args)
			if err != nil {
				return 0, err
			}
			taken, _ := result.RowsAffected() // neither driver fails here
			added += int(taken)
			v.progress()
		}
	}
	return added, nil
}

// prepare returns a function that runs a statement. PostgreSQL would keep a prepared one in the session, which a pooler hands on.
func (v *view) prepare(text string) (run func(args []any) (sql.Result, error), _ error) {
	if v.dialect == postgres {
		return func(args []any) (sql.Result, error) { return v.tx.ExecContext(v.ctx, text, args...) }, nil
	}
	statement, err := v.tx.PrepareContext(v.ctx, text)
	return func(args []any) (sql.Result, error) { return statement.ExecContext(v.ctx, args...) }, err
}

func (d *dialect) insertion(table string, rows, columns int) string {
	tuples, parameters := make([]string, rows), make([]string, columns)
	for r := range tuples {
		for c := range parameters {
			parameters[c] = d.parameter(r*columns + c + 1)
		}
		tuples[r] = "(" + strings.Join(parameters, ",") + ")"
	}
	return d.insert + " INTO " + table + " VALUES " + strings.Join(tuples, ",")
}
