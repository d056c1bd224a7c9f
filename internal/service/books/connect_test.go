package books_test

import (
	"testing"

	"tidewater.example/sealed/internal/service/books/markettest"
)

func TestTheOfficeWritesToTablesThatArePublishedForReplication(t *testing.T) {
	t.Parallel()
	m, database := markettest.New(t, names...), markettest.Databases["PostgreSQL"](t)
	trades := medley(m, 300)
	b := open(t, database, m, trades[:100]...)
	// The second statement leaves the table as an earlier build made it.
	must(t, b.Exec(`CREATE PUBLICATION warehouse FOR ALL TABLES; ALTER TABLE office REPLICA IDENTITY DEFAULT`))
	if got := open(t, database, m, trades...).Position(); got != uint64(len(trades)) {
		t.Errorf("the books have reached position %d of %d", got, len(trades))
	}
}

// A pooler gives each transaction another session.
func TestTheOfficeLeavesNoStatementInASession(t *testing.T) {
	t.Parallel()
	m := markettest.New(t, names...)
	b := open(t, markettest.Databases["PostgreSQL"](t), m, medley(m, 10)...)
	if named, err := b.Count("pg_prepared_statements"); named > 0 || err != nil {
		t.Errorf("a session has %d named statements: %v", named, err)
	}
}

func TestSQLiteNeedsNoFolderForTemporaryFiles(t *testing.T) {
	t.Parallel()
	const inMemory = "pragma_temp_store WHERE temp_store = 2"
	b := open(t, markettest.Databases["SQLite"](t), markettest.New(t, names...))
	if rows, err := b.Count(inMemory); rows != 1 || err != nil {
		t.Errorf("temporary tables may go to a file: %v", err)
	}
}
