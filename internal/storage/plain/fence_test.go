package plain

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAWriterThatIsPausedAfterItsCheckUndoesNoLaterWrite(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "checkpoint")
	_ = ReplaceUnless(path, []byte("earlier"), func() bool {
		if err := ReplaceUnless(path, []byte("later"), func() bool { return false }); err != nil {
			t.Error(err)
		}
		return false
	})
	content, _ := os.ReadFile(path)
	if files, _ := os.ReadDir(dir); string(content) != "later" || len(files) != 1 {
		t.Errorf("the file holds %q, and the folder %v", content, files)
	}
}
