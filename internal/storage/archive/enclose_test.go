package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/internal/storage/disk"
)

func TestAFolderKnowsACopyThatWouldGoWithIt(t *testing.T) {
	const name = "ledger/0/7/common"
	for _, c := range []struct {
		how      string
		lay      func(file string) error // in a folder with the archives "old" and "new"
		enclosed bool
	}{
		{"a copy", func(string) error { return os.CopyFS("new", os.DirFS("old")) }, false},
		{"a hard link", func(file string) error {
			return errors.Join(os.MkdirAll("new/"+name, 0o700), os.Link("old/"+file, "new/"+file))
		}, false},
		{"a link to the file", func(file string) error {
			return errors.Join(os.MkdirAll("new/"+name, 0o700), os.Symlink("../../../../../old/"+file, "new/"+file))
		}, true},
		{"a link into the old one", func(string) error {
			return errors.Join(os.CopyFS("old/v2", os.DirFS("spare")), os.Symlink("old/v2", "new"))
		}, true},
		{"a link of each to one disk", func(string) error {
			return errors.Join(os.Rename("old/ledger/0", "disk"), os.Symlink("../../disk", "old/ledger/0"),
				os.MkdirAll("new/ledger", 0o700), os.Symlink("../../disk", "new/ledger/0"))
		}, true},
	} {
		t.Chdir(t.TempDir())
		at := func(dir string) *Folder {
			path, _ := filepath.Abs(dir)
			return NewFolder(disk.OS, path)
		}
		held, err := PutBytes(t.Context(), at("old"), name, []byte("a volume"))
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(os.CopyFS("spare", os.DirFS("old")), c.lay(name+"/"+held.Version)); err != nil {
			t.Fatal(err)
		}
		if got, err := at("old").Encloses(t.Context(), at("new"), held); got != c.enclosed || err != nil {
			t.Errorf("%s: got %v, %v", c.how, got, err)
		}
	}
}
