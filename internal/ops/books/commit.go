package books

import (
	"context"
	"database/sql"
	"fmt"
	"strings"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/base/code"
)

// A row has the values of a table's columns, in the schema's order.
type row []any

// A posting is what one trade adds to the tables. Of all that a member writes, only
// names from the roster and bounded integers get here, so no body can fail a transaction.
type posting struct {
	position uint64
	kind     energy.Kind
	deal     deal.ID
	to       string
	ends     bool

	trade  row
	detail row // for the table of its kind, if that has one
}

var detailTables = map[energy.Kind]string{deal.KindDeal: "deals", energy.KindEnergy: "one_sided", deal.KindVoid: "voids"}

func newPosting(t *client.Trade, v *deal.Verdict) *posting {
	p := &posting{position: t.Position, kind: v.Kind, deal: v.Deal, to: v.To, ends: v.Ends}
	position, id := int64(t.Position), t.ID // a slice of t.ID would keep the body alive
	var dealID any
	if v.Terms != nil {
		dealID = p.deal[:]
	}
	p.trade = row{position, id[:], t.Time.UnixMilli(), string(v.Kind), orNull(string(v.Refusal)), orNull(v.Author), orNull(v.To), dealID}
	sale := func(price int64, wh uint64, start, end time.Time, seller, buyer string) row {
		return row{position, price, int64(wh), start.Unix(), end.Unix(), classOf(end.Unix() - start.Unix()), seller, buyer}
	}
	switch d, e := v.Terms, v.Trade; v.Kind {
	case deal.KindDeal:
		p.detail = append(sale(d.Price, d.AmountWh, d.Start, d.End, d.Seller, d.Buyer), dealID)
	case energy.KindEnergy:
		p.detail = sale(e.Price, e.AmountWh, e.Start, e.End, v.Seller, v.Buyer)
	case deal.KindVoid:
		p.detail = row{position, dealID, v.To, []byte(v.Reason)} // PostgreSQL's text cannot hold a NUL
	}
	return p
}

func orNull(text string) any {
	if text == "" {
		return nil
	}
	return text
}

// classOf rounds a delivery's seconds up to 15 minutes times a power of four. The sales of one class that
// overlap a time start at most that long before it, so an index on class and start finds them in one range.
func classOf(seconds int64) int64 {
	class := int64(15 * 60)
	for class < seconds {
		class *= 4
	}
	return class
}

// commit adds consecutive trades and moves the position past them, in one transaction.
func (b *Books) commit(ctx context.Context, batch []*posting) error {
	first, last := batch[0].position, batch[len(batch)-1].position
	err := b.transact(ctx, func(tx *sql.Tx) error {
		moved, err := tx.ExecContext(ctx, `UPDATE office SET position = $1 WHERE position = $2`, int64(last), int64(first-1))
		if err != nil {
			return err
		}
		if n, _ := moved.RowsAffected(); n != 1 {
			return code.BadConfig.Errorf("database: its position has changed, so another office writes to it or it was restored; run one office, and start it again")
		}
		tables, err := rowsOf(ctx, tx, batch)
		for table, rows := range tables {
			if err == nil {
				err = b.insert(ctx, tx, table, rows)
			}
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("adding trades %d to %d: %w", first, last, err)
	}
	b.advance(last)
	return nil
}

// rowsOf returns the rows for each table, by position.
func rowsOf(ctx context.Context, tx *sql.Tx, batch []*posting) (map[string][]row, error) {
	tables := make(map[string][]row)
	sentVoid := make(map[deal.ID]string) // to whom the batch's last void of a deal went
	for _, p := range batch {
		tables["trades"] = append(tables["trades"], p.trade)
		if table := detailTables[p.kind]; table != "" {
			tables[table] = append(tables[table], p.detail)
		}
		ends := p.ends
		if p.kind == deal.KindVoid && !ends {
			err := tx.QueryRowContext(ctx, `SELECT EXISTS (SELECT 1 FROM voids WHERE deal = $1 AND sent_to <> $2)`, p.deal[:], p.to).Scan(&ends)
			if err != nil {
				return nil, err
			}
			earlier, sent := sentVoid[p.deal]
			ends = ends || sent && earlier != p.to
			sentVoid[p.deal] = p.to
		}
		if ends {
			tables["endings"] = append(tables["endings"], row{int64(p.position), p.deal[:], string(p.kind)})
		}
	}
	return tables, nil
}

// maxInsert is the most rows in one statement. The rest go in quarters of that, so that few statements are ever prepared.
const maxInsert = 256

// insert adds rows in order. In a table that has each deal once, a deal's first row stays.
func (b *Books) insert(ctx context.Context, tx *sql.Tx, table string, rows []row) error {
	var args []any
	for size := maxInsert; len(rows) > 0; size /= 4 {
		if len(rows) < size {
			continue
		}
		statement, err := tx.PrepareContext(ctx, b.dialect.insertion(table, size, len(rows[0])))
		if err != nil {
			return err
		}
		for ; len(rows) >= size; rows = rows[size:] {
			args = args[:0]
			for _, r := range rows[:size] {
				args = append(args, r...)
			}
			if _, err := statement.ExecContext(ctx, args...); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *dialect) insertion(table string, rows, columns int) string {
	tuples, parameters := make([]string, rows), make([]string, columns)
	for r := range tuples {
		for c := range parameters {
			parameters[c] = d.parameter(r*columns + c + 1)
		}
		tuples[r] = "(" + strings.Join(parameters, ",") + ")"
	}
	text := "INSERT INTO " + table + " VALUES " + strings.Join(tuples, ",")
	if table == "deals" || table == "endings" {
		text += " ON CONFLICT (deal) DO NOTHING"
	}
	return text
}
