package keyring

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAKeyFolderIsTaggedThoughItHoldsTheDataFolder(t *testing.T) {
	keys := t.TempDir()
	for _, name := range []string{"data", "archive"} {
		if err := os.Mkdir(filepath.Join(keys, name), 0o700); err != nil {
			t.Fatal(err)
		}
		MarkAgainstBackups(filepath.Join(keys, "data"), filepath.Join(keys, "key"), "")
		if hasTag(keys) != (name == "data") {
			t.Errorf("beside %s, the folder is tagged: %v", name, hasTag(keys))
		}
	}
}
