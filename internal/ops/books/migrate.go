package books

// The tables of version 1 have no checksums, and computing those from the rows would vouch for any damage that
// they have. So the rows stay in place, unchecked, and the office replaces each as it reads the ledger again.

import (
	"bytes"
	_ "embed"
	"errors"
	"strings"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
)

//go:embed migrate.sql
var migration string

// migrate gives the tables of version 1, which have reached a position, the columns of today.
func (v *view) migrate(ledger []byte, position int64) error {
	sums := schema[strings.Index(schema, "CREATE TABLE sums"):]
	if err := v.exec(v.dialect.types.Replace(migration + sums)); err != nil {
		return err
	}
	v.head = head{version: schemaVersion, ledger: ledger, unchecked: position}
	return v.storeHead()
}

// replaceUnchecked removes the rows of version 1 at a batch's positions. A trade that
// has been written off since they were made is taken from them, since they may be its only copy.
func (e *edit) replaceUnchecked(batch []*posting) error {
	old := *e.view
	old.trusting = true
	for i, p := range batch {
		if p.trade.kind != string(energy.KindWrittenOff) || p.trade.position > e.head.unchecked {
			continue
		}
		kept, err := old.salvage(&p.trade)
		if err != nil {
			return err
		}
		if kept != nil {
			batch[i] = kept
		}
	}
	for _, table := range []string{"trades", "deals", "one_sided", "voids", "endings"} {
		err := e.exec(`DELETE FROM `+table+` WHERE position BETWEEN $1 AND $2`, batch[0].trade.position, batch[len(batch)-1].trade.position)
		if err != nil {
			return err
		}
	}
	return nil
}

// salvage returns the posting that made the rows of a lost trade, or nil if they do not tell.
func (v *view) salvage(lost *trade) (*posting, error) {
	at := []int64{lost.position}
	trades, err := rowsAt(v, trade{}, at)
	p := &posting{trade: trades[lost.position]}
	if err != nil || !bytes.Equal(p.trade.id, lost.id) {
		return nil, err
	}
	switch energy.Kind(p.trade.kind) {
	case energy.KindEnergy:
		var sales map[int64]sale
		sales, err = rowsAt(v, sale{oneSided: true}, at)
		p.sale = sales[lost.position]
	case deal.KindDeal, deal.KindCancel, deal.KindVoid:
		voids, voidsErr := rowsAt(v, void{}, at)
		endings, endingsErr := rowsAt(v, ending{}, at)
		p.reason, p.ends = string(voids[lost.position].reason), len(endings) > 0
		p.sale, err = v.findDeal(p.trade.deal)
		err = errors.Join(err, voidsErr, endingsErr)
	default:
		return p, nil
	}
	if err != nil || p.sale.end <= p.sale.start {
		return nil, err
	}
	p.sale.position = lost.position
	return p, nil
}
