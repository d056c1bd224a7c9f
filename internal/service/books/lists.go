package books

import (
	"bytes"
	"iter"
	"slices"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
)

// A list is the rows that one range of an index should give. The table sums holds the sum of their
// checksums, so whoever reads a whole list notices a row that is missing, doubled or not of it.
type list struct {
	name         string
	major, minor int64
	member       string
}

// modulus keeps the sum of two checksums within SQL's integers.
const modulus = 1 << 62

func plus(a, b int64) int64 { return (a + b) & (modulus - 1) }

const (
	// stretchBits gives the positions of one stretch, for which each member has one list of its trades. Were the lists by name alone,
	// each member would have a page of its own being filled. The price is one look-up for each stretch.
	stretchBits = 20
	// runBits gives the positions of one list by position.
	runBits = 16
)

var (
	leftOutList = list{name: "left_out"}
	// returnsList is no part of the total, since it is this office's own history, and the rest is a function of the ledger.
	returnsList = list{name: "returns"}
	// totalList repeats office.grand_total, and so shows that the table of sums is of the same moment.
	totalList = list{name: "total"}
)

func byDelivery(of row, d delivery) list {
	return list{name: of.table(), major: d.class, minor: d.start}
}
func byPosition(of row, position int64) list {
	return list{name: of.table(), minor: position >> runBits}
}

// stretches cuts the positions after one and up to another wherever their bits from the given one up change.
func stretches(after, through uint64, bits int) iter.Seq2[int64, int64] {
	return func(yield func(first, last int64) bool) {
		for after < through {
			first := after + 1
			after = min(first|(1<<bits-1), through)
			if !yield(int64(first), int64(after)) {
				return
			}
		}
	}
}

// checkSum fails unless what was read adds up to the sums of the lists from the first, up to the one with a given minor.
func (v *view) checkSum(read int64, first list, lastMinor int64) error {
	if v.trusting {
		return nil
	}
	const query = `SELECT sum FROM sums WHERE list = $1 AND major = $2 AND member = $3 AND minor BETWEEN $4 AND $5`
	var sum, written int64
	err := v.query(query, []any{first.name, first.major, first.member, first.minor, lastMinor}, []any{&sum}, func() { written = plus(written, sum) })
	if err == nil && read != written {
		return v.incomplete(first)
	}
	return err
}

func (v *view) incomplete(l list) error {
	return v.damaged("the rows of the list %s are not all those that were written", l.name)
}

// delivered reads into r each row of its table whose delivery is of a class, and starts within a span.
func (v *view) delivered(r row, class int64, starts span, each func()) error {
	condition := `class_s = $1 AND start_s >= $2 AND start_s < $3`
	if v.dialect == sqlite { // it would fetch the rows in the index's order, and so each page again and again
		condition = `position IN (SELECT position FROM ` + r.table() + ` WHERE ` + condition + `)`
	}
	sum, err := v.rows(r, condition, []any{class, starts.from, starts.to}, each)
	if err != nil {
		return err
	}
	return v.checkSum(sum, byDelivery(r, delivery{class, starts.from}), starts.to-1)
}

// deliveredAt is delivered for one class and start.
func (v *view) deliveredAt(r row, d delivery, each func()) error {
	return v.delivered(r, d.class, span{d.start, d.start + 1}, each)
}

// added reads into r each row of its table from one position to another of the same list.
func (v *view) added(r row, first, last int64, each func()) error {
	whole := byPosition(r, first)
	sum, err := v.rows(r, `position >= $1 AND position < $2`, []any{whole.minor << runBits, (whole.minor + 1) << runBits}, func() {
		if position := positionOf(r); position >= first && position <= last {
			each()
		}
	})
	if err != nil {
		return err
	}
	return v.checkSum(sum, whole, whole.minor)
}

