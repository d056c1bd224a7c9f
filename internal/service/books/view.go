package books

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	sqlitedriver "modernc.org/sqlite"
	sqlitelib "modernc.org/sqlite/lib"
)

// ErrUnsound is in every error which shows that the tables are not what the office wrote. After one, the books answer nothing more.
var ErrUnsound = errors.New("the tables are not what this office wrote")

// errUnknownCommit says that the tables may or may not have an edit, and so may differ from what the office holds in memory.
// After one, the books answer nothing more.
var errUnknownCommit = errors.New("a commit may or may not have taken effect; start the office again, and it goes on from what the tables have")

// maxSilence is how long the database may take over one statement, or over the next rows of one.
const maxSilence = time.Minute

// A view is one transaction, and so the tables at one moment. It checks each row that it reads.
type view struct {
	ctx      context.Context
	conn     *sql.Conn
	tx       *sql.Tx
	dialect  *dialect
	progress func() // says that the database has answered
	effort   *effort
	trusting bool // it takes rows with no checksum, and lists with no sum

	head     head
	sums     headSums
	secured  sql.NullBool     // see mayCopy
	era      era              // of a view that reads
	posted   []*posting       // see latestTrades
	prepared *preparedQueries // unless nil, it has the view's queries
	members  *memberIndex
	wary     map[string]int // the books', for a view that writes

	knownComebacks *knownComebacks
	comebackIndex  *comebackIndex // see returnedTrades
}

// An effort counts what the database has been asked for. The tests hold each answer's cost against it.
type effort struct{ queries, rows atomic.Int64 }

func (e *effort) add(rows int) {
	e.queries.Add(1)
	e.rows.Add(int64(rows))
}

// headSums are those of the lists that many answers need, as they were when the view began.
type headSums struct {
	returns int64 // it changes whenever a trade is posted into the past
	leftOut int64
	alone   int64
}

// transact runs a transaction, which fails if the database is silent for so long.
func (b *Books) transact(ctx context.Context, db *sql.DB, silence time.Duration, do func(*view) error) error {
	if fault := b.fault.Load(); fault != nil {
		return *fault
	}
	watched, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(silence, cancel)
	defer watchdog.Stop()
	v := &view{ctx: watched, dialect: b.dialect, members: b.members.Load(), wary: b.wary, effort: &b.effort, knownComebacks: &b.comebacks}
	v.progress = func() { watchdog.Reset(silence) }
	if db == b.readers {
		v.prepared = b.prepared
	}
	err := v.run(db, db == b.writer, do)
	if corrupt(err) {
		err = v.damaged("%v", err)
	}
	switch {
	case errors.Is(err, ErrUnsound), errors.Is(err, errUnknownCommit):
		b.fault.CompareAndSwap(nil, &err)
	case err != nil && watched.Err() != nil && ctx.Err() == nil:
		return fmt.Errorf("database: it has not answered for %v", silence)
	}
	return err
}

// corrupt reports whether a database has said that its own pages are damaged.
func corrupt(err error) bool {
	if failure, ok := errors.AsType[*sqlitedriver.Error](err); ok {
		primary := failure.Code() & 0xff
		return primary == sqlitelib.SQLITE_CORRUPT || primary == sqlitelib.SQLITE_NOTADB
	}
	const dataCorrupted, indexCorrupted = "XX001", "XX002"
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (failure.Code == dataCorrupted || failure.Code == indexCorrupted)
}

func (v *view) run(db *sql.DB, writes bool, do func(*view) error) (err error) {
	options := v.dialect.snapshot
	if writes {
		options = nil
	}
	if v.conn, err = db.Conn(v.ctx); err != nil {
		return err
	}
	defer v.conn.Close()
	v.tx, err = v.conn.BeginTx(v.ctx, options)
	if err != nil {
		return err
	}
	defer v.tx.Rollback()
	if writes {
		if err := v.dialect.beforeWriting(v); err != nil {
			return err
		}
	}
	if err := do(v); err != nil {
		return err
	}
	if err := v.ctx.Err(); err != nil {
		return err
	}
	err = v.tx.Commit()
	if err != nil && writes {
		return fmt.Errorf("database: %w: %w", err, errUnknownCommit)
	}
	return err
}

// read gives do a view that is proven to hold all that the office has committed. do must not wait for a caller.
func (b *Books) read(ctx context.Context, do func(*view) error) error {
	if err := b.reading.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.reading.Release(1)
	return b.readOn(ctx, b.readers, maxSilence, do)
}

