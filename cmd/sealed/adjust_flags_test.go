package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAdjustReadsWithoutAsAStatementDoes(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "lost")
	if err := os.WriteFile(file, []byte("5-9,12\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	filed := dealAdjust{Without: "@" + file}
	if err := filed.Validate(); err != nil || filed.without != "5-9,12" {
		t.Errorf("a file gives %q and %v", filed.without, err)
	}
	if all := (dealAdjust{Without: "all"}); all.Validate() == nil {
		t.Error("all is taken, which leaves out every deal")
	}
}
