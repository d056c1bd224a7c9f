package archive

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// A crowded disk has a fifth of its room left.
type crowded struct{ disk.FS }

func (crowded) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 5 << 30, AvailBytes: 1 << 30}, nil
}

func TestABareMountPointDoesNotFillTheDiskBeneath(t *testing.T) {
	fsys := crowded{disktest.NewMem()}
	if _, err := NewFolder(fsys, "/archive").Put(t.Context(), "file", strings.NewReader("x"), Sum{Size: 1}); err == nil {
		t.Error("a folder without its label took the room")
	}
	folder, err := CreateFolder(fsys, "/archive")
	if err == nil {
		_, err = folder.Put(t.Context(), "file", strings.NewReader("x"), Sum{Size: 1})
	}
	if err != nil {
		t.Error(err)
	}
}
