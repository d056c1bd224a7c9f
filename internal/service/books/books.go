// Package books is the settlement office: it follows the ledger into SQL, and
// answers members from there. The public package office is its client.
//
// The tables are a function of the ledger up to one position, and are committed
// together with that position. Each row has the position that added it, so a crash needs no repair.
//
// The database is not believed. Each row has a checksum, and each range that an answer reads has the sum of its rows'
// checksums in the table sums. Every read checks both, and that the tables have not gone back. See view and list.
package books

import (
	"bytes"
	"context"
	"database/sql"
	_ "embed"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/recent"
	"tidewater.example/sealed/internal/base/wake"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/officeapi"
)

//go:embed schema.sql
var schema string

//go:embed lock.sql
var takingLock string

const schemaVersion = 4

// A dialect is all that differs between the two databases.
type dialect struct {
	types         *strings.Replacer
	insert        string                                                               // the verb
	hasSchema     string                                                               // a query
	hasIndex      string                                                               // a query, whose parameter is the name
	parameter     func(n int) string                                                   // for statements that have many; SQLite looks up numbered ones in quadratic time
	oneOf         func(column string, values []int64) (condition string, argument any) // whose parameter is the first
	amongDeals    func(ids [][]byte) (condition string, argument any)
	snapshot      *sql.TxOptions    // of a transaction that reads the tables of one moment
	beforeWriting func(*view) error // begins a transaction that writes, after which no other does
	atOpening     string            // a statement that runs once the tables exist, or nothing
}

var (
	postgres = &dialect{
		insert: "INSERT",
		types: strings.NewReplacer("{int}", "bigint", "{bytes}", "bytea", "{text}", `text COLLATE "C"`, "{often updated}", "WITH (fillfactor = 50)", "{fence}", "ALTER TABLE trades ALTER checksum DROP DEFAULT;",
			"{uncompressed totals}", "ALTER TABLE totals ALTER accounts SET STORAGE EXTERNAL;", "{clustered}", "", "{each offset}", "json_array_elements_text(CAST(p.offsets AS json))"),
		hasSchema:     `SELECT to_regclass('office') IS NOT NULL`,
		hasIndex:      `SELECT to_regclass($1) IS NOT NULL`,
		parameter:     func(n int) string { return fmt.Sprint("$", n) },
		oneOf:         func(column string, values []int64) (string, any) { return column + ` = ANY($1)`, values },
		amongDeals:    func(ids [][]byte) (string, any) { return `deal = ANY($1)`, ids },
		snapshot:      &sql.TxOptions{Isolation: sql.LevelRepeatableRead, ReadOnly: true},
		beforeWriting: func(v *view) error { return v.exec(takingLock) },
		// The one row of office has no key, and a table that is published for logical replication cannot be updated without an identity.
		atOpening: `DO $$ BEGIN IF (SELECT relreplident FROM pg_class WHERE oid = 'office'::regclass) = 'd' THEN
			ALTER TABLE office REPLICA IDENTITY FULL; END IF; END $$`,
	}
	sqlite = &dialect{
		insert: "INSERT OR FAIL", // any error undoes the transaction, so SQLite need keep no journal to undo the statement
		types: strings.NewReplacer("{int}", "INTEGER", "{bytes}", "BLOB", "{text}", "TEXT", "{often updated}", "WITHOUT ROWID", "{fence}", "",
			"{uncompressed totals}", "", "{clustered}", "WITHOUT ROWID", "{each offset}", "json_each(p.offsets)"),
		hasSchema:     `SELECT count(*) > 0 FROM sqlite_schema WHERE name = 'office'`,
		hasIndex:      `SELECT count(*) > 0 FROM sqlite_schema WHERE name = $1`,
		parameter:     func(int) string { return "?" },
		beforeWriting: (*view).stamp,
		oneOf: func(column string, values []int64) (string, any) {
			array, _ := json.Marshal(values) // integers always encode
			return column + ` IN (SELECT value FROM json_each($1))`, string(array)
		},
		amongDeals: func(ids [][]byte) (string, any) {
			texts := make([]string, len(ids))
			for i, id := range ids {
				texts[i] = hex.EncodeToString(id)
			}
			array, _ := json.Marshal(texts) // strings always encode
			return `deal IN (SELECT unhex(value) FROM json_each($1))`, string(array)
		},
	}
)

