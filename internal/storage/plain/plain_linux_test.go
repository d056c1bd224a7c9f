package plain

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"testing"
)

func TestAFileIsCreatedOnceWithNoHardLinks(t *testing.T) {
	t.Chdir(t.TempDir())
	asOnFAT := func(_, _ string) error { return &os.LinkError{Op: "link", Err: syscall.EPERM} }
	if err := errors.Join(Create("a", []byte("first")), Create("b", []byte("second")), moveToNewName("a", "slip", asOnFAT)); err != nil {
		t.Fatal(err)
	}
	err := moveToNewName("b", "slip", asOnFAT)
	if got, _ := os.ReadFile("slip"); !errors.Is(err, fs.ErrExist) || string(got) != "first" {
		t.Errorf("a second creation gave %v, and left %q", err, got)
	}
}
