package segment

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/storage/disk"
)

// An overlay gives a folder that nobody holds open a new inode number at each look, as overlayfs may.
type overlay struct {
	disk.FS
	held  int
	looks uint64
}

type heldFolder struct {
	disk.File
	by *overlay
}

func (f heldFolder) Close() error {
	f.by.held--
	return f.File.Close()
}

func (o *overlay) OpenDir(path string) (disk.File, error) {
	f, err := o.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	o.held++
	return heldFolder{f, o}, nil
}

func (o *overlay) Stat(path string) (vfs.FileInfo, error) {
	info, err := o.FS.Stat(path)
	if err == nil && info.IsDir() && o.held == 0 {
		o.looks++
		info.Sys().(*syscall.Stat_t).Ino += o.looks
	}
	return info, err
}

func TestAFolderThatLeavesTheKernelsCacheIsNotTakenForReplaced(t *testing.T) {
	o := &overlay{FS: disk.OS}
	l, err := Open(o, t.TempDir(), Marker{}, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	if err := l.Check(); err != nil {
		t.Errorf("nothing was moved, and the log says: %v", err)
	}
	if l.Close(); o.held != 0 {
		t.Errorf("%d folders are still open", o.held)
	}
}
