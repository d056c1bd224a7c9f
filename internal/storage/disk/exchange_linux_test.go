package disk

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A dying file system does nothing from its first sync of a folder on, as if its process had been killed there.
type dying struct{ private }

func (dying) OpenDir(string) (File, error) { return nil, errors.New("killed") }

func TestTheNextWriteErasesWhatAKillLeftOfAReplacedSecret(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	if err := ReplaceRaw(OS, path, []byte("old")); err != nil {
		t.Fatal(err)
	}
	blocks, err := os.Open(path) // shows what the device keeps, with or without a name
	if err != nil {
		t.Fatal(err)
	}
	defer blocks.Close()
	holds := func(want, when string) {
		t.Helper()
		if got, err := io.ReadAll(io.NewSectionReader(blocks, 0, 3)); err != nil || string(got) != want {
			t.Errorf("%s, the old blocks hold %q (%v), want %q", when, got, err, want)
		}
	}
	for range 2 {
		if ReplaceRaw(dying{OS.(private)}, path, []byte("new")) == nil {
			t.Fatal("the write was not cut short")
		}
		holds("old", "while a loss of power could bring them back")
	}
	if err := ReplaceRaw(OS, path, []byte("new")); err != nil {
		t.Fatal(err)
	}
	holds("\x00\x00\x00", "after the next write")
	if names, _ := OS.List(filepath.Dir(path)); len(names) != 1 {
		t.Errorf("the folder has %v", names)
	}
}

// A watched file system notes what each new file holds at each of its syncs.
type watched struct {
	private
	synced *[]string
}

type watchedFile struct {
	File
	path   string
	synced *[]string
}

func (w watched) Create(path string, category vfs.DiskWriteCategory) (File, error) {
	f, err := w.private.Create(path, category)
	return watchedFile{f, path, w.synced}, err
}

func (f watchedFile) Sync() error {
	content, err := os.ReadFile(f.path)
	*f.synced = append(*f.synced, string(content))
	return errors.Join(err, f.File.Sync())
}

func TestASecretGoesOnlyIntoBlocksThatItsFileDurablyOwns(t *testing.T) {
	var synced []string
	err := ReplaceRaw(watched{OS.(private), &synced}, filepath.Join(t.TempDir(), "secret"), []byte("key"))
	if err != nil || !slices.Equal(synced, []string{"\x00\x00\x00", "key"}) {
		t.Errorf("its syncs found %q (%v)", synced, err)
	}
}
