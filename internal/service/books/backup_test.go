package books_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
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
			if got := open(t, copyFile(t, file, markettest.Databases["SQLite"](t)), m).Position(); got != uint64(count) {
				t.Errorf("the copy has %d trades of %d", got, count)
			}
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
