package check

import (
	"context"
	"database/sql"
	"fmt"
	"net/url"

	_ "modernc.org/sqlite"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/lab/history"
)

const wrongTables = "P46: an office's tables differ from what was saved"

// rowsOfTrades joins what docs/spec/office.md says that the tables have for each position.
const rowsOfTrades = `
	SELECT t.position, hex(t.id), t.kind, coalesce(t.author, ''), coalesce(t.counterparty, ''), hex(t.deal),
		hex(d.deal), coalesce(d.seller, ''), coalesce(d.buyer, ''), coalesce(d.price, 0), coalesce(d.amount_wh, 0),
		coalesce(d.start_s, 0), coalesce(d.end_s, 0), hex(e.deal)
	FROM trades t LEFT JOIN deals d ON d.position = t.position LEFT JOIN endings e ON e.position = t.position
	WHERE t.position BETWEEN ? AND ? ORDER BY t.position`

// A row is what an office's tables say of one position. IDs are in hexadecimal, as SQLite writes them.
type row struct {
	id, kind, author, counterparty, deal string

	accepts, seller, buyer      string // of the table of deals
	price, amountWh, start, end int64

	ends string // of the table of endings
}

func sqlHex(id []byte) string { return fmt.Sprintf("%X", id) }

// rowOf returns what the tables must say of a trade.
func (b *book) rowOf(t *history.Trade) row {
	r := row{id: sqlHex(t.ID[:]), kind: string(energy.KindOther), author: b.names[t.From], counterparty: b.names[t.To]}
	switch t.Kind {
	case history.Deal:
		sale := b.Bodies.Sale(b.Start, t)
		r.kind, r.deal, r.accepts = string(deal.KindDeal), sqlHex(t.Deal[:]), sqlHex(t.Deal[:])
		r.seller, r.buyer, r.price, r.amountWh = b.names[sale.Seller], b.names[sale.Buyer], sale.Price, int64(sale.AmountWh)
		r.start, r.end = sale.Start.Unix(), sale.End.Unix()
	case history.Cancel:
		r.kind, r.deal, r.ends = string(deal.KindCancel), sqlHex(t.Deal[:]), sqlHex(t.Deal[:])
	}
	return r
}

// tables reads an office's database beside it, and holds every row of the run against the history.
func (b *book) tables(ctx context.Context, at Office) error {
	db, err := sql.Open("sqlite", (&url.URL{Scheme: "file", Path: at.Database, RawQuery: "mode=ro&_pragma=busy_timeout(60000)"}).String())
	if err != nil {
		return err
	}
	defer db.Close()
	rows, err := db.QueryContext(ctx, rowsOfTrades, b.first, len(b.order.IDs))
	if err != nil {
		return err
	}
	defer rows.Close()
	next, deals, endings := b.first, 0, 0
	for ; rows.Next(); next++ {
		var position uint64
		var r row
		err := rows.Scan(&position, &r.id, &r.kind, &r.author, &r.counterparty, &r.deal, &r.accepts, &r.seller, &r.buyer, &r.price, &r.amountWh, &r.start, &r.end, &r.ends)
		if err != nil {
			return err
		}
		if position != next {
			break
		}
		id := b.order.IDs[position-1]
		switch t := b.byID[id]; {
		case t != nil && r != b.rowOf(t):
			b.Add(wrongTables, "%s has %+v at %d, and not %+v", at.Name, r, position, b.rowOf(t))
		case r.id != sqlHex(id[:]):
			b.Add(wrongTables, "%s has %s at %d, and not %x", at.Name, r.id, position, id)
		case t == nil && b.cheats[id] != nil && r.accepts+r.ends != "":
			b.Add(wrongTables, "%s has %+v at %d, where a cheater saved random bytes", at.Name, r, position)
		}
		if r.accepts != "" {
			deals++
		}
		if r.ends != "" {
			endings++
		}
	}
	b.Checked("office_rows", int(next-b.first))
	b.Checked("office_deals", deals)
	b.Checked("office_endings", endings)
	if rows.Err() == nil && next <= uint64(len(b.order.IDs)) {
		return fmt.Errorf("position %d is missing", next)
	}
	return rows.Err()
}