func (b *Books) readOn(ctx context.Context, db *sql.DB, silence time.Duration, do func(*view) error) error {
	committed := int64(b.Position()) // before the view begins, which may not see a later commit
	last, before := b.lastHead.Load(), b.returns.era()
	return b.transact(ctx, db, silence, func(v *view) error {
		if err := v.checkHead(b.ledger[:], committed); err != nil {
			return err
		}
		if last != nil && last == b.lastHead.Load() { // no commit has begun meanwhile
			if err := v.checkUnchanged(last); err != nil {
				return err
			}
		}
		if before.is(b.returns.era()) && v.head.unchecked == 0 {
			v.era = before
		}
		v.trusting = v.head.unchecked > 0 && ctx.Value(provisionalKey{}) != nil
		return do(v)
	})
}

// checkHead reads the office's row, and fails unless the tables are a ledger's, up to a position at least.
func (v *view) checkHead(ledger []byte, committed int64) error {
	count := 0
	_, err := v.rows(&v.head, `true`, nil, func() { count++ })
	switch {
	case err != nil:
		return err
	case count != 1 || !bytes.Equal(v.head.ledger, ledger):
		return v.damaged("office does not have one row of this ledger")
	case v.head.position < committed:
		return fmt.Errorf("database: %w: they have gone back from position %d to %d, as after a restore; start the office again, and it reads the rest from the ledger",
			ErrUnsound, committed, v.head.position)
	}
	var name string
	var sum int64
	sums := make(map[string]int64)
	const query = `SELECT list, sum FROM sums WHERE list IN ($1, $2, $3, $4) AND major = 0 AND member = '' AND minor = 0`
	err = v.query(query, []any{totalList.name, returnsList.name, leftOutList.name, aloneList.name}, []any{&name, &sum}, func() { sums[name] = sum })
	if err == nil && sums[totalList.name] != v.head.total {
		return v.incomplete(totalList)
	}
	v.sums = headSums{returns: sums[returnsList.name], leftOut: sums[leftOutList.name], alone: sums[aloneList.name]}
	return err
}

// checkUnchanged notices the loss of a commit that moved no position, such as one that settled a doubt or took in a returned trade.
func (v *view) checkUnchanged(last *head) error {
	if v.head.position == last.position && v.head.total != last.total {
		return fmt.Errorf("database: %w: they have changed at position %d, as after a restore or beside another office; run one office, and start it again",
			ErrUnsound, last.position)
	}
	return nil
}

func (v *view) damaged(format string, args ...any) error {
	return fmt.Errorf("database: %w: %s; restore a backup of any age, or start on an empty database, and the office reads the rest from the ledger",
		ErrUnsound, fmt.Sprintf(format, args...))
}

func (v *view) exec(statement string, args ...any) error {
	defer v.progress()
	_, err := v.tx.ExecContext(v.ctx, statement, args...)
	return err
}

func (v *view) begin(query string, args []any) (*sql.Rows, error) {
	if v.prepared != nil {
		return v.prepared.query(v.ctx, v.tx, query, args)
	}
	return v.tx.QueryContext(v.ctx, query, args...)
}

// query scans each row into the same fields, and then calls each.
func (v *view) query(query string, args, fields []any, each func()) error {
	defer v.progress()
	rows, err := v.begin(query, args)
	if err != nil {
		return err
	}
	defer rows.Close()
	count := 0
	defer func() { v.effort.add(count) }()
	for rows.Next() {
		count++
		if err := rows.Scan(fields...); err != nil {
			return cmp.Or(v.ctx.Err(), v.damaged("a column has a value of another type"))
		}
		each()
		if count%1024 == 0 {
			v.progress()
		}
	}
	return rows.Err()
}

// rows reads into r each row of its table that meets a condition, and returns the sum of their checksums.
// It proves each row sound, but not that none is missing: see list.
func (v *view) rows(r row, condition string, args []any, each func()) (sum int64, _ error) {
	var checksum int64
	fields, sound := r.fields(), true
	err := v.query(`SELECT * FROM `+r.table()+` WHERE `+condition, args, append(r.fields(), &checksum), func() {
		sound = sound && (v.trusting || checksum == checksumOf(fields...))
		if sound {
			sum = plus(sum, checksum)
			each()
		}
	})
	if !sound {
		return 0, v.damaged("a row of %s does not match its checksum", r.table())
	}
	return sum, err
}
