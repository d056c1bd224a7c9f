package books

// PostgreSQL takes rows far faster by COPY than by statements.

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
)

const (
	// leastCopy is the fewest rows that are worth the round trips of a COPY.
	leastCopy = 64
	// warySpell is for how many commits after a repeated deal the office looks each deal up before it copies it.
	// Looking costs a quarter of a commit, and a COPY that meets a repeat is done twice.
	warySpell = 16
)

// mayCopy reports whether the tables take a COPY, which one with row security does not. It asks once in a transaction.
func (v *view) mayCopy() (bool, error) {
	if v.secured.Valid {
		return !v.secured.Bool, nil
	}
	const query = `SELECT bool_or(row_security_active(to_regclass(name)))
		FROM unnest(ARRAY['trades', 'deals', 'one_sided', 'voids', 'endings', 'changes', 'returns', 'parties']) AS name`
	err := v.query(query, nil, []any{&v.secured}, func() {})
	return !v.secured.Bool, err
}

// copyRows adds rows of one table, without those whose deal it has already, and returns how many it has added.
func (v *view) copyRows(rows []row) (added int, err error) {
	table, offered := rows[0].table(), len(rows)
	if uniqueDeal(rows[0]) != nil {
		if v.wary[table] == 0 {
			if copied, err := v.tryCopy(rows); copied || err != nil {
				return offered, err
			}
		}
		if rows, err = v.withoutRepeats(rows); err != nil {
			return 0, err
		}
		v.wary[table] = max(v.wary[table]-1, 0)
		if len(rows) < offered {
			v.wary[table] = warySpell
		}
	}
	err = v.copyInto(table, rows)
	if isRepeat(err) {
		return 0, v.damaged("the indexes of %s disagree", table)
	}
	return len(rows), err
}

func isRepeat(err error) bool {
	const uniqueViolation = "23505"
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == uniqueViolation
}

// tryCopy adds all the rows, or none if any repeats a deal.
func (v *view) tryCopy(rows []row) (copied bool, _ error) {
	if err := v.exec(`SAVEPOINT before_copy`); err != nil {
		return false, err
	}
	err := v.copyInto(rows[0].table(), rows)
	if isRepeat(err) {
		return false, v.exec(`ROLLBACK TO before_copy`)
	}
	return err == nil, err
}

func (v *view) copyInto(table string, rows []row) error {
	const header = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00" // the signature, no flags and no extension
	return v.conn.Raw(func(driver any) error {
		data := &copyData{rows: rows, unread: []byte(header), progress: v.progress}
		_, err := driver.(*stdlib.Conn).Conn().PgConn().CopyFrom(v.ctx, data, `COPY `+table+` FROM STDIN (FORMAT binary)`)
		return err
	})
}

// copyData encodes rows in COPY's binary format as they are read, and so while the server stores the earlier ones.
type copyData struct {
	rows           []row
	buffer, unread []byte
	progress       func()
}

func (c *copyData) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		c.progress()
		for c.buffer = c.buffer[:0]; len(c.rows) > 0 && len(c.buffer) < len(p)/2; c.rows = c.rows[1:] {
			c.buffer = appendTuple(c.buffer, c.rows[0].fields())
		}
		c.unread = c.buffer
	}
	if len(c.unread) == 0 {
		return 0, io.EOF
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func appendTuple(data []byte, fields []any) []byte {
	const null = 1<<32 - 1
	length := func(n int, isNull bool) []byte {
		if isNull {
			return binary.BigEndian.AppendUint32(data, null)
		}
		return binary.BigEndian.AppendUint32(data, uint32(n))
	}
	data = binary.BigEndian.AppendUint16(data, uint16(len(fields)+1))
	for _, field := range fields {
		switch f := field.(type) {
		case *int64:
			data = binary.BigEndian.AppendUint64(length(8, false), uint64(*f))
		case *string:
			data = append(length(len(*f), false), *f...)
		case *optional:
			data = append(length(len(*f), *f == ""), *f...)
		case *[]byte:
			data = append(length(len(*f), *f == nil), *f...)
		}
	}
	return binary.BigEndian.AppendUint64(length(8, false), uint64(checksumOf(fields...)))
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
