package salvage

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/office"
)

// A record holds what an office would ask the ledger before it answers. It is the one row of the table salvage.
// Books that release 0.4.0 salvaged have none, and neither has the database of an office.
type record struct {
	Version    int           `json:"version"`
	WrittenOff []client.Span `json:"written_off"` // ever, whether or not the trades have returned
	Names      []string      `json:"names"`       // of everybody who has been a member, sorted
	Last       uint64        `json:"last"`        // the history's last position, which --to may have left out
	Cut        bool          `json:"cut"`         // the history went on, in blocks that could not be read
}

const recordVersion = 1

func newRecord(end *End, roster *client.Roster) *record {
	r := &record{Version: recordVersion, WrittenOff: end.WrittenOff, Last: end.Last(), Cut: end.Cut != nil}
	for _, card := range roster.Cards {
		r.Names = append(r.Names, card.Name)
	}
	slices.Sort(r.Names)
	r.Names = slices.Compact(r.Names)
	return r
}

func openSQLite(path string) (*sql.DB, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	return sql.Open("sqlite", (&url.URL{Scheme: "file", Path: path}).String()+"?_pragma=busy_timeout(60000)")
}

func (r *record) write(ctx context.Context, path string) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	db, err := openSQLite(path)
	if err != nil {
		return err
	}
	_, err = db.ExecContext(ctx, `CREATE TABLE salvage AS SELECT ? AS record, ? AS checksum`, data, crc32.ChecksumIEEE(data))
	return errors.Join(err, db.Close())
}

func hasTable(ctx context.Context, db *sql.DB, name string) (exists bool, _ error) {
	err := db.QueryRowContext(ctx, `SELECT count(*) > 0 FROM sqlite_schema WHERE name = ?`, name).Scan(&exists)
	return exists, err
}

// readRecord returns nil for books that have none.
func readRecord(ctx context.Context, db *sql.DB) (*record, error) {
	if exists, err := hasTable(ctx, db, "salvage"); err != nil || !exists {
		return nil, err
	}
	var data []byte
	var checksum uint32
	err := db.QueryRowContext(ctx, `SELECT record, checksum FROM salvage`).Scan(&data, &checksum)
	r := new(record)
	if err != nil || checksum != crc32.ChecksumIEEE(data) || json.Unmarshal(data, r) != nil {
		return nil, code.Damaged.Errorf("--books: its table salvage is damaged; use a backup of the file")
	}
	if r.Version != recordVersion {
		return nil, code.BadConfig.Errorf("--books: its table salvage has version %d, but this build reads %d; use a matching build", r.Version, recordVersion)
	}
	return r, nil
}

// ClosedBooks are those of a ledger that has ended. Ask makes the checks for which an office and its client need the ledger.
type ClosedBooks struct {
	*books.Books
	db       *sql.DB
	record   *record // or nil
	ofOffice bool    // an office has followed a running ledger into them
	scratch  string  // the folder of a private copy, or ""
}

// OpenBooks opens the file that Post wrote. Opening books writes to them, since it may migrate their schema.
// So a file that cannot be written to is first copied into a private temporary folder, which Close removes.
func OpenBooks(ctx context.Context, path string, ledgerID digest.Hash) (_ *ClosedBooks, err error) {
	file, err := filepath.EvalSymlinks(path)
	if err != nil { // or Open would make empty books
		return nil, code.BadConfig.Errorf("--books: %v; give the file that `sealed salvage --books` wrote", err)
	}
	c := new(ClosedBooks)
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	if !isWritable(file) {
		file, err = c.copy(file)
		if err != nil {
			return nil, code.BadConfig.Errorf("--books: %s is read-only, and so is read from a copy: %v; set TMPDIR to a private folder that has room for it", path, err)
		}
	}
	c.Books, err = books.Open(ctx, file, ledgerID)
	if err != nil {
		return nil, err
	}
	if c.Position() == 0 { // SQLite takes an empty file for an empty database
		return nil, code.BadConfig.Errorf("--books: %s has no trades; give a whole copy of the file that `sealed salvage --books` wrote", path)
	}
	c.db, err = openSQLite(file)
	if err != nil {
		return nil, err
	}
	c.ofOffice, err = hasTable(ctx, c.db, "followed")
	if err != nil {
		return nil, err
	}
	c.record, err = readRecord(ctx, c.db)
	return c, err
}

