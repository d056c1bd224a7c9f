// Package books is the settlement office: it follows the ledger into SQL, and
// answers members from there. The public package office is its client.
//
// The tables are a function of the ledger up to one position, and are committed
// together with that position. Rows are only ever added, and each has the position that
// added it. So a query that names a position needs no snapshot, and a crash needs no repair.
package books

import (
	"bytes"
	"context"
	"database/sql"
	_ "embed"
	"errors"
	"fmt"
	"net/url"
	"os"
	"runtime"
	"strings"
	"sync"

	_ "github.com/jackc/pgx/v5/stdlib"
	_ "modernc.org/sqlite"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/plain"
)

//go:embed schema.sql
var schema string

const schemaVersion = 1

// A dialect is all that differs between the two databases.
type dialect struct {
	driver    string
	types     *strings.Replacer
	hasSchema string             // a query
	parameter func(n int) string // for statements that have many; SQLite looks up numbered ones in quadratic time
}

var (
	postgres = &dialect{
		driver:    "pgx",
		types:     strings.NewReplacer("{int}", "bigint", "{bytes}", "bytea", "{text}", `text COLLATE "C"`),
		hasSchema: `SELECT to_regclass('office') IS NOT NULL`,
		parameter: func(n int) string { return fmt.Sprint("$", n) },
	}
	sqlite = &dialect{
		driver:    "sqlite",
		types:     strings.NewReplacer("{int}", "INTEGER", "{bytes}", "BLOB", "{text}", "TEXT"),
		hasSchema: `SELECT count(*) > 0 FROM sqlite_schema WHERE name = 'office'`,
		parameter: func(int) string { return "?" },
	}
)

// Books are the office's tables. They are safe for concurrent use, with one call of Follow at a time.
type Books struct {
	dialect *dialect
	writer  *sql.DB // apart from the readers, so that no crowd of queries holds up following
	readers *sql.DB

	mu       sync.Mutex
	position uint64
	advanced chan struct{} // closed, and replaced, when position rises
}

// scanners is how many queries one statement runs at once.
var scanners = min(runtime.GOMAXPROCS(0), 8)

// Open opens one ledger's books, and makes the tables if the database has none.
func Open(ctx context.Context, database string, ledger digest.Hash) (*Books, error) {
	b := &Books{advanced: make(chan struct{})}
	if err := b.connect(database); err != nil {
		return nil, code.BadConfig.Errorf("database: %v", err)
	}
	if err := b.resume(ctx, ledger); err != nil {
		b.Close()
		return nil, code.BadConfig.Errorf("database: %v", err)
	}
	return b, nil
}

func (b *Books) connect(database string) (err error) {
	b.dialect = postgres
	forWriter, forReaders := database, database
	if !config.IsPostgres(database) {
		path, err := createPrivate(database)
		if err != nil {
			return err
		}
		// A power cut may undo the last commits, each of them whole. Those trades are then read again.
		file := (&url.URL{Scheme: "file", Path: path}).String() + "?_pragma=busy_timeout(60000)"
		forWriter = file + "&_txlock=immediate&_pragma=journal_mode(wal)&_pragma=synchronous(normal)&_pragma=cache_size(-262144)&_pragma=wal_autocheckpoint(65536)"
		b.dialect, forReaders = sqlite, file+"&_pragma=query_only(true)"
	}
	b.writer, err = sql.Open(b.dialect.driver, forWriter)
	if err != nil {
		return err
	}
	b.readers, err = sql.Open(b.dialect.driver, forReaders)
	if err != nil {
		return errors.Join(err, b.writer.Close())
	}
	b.readers.SetMaxOpenConns(2 * scanners)
	b.readers.SetMaxIdleConns(2 * scanners)
	return nil
}

// createPrivate makes a missing file that only its owner can read, and returns its full path.
// It leaves a file that exists unopened, since closing it would drop this process's locks on it.
func createPrivate(path string) (string, error) {
	path, err := plain.Resolve(path) // or a link to a file that is yet to be made would pass for that file
	if err != nil {
		return "", err
	}
	f, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		err = f.Close()
	}
	if err != nil && !errors.Is(err, os.ErrExist) {
		return "", err
	}
	return path, nil
}

func (b *Books) resume(ctx context.Context, ledger digest.Hash) error {
	return b.transact(ctx, func(tx *sql.Tx) error {
		// PostgreSQL may still be committing for an office that was killed. The lock waits for that.
		if b.dialect == postgres {
			if _, err := tx.ExecContext(ctx, `SELECT pg_advisory_xact_lock(hashtext('sealed office'))`); err != nil {
				return err
			}
		}
		if err := b.create(ctx, tx, ledger); err != nil {
			return err
		}
		var version int
		var kept []byte
		err := tx.QueryRowContext(ctx, `UPDATE office SET version = version RETURNING version, ledger, position`).Scan(&version, &kept, &b.position)
		switch {
		case err != nil:
			return err
		case version != schemaVersion:
			return fmt.Errorf("its schema has version %d, but this build reads %d; use a matching build", version, schemaVersion)
		case !bytes.Equal(kept, ledger[:]):
			return errors.New("it holds another ledger's books; give each ledger its own")
		}
		return nil
	})
}

func (b *Books) create(ctx context.Context, tx *sql.Tx, ledger digest.Hash) error {
	var exists bool
	if err := tx.QueryRowContext(ctx, b.dialect.hasSchema).Scan(&exists); err != nil || exists {
		return err
	}
	if _, err := tx.ExecContext(ctx, b.dialect.types.Replace(schema)); err != nil {
		return err
	}
	_, err := tx.ExecContext(ctx, `INSERT INTO office VALUES ($1, $2, 0)`, schemaVersion, ledger[:])
	return err
}

func (b *Books) transact(ctx context.Context, do func(*sql.Tx) error) error {
	tx, err := b.writer.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer tx.Rollback()
	if err := do(tx); err != nil {
		return err
	}
	return tx.Commit()
}

// Close releases the database.
func (b *Books) Close() error { return errors.Join(b.readers.Close(), b.writer.Close()) }

// Position returns that of the last trade in the books.
func (b *Books) Position() uint64 {
	position, _ := b.watch()
	return position
}

func (b *Books) watch() (position uint64, advanced <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.position, b.advanced
}

func (b *Books) advance(position uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	close(b.advanced)
	b.position, b.advanced = position, make(chan struct{})
}

// Await returns once the books hold every trade up to a position.
func (b *Books) Await(ctx context.Context, through uint64) error {
	for {
		position, advanced := b.watch()
		if position >= through {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return code.Unavailable.Errorf("the office has reached position %d of %d, so its answer would be short; try again later", position, through)
		}
	}
}

// query scans each row into the same fields, and then calls each.
func (b *Books) query(ctx context.Context, query string, args, fields []any, each func()) error {
	rows, err := b.readers.QueryContext(ctx, query, args...)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		if err := rows.Scan(fields...); err != nil {
			return err
		}
		each()
	}
	return rows.Err()
}
