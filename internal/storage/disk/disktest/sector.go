package disktest

import (
	"io/fs"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/storage/disk"
)

const pageSize = 4096

// BadSector returns fsys as Linux shows it when the first page of one file cannot be read. A write to
// a part of that page fails too, because the kernel must first read the rest. A write of the whole page
// mends it if the drive remaps sectors, and otherwise fails at the sync. A new file of that name is sound.
func BadSector(fsys disk.FS, path string, remaps bool) disk.FS {
	return &badSector{FS: fsys, path: path, remaps: remaps}
}

type badSector struct {
	disk.FS
	path             string
	remaps           bool
	mended, unlinked atomic.Bool
}

func (b *badSector) Open(path string, opts ...vfs.OpenOption) (disk.File, error) {
	f, err := b.FS.Open(path, opts...)
	return b.wrap(path, f), err
}

func (b *badSector) OpenReadWrite(path string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (disk.File, error) {
	f, err := b.FS.OpenReadWrite(path, c, opts...)
	return b.wrap(path, f), err
}

func (b *badSector) wrap(path string, f disk.File) disk.File {
	if f == nil || path != b.path || b.unlinked.Load() {
		return f
	}
	return &badFile{f, b}
}

func (b *badSector) Rename(from, to string) error {
	b.unlinked.CompareAndSwap(false, to == b.path)
	return b.FS.Rename(from, to)
}

func (b *badSector) Remove(path string) error {
	b.unlinked.CompareAndSwap(false, path == b.path)
	return b.FS.Remove(path)
}

type badFile struct {
	disk.File
	sector *badSector
}

// fail returns the error of an operation that meets the sector.
func (f *badFile) fail(op string) error {
	if f.sector.mended.Load() {
		return nil
	}
	return &fs.PathError{Op: op, Path: f.sector.path, Err: syscall.EIO}
}

func (f *badFile) Read(p []byte) (int, error) {
	if err := f.fail("read"); err != nil {
		return 0, err
	}
	return f.File.Read(p)
}

func (f *badFile) ReadAt(p []byte, at int64) (int, error) {
	if err := f.fail("read"); err != nil && at < pageSize {
		return 0, err
	}
	return f.File.ReadAt(p, at)
}

func (f *badFile) WriteAt(p []byte, at int64) (int, error) {
	if at == 0 && len(p) >= pageSize {
		f.sector.mended.Store(f.sector.remaps)
	} else if err := f.fail("write"); err != nil && at < pageSize {
		return 0, err
	}
	return f.File.WriteAt(p, at)
}

func (f *badFile) SyncData() error { return f.Sync() }

func (f *badFile) Sync() error {
	if !f.sector.remaps {
		return f.fail("sync")
	}
	return f.File.Sync()
}