// isWritable reports whether SQLite may write to a database, and to its log beside it.
// It goes by the mode too, so that root leaves alone a file that its owner has protected.
func isWritable(file string) bool {
	for _, path := range []string{filepath.Dir(file), file, file + "-wal", file + "-shm"} {
		info, err := os.Stat(path)
		if err == nil && (info.Mode()&0o200 == 0 || unix.Access(path, unix.W_OK) != nil) {
			return false
		}
	}
	return true
}

// copy returns the path of a private copy of a database and its log.
func (c *ClosedBooks) copy(file string) (_ string, err error) {
	c.scratch, err = os.MkdirTemp("", "sealed-books-")
	if err != nil {
		return "", err
	}
	copied := filepath.Join(c.scratch, "books.db")
	if err := copyFile(file+"-wal", copied+"-wal"); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	return copied, copyFile(file, copied)
}

func copyFile(from, to string) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, in)
	return errors.Join(err, out.Close())
}

// Close releases the books, and removes their private copy.
func (c *ClosedBooks) Close() error {
	var failures []error
	if c.db != nil {
		failures = append(failures, c.db.Close())
	}
	if c.Books != nil {
		failures = append(failures, c.Books.Close())
	}
	if c.scratch != "" {
		failures = append(failures, os.RemoveAll(c.scratch))
	}
	return errors.Join(failures...)
}

// Ask has answer give its items as of the books' last trade, unless an office or its client would refuse the question.
// corrects says that the answer is the period's corrections.
func (c *ClosedBooks) Ask(ctx context.Context, p office.Period, corrects bool, answer func(through uint64) (*office.Summary, error)) (*office.Summary, error) {
	if err := c.checkMember(ctx, p.Member); err != nil {
		return nil, err
	}
	if err := c.checkEnd(p, corrects); err != nil {
		return nil, err
	}
	summary, err := answer(c.Position())
	if err != nil {
		return nil, err
	}
	return summary, c.checkLosses(p, summary, corrects)
}

func (c *ClosedBooks) checkMember(ctx context.Context, name string) error {
	if name == "" {
		return nil
	}
	if c.record != nil {
		if _, found := slices.BinarySearch(c.record.Names, name); !found {
			return code.UnknownMember.Errorf("%q has never been a member; check the name", name)
		}
		return nil
	}
	var traded bool
	err := c.db.QueryRowContext(ctx, `SELECT EXISTS (SELECT 1 FROM trades WHERE author = ?1 OR counterparty = ?1)`, name).Scan(&traded)
	if err == nil && !traded {
		return code.UnknownMember.Errorf("no trade in these books names %q, and they have no list of the members; check the name", name)
	}
	return err
}

// checkEnd refuses to answer as of the books' last trade if the history had later ones, or may have, unless the caller names a position.
func (c *ClosedBooks) checkEnd(p office.Period, corrects bool) error {
	flag, named := "--as-of", p.AsOf
	if corrects {
		flag, named = "--through", p.Through
	}
	if r := c.record; r != nil && named == 0 && (r.Cut || r.Last > c.Position()) {
		return code.Unconfirmed.Errorf("--to ended these books at position %d, before the history did, so this answer may be short; salvage them again without it, or give %s %[1]d", c.Position(), flag)
	} else if named == 0 && c.ofOffice {
		return code.Unconfirmed.Errorf("this is an office's database, and the ledger may have gone on after its position %d, so this answer may be short; "+
			"use the books of `sealed salvage --books`, or give %s %[1]d", c.Position(), flag)
	}
	return nil
}

// checkLosses holds the trades that a question leaves out against those that were ever written off.
// Books with no record know of no write-off but of the trades that they still lack.
func (c *ClosedBooks) checkLosses(p office.Period, summary *office.Summary, corrects bool) error {
	if c.record != nil {
		return p.CheckLosses(summary, c.record.WrittenOff, corrects)
	}
	closed, _ := p.Without.Spans() // the answer has checked both
	corrected, _ := p.StillWithout.Spans()
	claimed := ledger.Spans(nil).With(slices.Concat(closed, corrected)...)
	if err := p.CheckLosses(summary, claimed, corrects); err != nil {
		return err // it is wrong even if the caller is right about the write-offs
	}
	if p.CheckLosses(summary, nil, corrects) != nil {
		return client.ErrWrittenOff.Errorf("the question leaves out trades that these books have, and they do not record whether those were ever written off; " +
			"check the positions, and if they are right, make the books again with `sealed salvage --books`")
	}
	return nil
}
