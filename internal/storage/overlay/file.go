package overlay

import (
	"syscall"

	"tidewater.example/sealed/internal/storage/disk"
)

// A counted file is in memory, and its writes count against the overlay's limit.
type counted struct {
	disk.File
	fs *FS
}

func (o *FS) count(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return counted{f, o}, nil
}

func (c counted) charge(bytes int) error {
	total := c.fs.written.Add(int64(bytes))
	if total > c.fs.limit {
		return syscall.ENOSPC
	}
	return nil
}

func (c counted) Write(p []byte) (int, error) {
	if err := c.charge(len(p)); err != nil {
		return 0, err
	}
	return c.File.Write(p)
}

func (c counted) WriteAt(p []byte, offset int64) (int, error) {
	if err := c.charge(len(p)); err != nil {
		return 0, err
	}
	return c.File.WriteAt(p, offset)
}

// A frozen file is on the disk, and was opened for writing although it is too large to copy.
type frozen struct{ disk.File }

func (frozen) Write([]byte) (int, error)          { return 0, syscall.ENOSPC }
func (frozen) WriteAt([]byte, int64) (int, error) { return 0, syscall.ENOSPC }
func (frozen) Sync() error                        { return nil }
func (frozen) SyncData() error                    { return nil }
