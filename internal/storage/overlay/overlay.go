// Package overlay is a file system that reads from a disk and keeps every change in memory.
//
// It lets the code that opens a node's files run unchanged on a full disk, although that code
// writes as it recovers. Syncs succeed and make nothing durable, so its user must promise nothing.
package overlay

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/storage/disk"
)

// maxCopy is the size of the largest file on the disk that can be changed, which takes a copy in memory.
const maxCopy = 4 << 20

// An FS is a [disk.FS] that changes nothing on the disk beneath it but its locks. It renames only files, not folders.
type FS struct {
	lower   disk.FS
	upper   *vfs.MemFS
	limit   int64
	written atomic.Int64

	mu     sync.Mutex      // held over every use of names
	hidden map[string]bool // the removed paths, which hide those of the disk and all beneath them
}

// New returns an overlay of lower. Writes fail as on a full disk once they add up to limit bytes.
func New(lower disk.FS, limit int64) *FS {
	return &FS{lower: lower, upper: vfs.NewMem(), limit: limit, hidden: make(map[string]bool)}
}

// Written returns the bytes that have been written so far, which bounds the memory in use.
func (o *FS) Written() int64 { return o.written.Load() }

// key returns the one spelling of a path under which memory holds it.
func key(path string) string {
	if absolute, err := filepath.Abs(path); err == nil {
		path = absolute
	}
	return filepath.ToSlash(path)
}

func (o *FS) isHidden(path string) bool {
	for path = key(path); !o.hidden[path]; path = o.upper.PathDir(path) {
		if path == o.upper.PathDir(path) {
			return false
		}
	}
	return true
}

// find returns the layer that answers for a path, and the path's name there.
func (o *FS) find(path string) (disk.FS, string) {
	if _, err := o.upper.Stat(key(path)); err == nil || o.isHidden(path) {
		return o.upper, key(path)
	}
	return o.lower, path
}

func (o *FS) lookUp(path string) (disk.FS, string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.find(path)
}

// Open implements [disk.FS].
func (o *FS) Open(path string, options ...vfs.OpenOption) (disk.File, error) {
	layer, name := o.lookUp(path)
	return layer.Open(name, options...)
}

// Stat implements [disk.FS].
func (o *FS) Stat(path string) (vfs.FileInfo, error) {
	layer, name := o.lookUp(path)
	return layer.Stat(name)
}

// OpenDir implements [disk.FS].
func (o *FS) OpenDir(path string) (disk.File, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if err := o.mirror(path); err != nil {
		return nil, err
	}
	return o.upper.OpenDir(key(path))
}

// mirror gives memory a folder that exists in either layer.
func (o *FS) mirror(dir string) error {
	layer, name := o.find(dir)
	if _, err := layer.Stat(name); err != nil {
		return err
	}
	return o.upper.MkdirAll(key(dir), 0o700)
}

// List implements [disk.FS].
func (o *FS) List(dir string) ([]string, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	names, errAbove := o.upper.List(key(dir))
	if o.isHidden(dir) {
		return names, errAbove
	}
	beneath, err := o.lower.List(dir)
	if err != nil && (errAbove != nil || !errors.Is(err, fs.ErrNotExist)) {
		return nil, err
	}
	names = append(names, slices.DeleteFunc(beneath, func(name string) bool { return o.hidden[key(o.PathJoin(dir, name))] })...)
	slices.Sort(names)
	return slices.Compact(names), nil
}

// MkdirAll implements [disk.FS].
func (o *FS) MkdirAll(dir string, perm os.FileMode) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.upper.MkdirAll(key(dir), perm)
}

// Create implements [disk.FS].
func (o *FS) Create(path string, category vfs.DiskWriteCategory) (disk.File, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if err := o.mirror(o.PathDir(path)); err != nil {
		return nil, err
	}
	return o.count(o.upper.Create(key(path), category))
}

// OpenReadWrite implements [disk.FS]. A file that is too large to copy opens too, but takes no write.
func (o *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (disk.File, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	err := o.copyUp(path)
	if disk.NoRoom(err) {
		f, err := o.lower.Open(path)
		if err != nil {
			return nil, err
		}
		return frozen{f}, nil
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return o.count(o.upper.OpenReadWrite(key(path), category))
}

// copyUp brings a file into memory, unless it is there or was removed.
func (o *FS) copyUp(path string) error {
	if err := o.mirror(o.PathDir(path)); err != nil {
		return err
	}
	if layer, _ := o.find(path); layer == disk.FS(o.upper) {
		return nil
	}
	from, err := o.lower.Open(path)
	if err != nil {
		return err
	}
	defer from.Close()
	info, err := from.Stat()
	if err != nil {
		return err
	}
	if info.Size() > maxCopy {
		return syscall.ENOSPC
	}
	data := make([]byte, info.Size())
	defer clear(data) // it may be a secret that is about to be erased
	if _, err := io.ReadFull(from, data); err != nil {
		return err
	}
	to, err := o.upper.Create(key(path), disk.Category)
	if err != nil {
		return err
	}
	o.written.Add(info.Size())
	_, err = to.Write(data)
	return errors.Join(err, to.Close())
}

// Link implements [disk.FS].
func (o *FS) Link(from, to string) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if err := errors.Join(o.copyUp(from), o.mirror(o.PathDir(to))); err != nil {
		return err
	}
	return o.upper.Link(key(from), key(to))
}

// Rename implements [disk.FS].
func (o *FS) Rename(from, to string) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if err := errors.Join(o.copyUp(from), o.mirror(o.PathDir(to))); err != nil {
		return err
	}
	o.hidden[key(from)] = true
	return o.upper.Rename(key(from), key(to))
}

// ReuseForWrite implements [disk.FS], which allows it to reuse nothing.
func (o *FS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (disk.File, error) {
	if err := o.Remove(from); err != nil {
		return nil, err
	}
	return o.Create(to, category)
}

// Remove implements [disk.FS].
func (o *FS) Remove(path string) error {
	if _, err := o.Stat(path); err != nil {
		return err
	}
	if names, _ := o.List(path); len(names) > 0 {
		return &fs.PathError{Op: "remove", Path: path, Err: syscall.ENOTEMPTY}
	}
	return o.RemoveAll(path)
}

// RemoveAll implements [disk.FS].
func (o *FS) RemoveAll(path string) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.hidden[key(path)] = true
	return o.upper.RemoveAll(key(path))
}

// Lock implements [disk.FS]. It locks the disk's file, so that other processes are kept out, unless that cannot be made.
func (o *FS) Lock(path string) (io.Closer, error) {
	lock, err := o.lower.Lock(path)
	if !errors.Is(err, fs.ErrNotExist) && !disk.NoRoom(err) {
		return lock, err
	}
	return o.Create(path, disk.Category)
}

// PathBase implements [disk.FS].
func (o *FS) PathBase(path string) string { return o.lower.PathBase(path) }

// PathJoin implements [disk.FS].
func (o *FS) PathJoin(parts ...string) string { return o.lower.PathJoin(parts...) }

// PathDir implements [disk.FS].
func (o *FS) PathDir(path string) string { return o.lower.PathDir(path) }

// GetDiskUsage implements [disk.FS]. It does not measure the disk beneath, on which a removal would free nothing.
func (o *FS) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, vfs.ErrUnsupported }

// Unwrap implements [disk.FS]. It does not give the disk away, since the caller might write to it.
func (o *FS) Unwrap() disk.FS { return nil }
