package archive

import (
	"errors"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/storage/disk"
)

func TestAFolderDoesNotLastWhileAListedCopyIsInMemory(t *testing.T) {
	f, mounted := NewFolder(disk.OS, t.TempDir()), true
	f.InMemory = func(path string) string {
		if mounted && strings.HasPrefix(path, f.path("ledger/deep")) {
			return "tmpfs"
		}
		return ""
	}
	if _, err := PutBytes(t.Context(), f, "ledger/deep/file", []byte("trades")); err != nil {
		t.Fatal(err)
	}
	if _, err := f.List(t.Context(), "ledger/deep/file"); err != nil {
		t.Fatal(err)
	}
	if err := f.CheckLasts(t.Context()); !errors.Is(err, ErrUnsafe) {
		t.Errorf("with a copy in memory: %v", err)
	}
	mounted = false
	if err := f.CheckLasts(t.Context()); err != nil {
		t.Errorf("with the copy on a disk: %v", err)
	}
}
