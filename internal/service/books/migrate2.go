package books

// The tables of version 2 have checksums, so what later versions add is derived from proven rows, in one transaction.
// What version 2 did not record is left in doubt until the office has read it from the ledger again: see doubts.go.

import (
	"fmt"
	"slices"
	"strings"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
)

// oldReturnName is the list under whose keys version 2 recorded the trades that had returned.
const oldReturnName = "return"

// fenceVersion2 fails the next commit of an office of version 2 that still runs. It would add a cancellation with no row of changes.
const fenceVersion2 = `ALTER TABLE office RENAME total TO grand_total`

// uncheckedChanges gives the endings and voids of version 1 their rows of changes, with no checksum and no delivery.
const uncheckedChanges = `
	INSERT INTO changes SELECT position, deal, kind, NULL, 1, 0, 0, NULL, 0, 0, 0 FROM endings WHERE kind = 'cancel' AND position > (SELECT position FROM office);
	INSERT INTO changes SELECT v.position, v.deal, 'void', v.sent_to, (SELECT count(*) FROM endings e WHERE e.position = v.position), 0, 0, v.reason, 0, 0, 0
		FROM voids v WHERE v.position > (SELECT position FROM office)`

func (v *view) migrateFrom2() error {
	if err := v.exec(v.dialect.types.Replace(schema[strings.Index(schema, firstOfVersion3):]) + uncheckedChanges); err != nil {
		return err
	}
	e := newEdit(v)
	for _, step := range []func() error{e.deriveChanges, e.deriveExpiries, e.deriveReturns, e.dropMemberIndexes, e.doubtOthers, e.doubtVoids} {
		if err := step(); err != nil {
			return err
		}
	}
	e.head.version = schemaVersion
	return e.storeSums()
}

// checked reads into r every checked row of a table whose rows are in lists by delivery, and proves that none is missing.
func (v *view) checked(r row, each func()) error {
	read, err := v.rows(r, `position <= $1`, []any{v.head.position}, each)
	if err != nil {
		return err
	}
	var sum, written int64
	err = v.query(`SELECT sum FROM sums WHERE list = $1 AND major > 0`, []any{r.table()}, []any{&sum}, func() { written = plus(written, sum) })
	if err == nil && read != written {
		return v.damaged("the rows of %s are not all those that were written", r.table())
	}
	return err
}

// deriveChanges takes voids and first cancellations from their tables, and the repeats of acceptances and cancellations from trades.
func (e *edit) deriveChanges() error {
	var end ending
	var sent void
	var changes []row
	endings, voids := make(map[string]ending), make(map[string][]void)
	if err := e.checked(&end, func() { endings[string(end.deal)] = end }); err != nil {
		return err
	}
	if err := e.checked(&sent, func() { voids[string(sent.deal)] = append(voids[string(sent.deal)], sent) }); err != nil {
		return err
	}
	cancel := func(position int64, of ending) {
		changes = append(changes, &change{position: position, deal: of.deal, kind: string(deal.KindCancel), alone: 1, delivery: of.delivery})
	}
	for _, first := range endings {
		if first.kind == string(deal.KindCancel) {
			cancel(first.position, first)
		}
	}
	for id, ofDeal := range voids {
		for _, sent := range ofDeal {
			c := &change{position: sent.position, deal: sent.deal, kind: string(deal.KindVoid), sentTo: optional(sent.sentTo), reason: sent.reason, delivery: sent.delivery}
			completes := slices.ContainsFunc(ofDeal, func(first void) bool { return first.position < sent.position && first.sentTo != sent.sentTo })
			if endings[id].position == sent.position && !completes { // doubtVoids deals with those that came later
				c.alone = 1
			}
			changes = append(changes, c)
		}
	}
	const repeated = `position <= $1 AND (kind = 'deal' AND NOT EXISTS (SELECT 1 FROM deals WHERE deals.position = trades.position)
		OR kind = 'cancel' AND NOT EXISTS (SELECT 1 FROM endings WHERE endings.position = trades.position))`
	var t trade
	var repeats []trade
	if _, err := e.rows(&t, repeated, []any{e.head.position}, func() { repeats = append(repeats, t) }); err != nil {
		return err
	}
	sales, err := e.salesOf(repeats)
	if err != nil {
		return err
	}
	for _, t := range repeats {
		if sold, accepts := sales[t.position]; accepts {
			changes = append(changes, sold.repeatAt(t.position))
		} else if first, ended := endings[string(t.deal)]; ended {
			cancel(t.position, first)
		} else {
			return e.damaged("the ending of trade %d is missing", t.position)
		}
	}
	return e.insert(changes)
}