// by returns what makes a query use a partial index. SQLite might go through all of the table's positions in a range instead.
func (d *dialect) by(index string) string {
	if d == sqlite {
		return " INDEXED BY " + index
	}
	return ""
}

func (d *dialect) among(positions []int64) (condition string, argument any) {
	return d.oneOf("position", positions)
}

// Books are the office's tables. They are safe for concurrent use, with one call of Follow at a time.
type Books struct {
	// Zone is the one at whose midnights the totals are cut. It starts as UTC, and may be set before the books are run.
	Zone *time.Location

	dialect *dialect
	writer  *sql.DB // apart from the readers, so that no crowd of queries holds up following
	readers *sql.DB
	prober  *sql.DB // apart too, so that no crowd passes for a database that hangs
	copier  *sql.DB // for SQLite's checkpoints, which must not wait for a reader while they hold up the writer
	ledger  digest.Hash

	prepared *preparedQueries // for readers, unless nil

	logPath  string // that of SQLite's write-ahead log
	staleLog string // where Open has moved a log of SQLite's that did not fit the file, if it has

	reading   *semaphore.Weighted // the readers' connections
	effort    effort
	returns   returns
	writing   sync.Mutex
	wary      map[string]int            // by table, the commits that are left of a warySpell; guarded by writing
	voids     knownVoids                // guarded by writing
	fault     atomic.Pointer[error]     // the first that was ErrUnsound or errUnknownCommit
	probed    atomic.Pointer[time.Time] // when the database last passed a probe
	lastHead  atomic.Pointer[head]      // as the last commit left it, or nil while one is under way
	unchecked atomic.Uint64             // the head's, as of the last commit

	readingAhead *semaphore.Weighted // a lock: see readAhead
	unannounced  unannounced
	lacked       tail[officeapi.Set]
	alone        tail[aloneByDeal]
	comebacks    knownComebacks
	endings      knownEndings
	amendments   knownAmendments
	recovered    recoveredHalves
	expiries     knownExpiries
	members      recentMembers
	doubts       openDoubts
	ages         *ages
	keeper       atomic.Pointer[keeper] // of their proofs, once an office runs
	totalsGone   chan struct{}          // has a token once the totals have been dropped

	// beforeCommit is given trades, and a roster that covers them, before the tables have them. It is set before they are followed.
	beforeCommit func([]*client.Trade, *client.Roster)

	mu       sync.Mutex
	position uint64
	advanced wake.Signal // raised when position rises
}

// scanners is how many queries one statement runs at once.
var scanners = min(runtime.GOMAXPROCS(0), 8)

// pagers is how many watchers' pages are read at once. They get half of the connections at most, so that calls are still answered.
// SQLite works in this process, under locks that its writer needs too, so there they get a quarter of the cores.
func (b *Books) pagers() int64 {
	if b.dialect == sqlite {
		return int64(min(max(runtime.GOMAXPROCS(0)/4, 2), scanners))
	}
	return int64(scanners)
}

