package books

import (
	"context"
	"database/sql"
	"errors"
	"net/url"
	"os"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"
	_ "modernc.org/sqlite"

	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/plain"
)

// connect prepares the pools of connections.
func (b *Books) connect(ctx context.Context, database string) (err error) {
	if config.IsPostgres(database) {
		err = b.connectPostgres(database)
	} else {
		err = b.connectSQLite(ctx, database)
	}
	if err != nil {
		return err
	}
	b.prober.SetMaxOpenConns(2)
	b.readers.SetMaxIdleConns(2 * scanners)
	return nil
}

func (b *Books) connectPostgres(database string) error {
	settings, err := pgx.ParseConfig(database)
	if err != nil { // it quotes the URL, and does not always find the password in one that is malformed
		return errors.New("its URL is malformed, has an unknown value, or names a file that cannot be read; write postgres://USER@HOST:PORT/NAME?sslmode=verify-full")
	}
	// A pooler such as PgBouncer gives each transaction another session, which lacks the statements that earlier ones have named.
	if settings.DefaultQueryExecMode == pgx.QueryExecModeCacheStatement {
		settings.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
	}
	b.dialect = postgres
	b.writer, b.readers, b.prober = stdlib.OpenDB(*settings), stdlib.OpenDB(*settings), stdlib.OpenDB(*settings)
	return nil
}

func (b *Books) connectSQLite(ctx context.Context, database string) error {
	b.dialect = sqlite
	path, err := createPrivate(database)
	if err != nil {
		return err
	}
	b.logPath = path + "-wal"
	if b.staleLog, err = setStaleLogAside(path); err != nil {
		return err
	}
	header, err := readHeader(path) // before any connection, whose locks would go when the file is closed
	if err != nil {
		return err
	}
	// Temporary tables stay in memory. They hold prices, and a container may have no folder for them.
	name := (&url.URL{Scheme: "file", Path: path}).String()
	file := name + "?_pragma=busy_timeout(60000)&_pragma=temp_store(memory)"
	// A power cut may undo the last commits, each of them whole. Those trades are then read again.
	forWriter := file + "&_txlock=immediate&_pragma=journal_mode(wal)&_pragma=synchronous(normal)&_pragma=cache_size(-262144)&_pragma=wal_autocheckpoint(65536)"
	forReaders := file + "&_pragma=query_only(true)"
	b.writer, err = sql.Open("sqlite", forWriter)
	if err != nil {
		return err
	}
	b.readers, err = sql.Open("sqlite", forReaders)
	if err != nil {
		return err
	}
	b.prepared = &preparedQueries{db: b.readers}
	b.prober, err = sql.Open("sqlite", forReaders)
	if err != nil {
		return err
	}
	b.copier, err = sql.Open("sqlite", name+"?_pragma=query_only(true)")
	if err != nil || header.adopted() {
		return err
	}
	return b.adopt(ctx)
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
