package books_test

import (
	"context"
	"database/sql"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
)

func copyFile(t *testing.T, from, to string) string {
	t.Helper()
	data, err := os.ReadFile(from)
	must(t, err)
	must(t, os.WriteFile(to, data, 0o600))
	return to
}

func TestACopyOfAQuietOfficesFileHasEveryTrade(t *testing.T) {
	t.Parallel()
	m, file := markettest.New(t, names...), markettest.Databases["SQLite"](t)
	trades := medley(m, 12)
	bubble.Test(t, func(t *testing.T) {
		b := open(t, file, m)
		keepUp(t, b)
		for _, count := range []int{5, 12} {
			must(t, b.Follow(t.Context(), source{m.Roster, trades[:count]}))
			time.Sleep(2 * time.Second)
			synctest.Wait()
			if log, err := os.Stat(file + "-wal"); err != nil || log.Size() != 0 {
				t.Errorf("a crash would leave a log for any program to replay over a backup (%v)", err)
			}
			if got := open(t, copyFile(t, file, markettest.Databases["SQLite"](t)), m).Position(); got != uint64(count) {
				t.Errorf("the copy has %d trades of %d", got, count)
			}
		}
		must(t, otherProgram(t, file, `REINDEX`).Close())
		time.Sleep(2 * time.Second)
		synctest.Wait()
		if log, err := os.Stat(file + "-wal"); err != nil || log.Size() != 0 {
			t.Errorf("another program's commit stays in the log (%v)", err)
		}
	})
}

func TestTheLogOfADeadOfficeIsReplayedOverItsOwnFileAlone(t *testing.T) {
	t.Parallel()
	newFile := func() string { return filepath.Join(t.TempDir(), "books.db") }
	m, live, whole, vacuumed := markettest.New(t, names...), newFile(), newFile(), newFile()
	trades := medley(m, 150)
	open(t, whole, m, trades...)
	must(t, open(t, live, m, trades[:30]...).Close())
	old := copyFile(t, live, newFile())
	must(t, open(t, live, m, trades[:100]...).Close())
	b := open(t, live, m, trades[:110]...)
	must(t, b.Exec("VACUUM INTO '"+vacuumed+"'"))
	must(t, b.Follow(t.Context(), source{m.Roster, trades[:120]}))
	own, log := copyFile(t, live, newFile()), copyFile(t, live+"-wal", newFile())
	must(t, b.Close())

	for name, c := range map[string]struct {
		file     string
		position uint64
		aside    int
	}{"its own": {own, 120, 0}, "its own, up to date": {live, 120, 0}, "an old copy": {old, 30, 1}, "a vacuumed copy": {vacuumed, 110, 1}} {
		restored := copyFile(t, c.file, newFile())
		copyFile(t, log, restored+"-wal")
		b := open(t, restored, m)
		aside, _ := filepath.Glob(restored + "-wal.*")
		if b.Position() != c.position || len(aside) != c.aside {
			t.Errorf("%s opens at position %d, and these are set aside: %v", name, b.Position(), aside)
		}
		must(t, b.Follow(t.Context(), source{m.Roster, trades}))
		markettest.SameTables(t, whole, restored)
	}
}

// otherProgram opens a file as a program other than the office would, and runs some statements.
func otherProgram(t *testing.T, file, statements string) *sql.DB {
	t.Helper()
	db, err := sql.Open("sqlite", (&url.URL{Scheme: "file", Path: file}).String())
	must(t, err)
	t.Cleanup(func() { db.Close() })
	db.SetMaxOpenConns(1)
	_, err = db.Exec(statements)
	must(t, err)
	return db
}

func TestALogIsNotReplayedOverABackupWhoseHeaderLooksLikeItsFiles(t *testing.T) {
	t.Parallel()
	newFile := func() string { return filepath.Join(t.TempDir(), "books.db") }
	m, live := markettest.New(t, names...), newFile()
	trades := medley(m, 100)
	const earlierBuild = `PRAGMA user_version = 0; PRAGMA application_id = 0; PRAGMA schema_version = 20`
	must(t, open(t, live, m, trades[:10]...).Close())
	must(t, otherProgram(t, live, earlierBuild).Close())
	unstamped := copyFile(t, live, newFile())
	must(t, open(t, live, m, trades[:90]...).Close())
	must(t, otherProgram(t, live, earlierBuild).Close())
	compacted := newFile()
	must(t, open(t, live, m, trades...).Exec("VACUUM INTO '"+compacted+"'"))
	must(t, otherProgram(t, compacted, `PRAGMA schema_version = 2`).Close()) // as after .backup and VACUUM

	for backup, position := range map[string]uint64{unstamped: 10, compacted: 100} {
		copyFile(t, live+"-wal", backup+"-wal")
		b := open(t, backup, m)
		if aside, _ := filepath.Glob(backup + "-wal.*"); b.Position() != position || len(aside) != 1 {
			t.Errorf("the backup of %d trades opens with %d, and these are set aside: %v", position, b.Position(), aside)
		}
	}
}