// Open opens one ledger's books, and makes the tables if the database has none.
func Open(ctx context.Context, database string, ledger digest.Hash) (*Books, error) {
	b := newBooks(ledger)
	if err := b.open(ctx, database); err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

func newBooks(ledger digest.Hash) *Books {
	b := &Books{Zone: time.UTC, wary: make(map[string]int), ledger: ledger, reading: semaphore.NewWeighted(int64(2 * scanners)), readingAhead: semaphore.NewWeighted(1)}
	b.totalsGone, b.ages = make(chan struct{}, 1), newAges()
	b.endings.byDelivery = recent.NewMap[delivery, *endingsOf](maxKnownEndings)
	b.amendments.byRun = recent.NewMap[int64, *runAmendments](maxKnownAmendments)
	b.expiries.byList = recent.NewMap[list, *expiring](maxKnownExpiring)
	b.beforeCommit = func([]*client.Trade, *client.Roster) {}
	return b
}

// open leaves its connections for Close even if it fails, so that CompleteFile can use them.
func (b *Books) open(ctx context.Context, database string) error {
	if err := b.connect(ctx, database); err != nil {
		return code.BadConfig.Errorf("database: %v", err)
	}
	if err := b.resume(ctx); err != nil {
		return code.BadConfig.Errorf("database: %s", strings.TrimPrefix(err.Error(), "database: "))
	}
	b.probed.Store(new(time.Now()))
	return nil
}

// openSilence is maxSilence while the books are opened. A migration builds an index in one statement.
const openSilence = 24 * time.Hour

func (b *Books) resume(ctx context.Context) error {
	return b.transact(ctx, b.writer, openSilence, func(v *view) error {
		if err := v.create(b.ledger[:]); err != nil {
			return err
		}
		if v.dialect.atOpening != "" {
			if err := v.exec(v.dialect.atOpening); err != nil {
				return err
			}
		}
		var h head
		err := v.tx.QueryRowContext(v.ctx, `UPDATE office SET version = version RETURNING version, ledger, position`).Scan(&h.version, &h.ledger, &h.position)
		switch {
		case err != nil:
		case h.version < 1 || h.version > schemaVersion:
			err = fmt.Errorf("its schema has version %d, but this build reads up to %d; use a matching build", h.version, schemaVersion)
		case !bytes.Equal(h.ledger, b.ledger[:]):
			err = errors.New("it holds another ledger's books; give each ledger its own")
		case h.version == 1:
			err = v.migrateFrom1(h.ledger, h.position)
		case h.version == 2:
			err = v.exec(fenceVersion2)
		}
		if err != nil {
			return err
		}
		if err := v.checkHead(b.ledger[:], 0); err != nil {
			return err
		}
		if err := v.checkTotal(); err != nil {
			return err
		}
		if v.head.version == 2 {
			if err := v.migrateFrom2(); err != nil {
				return err
			}
		} else if v.head.version == 3 {
			if err := v.migrateFrom3(); err != nil {
				return err
			}
		}
		open, err := v.doubts()
		if err != nil {
			return err
		}
		if err := v.doubtCoverages(open); err != nil {
			return err
		}
		b.doubts.set(open)
		b.position = uint64(v.head.position)
		b.lastHead.Store(new(v.head))
		b.unchecked.Store(uint64(v.head.unchecked))
		comebacks, err := v.comebacks()
		if len(comebacks) > 0 {
			b.returns.last.Store(comebacks[0].number)
			b.returns.posted.Store(comebacks[0].number)
		}
		if err != nil {
			return err
		}
		return b.members.load(v)
	})
}

func (v *view) create(ledger []byte) error {
	var exists bool
	if err := v.tx.QueryRowContext(v.ctx, v.dialect.hasSchema).Scan(&exists); err != nil || exists {
		return err
	}
	if err := v.exec(v.dialect.types.Replace(schema)); err != nil {
		return err
	}
	return v.exec(`INSERT INTO office VALUES ($1, $2, $3, $4, $5, $6)`, appendValues(nil, &head{version: schemaVersion, ledger: ledger})...)
}

// checkTotal notices rows that are missing together with their part of the sums, as in a file that was copied while it was written.
func (v *view) checkTotal() error {
	var sum, total int64
	err := v.query(`SELECT sum FROM sums WHERE list <> $1 AND list NOT IN ($2, $3)`, []any{totalList.name, returnsList.name, oldReturnName}, []any{&sum}, func() { total = plus(total, sum) })
	if err == nil && total != v.head.total {
		return v.damaged("sums does not add up to the total in office")
	}
	return err
}

// Close releases the database.
func (b *Books) Close() error {
	var failures []error
	for _, pool := range []*sql.DB{b.copier, b.prober, b.readers, b.writer} {
		if pool != nil {
			failures = append(failures, pool.Close())
		}
	}
	return errors.Join(failures...)
}

// Position returns that of the last trade in the books.
func (b *Books) Position() uint64 {
	position, _ := b.watch()
	return position
}

func (b *Books) watch() (position uint64, advanced <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.position, b.advanced.Next()
}

func (b *Books) advance(position uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.position = position
	b.advanced.Raise()
}

// Await returns once the books hold every trade up to a position, and no row is unchecked.
func (b *Books) Await(ctx context.Context, through uint64) error {
	for {
		position, advanced := b.watch()
		through = max(through, b.unchecked.Load())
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
