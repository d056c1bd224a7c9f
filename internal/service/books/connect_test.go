package books_test

import (
	"testing"

	"tidewater.example/sealed/internal/base/testkit/pgtest"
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

func TestTheOfficeWorksBehindAPoolerOfTransactions(t *testing.T) {
	t.Parallel()
	m, pooled, direct := markettest.New(t, names...), pgtest.StartPooled(t), pgtest.Start(t)
	trades := medley(m, 300)
	for _, count := range []int{5, 10, 15, 20, 25, 30, len(trades)} { // equal statements, and then a COPY
		open(t, pooled, m, trades[:count]...)
	}
	open(t, direct, m, trades...)
	markettest.SameTables(t, pooled+"&default_query_exec_mode=exec", direct+"&default_query_exec_mode=exec")
}

func TestSQLiteNeedsNoFolderForTemporaryFiles(t *testing.T) {
	t.Parallel()
	const inMemory = "pragma_temp_store WHERE temp_store = 2"
	b := open(t, markettest.Databases["SQLite"](t), markettest.New(t, names...))
	if rows, err := b.Count(inMemory); rows != 1 || err != nil {
		t.Errorf("temporary tables may go to a file: %v", err)
	}
}
