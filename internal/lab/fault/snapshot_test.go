package fault

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// The ordering log is cut short in place at each height, and is large after a long one.
func TestAnOldDiskIsAsItWasWhateverTheNodeWritesLater(t *testing.T) {
	dir, old := t.TempDir(), bytes.Repeat([]byte("old"), smallFile)
	data, kept, restored := filepath.Join(dir, "data"), filepath.Join(dir, "kept"), filepath.Join(dir, "restored")
	later := map[string][]byte{"wal": []byte("new"), "00000001.seg": append(bytes.Clone(old), "new"...)}
	err := os.Mkdir(data, 0o700)
	for name := range later {
		err = errors.Join(err, os.WriteFile(filepath.Join(data, name), old, 0o600))
	}
	err = errors.Join(err, keep(data, kept))
	for name, content := range later {
		err = errors.Join(err, os.WriteFile(filepath.Join(data, name), content, 0o600))
	}
	if err := errors.Join(err, restore(kept, restored)); err != nil {
		t.Fatal(err)
	}
	for name := range later {
		if got, err := os.ReadFile(filepath.Join(restored, name)); !bytes.Equal(got, old) {
			t.Errorf("%s came back with %d bytes of %d (%v)", name, len(got), len(old), err)
		}
	}
}