// deriveExpiries enters each deal in its list by expiry.
func (e *edit) deriveExpiries() error {
	var sold sale
	return e.checked(&sold, func() {
		l := byExpiry(sold.deal)
		e.changes[l] = plus(e.changes[l], checksumOf(sold.fields()...))
	})
}

// deriveReturns moves the records of returns out of sums. They and their list added up to nothing there.
func (e *edit) deriveReturns() error {
	var c comeback
	var key string
	var comebacks []row
	err := e.query(`SELECT minor, major, member FROM sums WHERE list = $1`, []any{oldReturnName}, []any{&c.position, &c.postedAt, &key}, func() {
		c.number = 0
		fmt.Sscan(key, &c.number) // the first builds gave no number
		comebacks = append(comebacks, new(c))
	})
	if err != nil {
		return err
	}
	if err := e.exec(`DELETE FROM sums WHERE list IN ($1, $2)`, oldReturnName, returnsList.name); err != nil {
		return err
	}
	return e.insert(comebacks)
}

// dropMemberIndexes takes out the indexes by member, and their sums. recentMembers.load then fills parties from the rows of trades.
func (e *edit) dropMemberIndexes() error {
	var sum, dropped int64
	if err := e.query(`SELECT sum FROM sums WHERE list = 'member'`, nil, []any{&sum}, func() { dropped = plus(dropped, sum) }); err != nil {
		return err
	}
	e.head.total = plus(e.head.total, -dropped)
	if err := e.exec(`UPDATE sums SET sum = $1 WHERE list = $2`, e.head.total, totalList.name); err != nil {
		return err
	}
	return e.exec(`DELETE FROM sums WHERE list = 'member'; DROP INDEX IF EXISTS trades_by_author; DROP INDEX IF EXISTS trades_by_counterparty`)
}

// doubtOthers doubts each trade that may be an adjustment, since version 2 stored those as of the kind other.
func (e *edit) doubtOthers() error {
	var t trade
	var doubted []int64
	const ofOffice = `position <= $1 AND kind = $2 AND author = $3`
	_, err := e.rows(&t, ofOffice, []any{e.head.position, string(energy.KindOther), deal.Office}, func() { doubted = append(doubted, t.position) })
	if err != nil {
		return err
	}
	return e.storeDoubt(energy.KindOther, nil, setOf(doubted))
}

// doubtVoids doubts each void whose deal had ended by then. Version 2 did not record whether it would also have ended the deal
// alone, which matters in a closing that leaves out the earlier trade. One that was sent to neither party can only have been alone.
func (e *edit) doubtVoids() error {
	var c change
	var late []change
	const afterEnding = `position <= $1 AND kind = 'void' AND alone = 0
		AND EXISTS (SELECT 1 FROM endings WHERE endings.deal = changes.deal AND endings.position <= changes.position)`
	if _, err := e.rows(&c, afterEnding, []any{e.head.position}, func() { late = append(late, c) }); err != nil {
		return err
	}
	var doubted []int64
	for _, sent := range late {
		parties, err := e.partiesTo(sent.deal)
		if err != nil {
			return err
		}
		if parties == nil || slices.Contains(parties, string(sent.sentTo)) {
			doubted = append(doubted, sent.position)
		} else if err := e.markAlone(sent); err != nil {
			return err
		}
	}
	return e.storeDoubt(deal.KindVoid, nil, setOf(doubted))
}

// partiesTo returns the seller and the buyer of a deal, or nil if no checked row accepts it.
func (v *view) partiesTo(id []byte) (parties []string, _ error) {
	var sold sale
	_, err := v.rows(&sold, `deal = $1 AND position <= $2`, []any{id, v.head.position}, func() { parties = []string{sold.seller, sold.buyer} })
	return parties, err
}

// markAlone records that a void takes effect with no trade to the other party.
func (e *edit) markAlone(sent change) error {
	if err := e.dropTotals(); err != nil {
		return err
	}
	alone := sent
	alone.alone = 1
	return e.replace(&sent, &alone)
}
