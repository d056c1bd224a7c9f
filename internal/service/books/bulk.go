package books

// PostgreSQL takes rows far faster by COPY than by statements, which makes up for what the sums cost.

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
)

// leastCopy is the fewest rows that are worth the round trips of a COPY.
const leastCopy = 64

// copyRows adds rows of one table, without those whose deal it has already, and returns how many it has added.
func (v *view) copyRows(rows []row) (added int, err error) {
	table := rows[0].table()
	if uniqueDeal(rows[0]) != nil {
		if rows, err = v.withoutRepeats(rows); err != nil {
			return 0, err
		}
	}
	columns, err := v.columns(table)
	if err != nil {
		return 0, err
	}
	var values []any
	err = v.conn.Raw(func(driver any) error {
		_, err := driver.(*stdlib.Conn).Conn().CopyFrom(v.ctx, pgx.Identifier{table}, columns, pgx.CopyFromSlice(len(rows), func(i int) ([]any, error) {
			if i%maxInsert == 0 {
				v.progress()
			}
			values = appendValues(values[:0], rows[i])
			return values, nil
		}))
		return err
	})
	const uniqueViolation = "23505"
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == uniqueViolation {
		return 0, v.damaged("the indexes of %s disagree", table)
	}
	return len(rows), err
}

func (v *view) withoutRepeats(rows []row) ([]row, error) {
	ids, seen := make([][]byte, len(rows)), make(map[string]bool, len(rows))
	for i, r := range rows {
		ids[i] = uniqueDeal(r)
	}
	var id []byte
	query := `SELECT deal FROM unnest($1::bytea[]) AS sought, LATERAL (SELECT deal FROM ` + rows[0].table() + ` WHERE deal = sought LIMIT 1) AS found`
	err := v.query(query, []any{ids}, []any{&id}, func() { seen[string(id)] = true })
	return slices.DeleteFunc(slices.Clone(rows), func(r row) bool {
		repeats := seen[string(uniqueDeal(r))]
		seen[string(uniqueDeal(r))] = true
		return repeats
	}), err
}

func (v *view) columns(table string) ([]string, error) {
	none, err := v.tx.QueryContext(v.ctx, `SELECT * FROM `+table+` WHERE false`)
	if err != nil {
		return nil, err
	}
	defer none.Close()
	return none.Columns()
}
