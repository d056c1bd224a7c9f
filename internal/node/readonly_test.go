package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/storage/disk"
)

type sizeless struct{ disk.FS }

func (sizeless) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }

func TestAFileSystemWithNoSizeIsNotFull(t *testing.T) {
	if err := (&Config{FS: sizeless{}}).checkFree(1); err != nil {
		t.Error(err)
	}
}