// A change by another program need not write the file's header, and then nothing in the log says which file it is for.
func TestALogOfAnotherProgramsChangesAloneIsNeverGuessedAt(t *testing.T) {
	t.Parallel()
	newFile := func() string { return filepath.Join(t.TempDir(), "books.db") }
	m, live := markettest.New(t, names...), newFile()
	trades := medley(m, 60)
	must(t, open(t, live, m, trades[:10]...).Close())
	copied, backedUp := copyFile(t, live, newFile()), copyFile(t, live, newFile())
	must(t, otherProgram(t, backedUp, `PRAGMA schema_version = 1`).Close()) // as after .backup
	must(t, open(t, live, m, trades...).Close())
	must(t, otherProgram(t, live, `CREATE TABLE notes (note); INSERT INTO notes VALUES ('old')`).Close())
	otherProgram(t, live, `UPDATE notes SET note = 'new'`)
	own := copyFile(t, live, newFile())

	copyFile(t, live+"-wal", backedUp+"-wal")
	b := open(t, backedUp, m)
	if aside, _ := filepath.Glob(backedUp + "-wal.*"); b.Position() != 10 || len(aside) != 1 {
		t.Errorf("the backup of 10 trades opens with %d, and these are set aside: %v", b.Position(), aside)
	}
	for _, file := range []string{copied, own} {
		copyFile(t, live+"-wal", file+"-wal")
		if _, err := books.Open(t.Context(), file, m.Roster.Ledger); err == nil || !strings.Contains(err.Error(), "another program's changes") {
			t.Fatalf("opening gives %v", err)
		}
	}
	must(t, os.Remove(copied+"-wal"))
	otherProgram(t, own, `PRAGMA wal_checkpoint(truncate)`)
	if restored, kept := open(t, copied, m).Position(), open(t, own, m).Position(); restored != 10 || kept != 60 {
		t.Errorf("after the steps that the error gives, the backup has %d trades of 10, and the office's own file %d of 60", restored, kept)
	}
}

func TestAStopFailsIfAReaderKeepsCommitsOutOfTheFile(t *testing.T) {
	t.Parallel()
	m, file := markettest.New(t, names...), markettest.Databases["SQLite"](t)
	trades := medley(m, 12)
	bubble.Test(t, func(t *testing.T) {
		b := open(t, file, m, trades[:5]...)
		reader := otherProgram(t, file, `BEGIN; SELECT count(*) FROM deals`)
		must(t, b.Follow(t.Context(), source{m.Roster, trades}))
		if b.CompleteFile(t.Context()) == nil {
			t.Error("the file passes for complete")
		}
		must(t, reader.Close())
		must(t, b.CompleteFile(t.Context()))
		if got := open(t, copyFile(t, file, markettest.Databases["SQLite"](t)), m).Position(); got != 12 {
			t.Errorf("the copy has %d trades of 12", got)
		}
	})
}

func TestAStopThatInterruptsTheOpeningCompletesTheFile(t *testing.T) {
	t.Parallel()
	m, live, crashed := markettest.New(t, names...), filepath.Join(t.TempDir(), "books.db"), filepath.Join(t.TempDir(), "books.db")
	open(t, live, m, medley(m, 12)...)
	copyFile(t, live, crashed)
	copyFile(t, live+"-wal", crashed+"-wal")
	stopped, stop := context.WithCancel(t.Context())
	stop()
	incomplete, err := books.WithBooks(stopped, crashed, m.Roster.Ledger, func(*books.Books) error { return nil })
	if incomplete != nil || err == nil {
		t.Fatalf("the opening gives %v, and the stop %v", err, incomplete)
	}
	if got := open(t, copyFile(t, crashed, markettest.Databases["SQLite"](t)), m).Position(); got != 12 {
		t.Errorf("the copy has %d trades of 12", got)
	}
}

func TestTablesThatGoBackAtTheSamePositionEndTheOffice(t *testing.T) {
	t.Parallel()
	m, file := markettest.New(t, names...), markettest.Databases["SQLite"](t)
	b := open(t, file, m, medley(m, 5)...)
	db := otherProgram(t, file, `CREATE TEMP TABLE old_office AS SELECT * FROM office; CREATE TEMP TABLE old_sums AS SELECT * FROM sums`)
	must(t, b.StoreDoubt(t.Context()))
	must(t, b.Probe(t.Context()))
	_, err := db.Exec(`DELETE FROM doubts; DELETE FROM office; DELETE FROM sums; INSERT INTO office SELECT * FROM old_office; INSERT INTO sums SELECT * FROM old_sums`)
	must(t, err)
	if err := b.Probe(t.Context()); !errors.Is(err, books.ErrUnsound) {
		t.Errorf("a read gives %v", err)
	}
}
