package text

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFilePastItsLimitIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte("four"), 0o600); err != nil {
		t.Fatal(err)
	}
	if data, err := ReadBytes(path, 4); string(data) != "four" || err != nil {
		t.Errorf("a file at its limit gives %q and %v", data, err)
	}
	for _, path := range []string{path, "/dev/zero"} {
		if _, err := ReadBytes(path, 3); err == nil || !strings.Contains(err.Error(), "over the limit of 3 bytes") {
			t.Errorf("%s gives the error %v", path, err)
		}
	}
}
