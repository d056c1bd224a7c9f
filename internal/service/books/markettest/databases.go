package markettest

import (
	"database/sql"
	"fmt"
	"net/url"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/internal/base/testkit/pgtest"
	"tidewater.example/sealed/internal/storage/config"
)

// Databases makes an empty database of each kind. The caller must link package books, for its drivers.
var Databases = map[string]func(testing.TB) string{
	"SQLite":     func(t testing.TB) string { return filepath.Join(t.TempDir(), "the books?.db") },
	"PostgreSQL": pgtest.Start,
}

// SameTables fails unless two offices' databases hold exactly the same rows, and returns how many.
// It leaves out returns, which is each office's own history, and the totals, which follow in the background.
func SameTables(t testing.TB, one, other string) int {
	t.Helper()
	a, b := dump(t, one), dump(t, other)
	for i := range min(len(a), len(b)) {
		if a[i] != b[i] {
			t.Fatalf("one database has %s where the other has %s", a[i], b[i])
		}
	}
	if len(a) != len(b) {
		t.Fatalf("one database has %d rows, and the other %d", len(a), len(b))
	}
	return len(a)
}

func dump(t testing.TB, database string) (lines []string) {
	must := (&Market{t: t}).must
	driver := "pgx"
	if !config.IsPostgres(database) {
		driver, database = "sqlite", (&url.URL{Scheme: "file", Path: database}).String()
	}
	db, err := sql.Open(driver, database)
	must(err)
	defer db.Close()
	for _, table := range []string{"office", "trades", "deals", "one_sided", "voids", "endings", "changes", "sums"} {
		order := " ORDER BY position"
		if table == "sums" {
			// A list that has lost its rows is like one that had none, and only an office that missed a trade sees it return.
			order = " WHERE sum <> 0 AND list <> 'returns' ORDER BY 1, 2, 3, 4"
		}
		rows, err := db.Query("SELECT * FROM " + table + order)
		must(err)
		columns, _ := rows.Columns()
		values, fields := make([]any, len(columns)), make([]any, len(columns))
		for i := range fields {
			fields[i] = &values[i]
		}
		for rows.Next() {
			must(rows.Scan(fields...))
			lines = append(lines, fmt.Sprint(table, values))
		}
		must(rows.Err())
	}
	return lines
}