// rowsAt returns the rows that a table has at some positions. blank says which table that is.
func rowsAt[R any, P interface {
	*R
	row
}](v *view, blank R, positions []int64) (map[int64]R, error) {
	found := make(map[int64]R, len(positions))
	if len(positions) == 0 {
		return found, nil
	}
	condition, argument := v.dialect.among(positions)
	_, err := v.rows(P(&blank), condition, []any{argument}, func() { found[positionOf(P(&blank))] = blank })
	return found, err
}

// tradesAt returns the trades at some positions that the books have reached.
func (v *view) tradesAt(positions ...int64) ([]trade, error) {
	found, err := rowsAt(v, trade{}, positions)
	if err != nil {
		return nil, err
	}
	trades := make([]trade, len(positions))
	for i, position := range positions {
		trades[i] = found[position]
		if trades[i].position == 0 {
			return nil, v.damaged("trades lacks position %d", position)
		}
	}
	return trades, nil
}

// changesAt returns the rows of changes at some different positions, each of which must have one.
func (v *view) changesAt(positions []int64) (map[int64]change, error) {
	changes, err := rowsAt(v, change{}, positions)
	if err == nil && len(changes) != len(positions) {
		return nil, v.damaged("changes lacks the row of a trade")
	}
	return changes, err
}

// salesOf returns, by position, the sale of each trade that has one. That of a repeated acceptance is its first's.
func (v *view) salesOf(trades []trade) (map[int64]sale, error) {
	sales := make(map[int64]sale, len(trades))
	for _, kind := range []energy.Kind{deal.KindDeal, energy.KindEnergy} {
		var ofKind []trade
		var positions []int64
		for _, t := range trades {
			if t.kind != string(kind) {
				continue
			}
			if sold := v.postedSale(t.position); sold != nil {
				sales[t.position] = *sold
			} else {
				ofKind, positions = append(ofKind, t), append(positions, t.position)
			}
		}
		found, err := rowsAt(v, sale{oneSided: kind == energy.KindEnergy}, positions)
		if err != nil {
			return nil, err
		}
		var repeated [][]byte
		for _, t := range ofKind {
			if found[t.position].position == 0 && kind == deal.KindDeal {
				repeated = append(repeated, t.deal)
			}
		}
		firsts, err := v.findDeals(repeated)
		if err != nil {
			return nil, err
		}
		for _, t := range ofKind {
			sold := found[t.position]
			if first := firsts[string(t.deal)]; sold.position == 0 && first != nil {
				sold = *first
			}
			if sold.position == 0 || sold.position > t.position {
				return nil, v.damaged("the sale of trade %d is missing", t.position)
			}
			sales[t.position] = sold
		}
	}
	return sales, nil
}

// findDeal returns a deal's first acceptance, or the zero value, which does not prove that it has none.
func (v *view) findDeal(id []byte) (found sale, _ error) {
	var sold sale
	_, err := v.rows(&sold, `deal = $1`, []any{id}, func() {
		if bytes.Equal(sold.deal, id) {
			found = sold
		}
	})
	return found, err
}

// findDeals is findDeal for many, by their IDs.
func (v *view) findDeals(ids [][]byte) (map[string]*sale, error) {
	const together = 512
	found := make(map[string]*sale, len(ids))
	var sold sale
	for part := range slices.Chunk(ids, together) {
		condition, argument := v.dialect.amongDeals(part)
		if _, err := v.rows(&sold, condition, []any{argument}, func() { found[string(sold.deal)] = new(sold) }); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// ownTogether is how many of a member's trades are read at once.
const ownTogether = 1024

// ownSales gives each the sales that some of a member's trades added.
func (v *view) ownSales(own []int64, each func(*sale)) error {
	for positions := range slices.Chunk(own, ownTogether) {
		trades, err := v.tradesAt(positions...)
		if err != nil {
			return err
		}
		sales, err := v.salesOf(trades)
		if err != nil {
			return err
		}
		for position, sold := range sales {
			if sold.position == position {
				each(&sold)
			}
		}
	}
	return nil
}
