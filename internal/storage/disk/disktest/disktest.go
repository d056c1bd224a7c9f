// Package disktest is a disk in memory that loses power and fails on demand.
package disktest

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/storage/disk"
)

// A Mem is a disk.FS in memory that knows which writes were synced.
type Mem struct {
	*vfs.MemFS
	// MemFS.Lock takes a read lock twice, and deadlocks if a clone asks for that lock in between.
	cloning sync.Mutex
}

// NewMem returns an empty disk.
func NewMem() *Mem { return &Mem{MemFS: vfs.NewCrashableMem()} }

// Crash returns the disk as a loss of power now would leave it, with only what
// was synced. The original stays usable, so that its users can be closed.
func (m *Mem) Crash() *Mem { return m.clone(vfs.CrashCloneCfg{}) }

// Tear is Crash, but each unsynced page and name survives with the given chance.
func (m *Mem) Tear(percent int, seed uint64) *Mem {
	return m.clone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(seed, 0))})
}

func (m *Mem) clone(cfg vfs.CrashCloneCfg) *Mem {
	m.cloning.Lock()
	defer m.cloning.Unlock()
	return &Mem{MemFS: m.CrashClone(cfg)}
}

// Lock implements disk.FS.
func (m *Mem) Lock(path string) (io.Closer, error) {
	m.cloning.Lock()
	defer m.cloning.Unlock()
	return m.MemFS.Lock(path)
}

// Flip durably changes one bit of a file.
func Flip(fsys disk.FS, path string, offset int64) error {
	f, err := fsys.OpenReadWrite(path, disk.Category)
	if err != nil {
		return err
	}
	var b [1]byte
	if _, err = f.ReadAt(b[:], offset); err == nil {
		b[0] ^= 1 << (offset % 8)
		_, err = f.WriteAt(b[:], offset)
	}
	return errors.Join(err, f.Sync(), f.Close())
}

// FailReads returns fsys with each ReadAt first put to fail, whose error, if it
// has one, is the read's.
func FailReads(fsys disk.FS, fail func(path string, offset int64, length int) error) disk.FS {
	return &failingReads{fsys, fail}
}

type failingReads struct {
	disk.FS
	fail func(path string, offset int64, length int) error
}

func (r *failingReads) Open(path string, opts ...vfs.OpenOption) (disk.File, error) {
	f, err := r.FS.Open(path, opts...)
	if err != nil {
		return nil, err
	}
	return &failingReader{f, path, r}, nil
}

type failingReader struct {
	disk.File
	path string
	fs   *failingReads
}

func (f *failingReader) ReadAt(p []byte, at int64) (int, error) {
	if err := f.fs.fail(f.path, at, len(p)); err != nil {
		return 0, err
	}
	return f.File.ReadAt(p, at)
}

// A Step is called in place of each operation that changes the disk: "create",
// "write", "sync", "rename", "link" or "remove". It may call do or not, and its
// result is the operation's. So a write can be lost, or land and report an error.
type Step func(op, path string, do func() error) error

// Intercept returns fsys with every change passed through step.
func Intercept(fsys disk.FS, step Step) disk.FS { return &intercepted{fsys, step} }

type intercepted struct {
	disk.FS
	step Step
}

func (i *intercepted) open(path string, open func() (disk.File, error)) (disk.File, error) {
	var f disk.File
	err := i.step("create", path, func() (err error) { f, err = open(); return err })
	if err != nil {
		if f != nil {
			f.Close()
		}
		return nil, err
	}
	return &file{f, path, i.step}, nil
}

func (i *intercepted) Create(path string, c vfs.DiskWriteCategory) (disk.File, error) {
	return i.open(path, func() (disk.File, error) { return i.FS.Create(path, c) })
}

func (i *intercepted) OpenReadWrite(path string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (disk.File, error) {
	return i.open(path, func() (disk.File, error) { return i.FS.OpenReadWrite(path, c, opts...) })
}

func (i *intercepted) OpenDir(path string) (disk.File, error) {
	f, err := i.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return &file{f, path, i.step}, nil
}

func (i *intercepted) Rename(from, to string) error {
	return i.step("rename", to, func() error { return i.FS.Rename(from, to) })
}

func (i *intercepted) Link(from, to string) error {
	return i.step("link", to, func() error { return i.FS.Link(from, to) })
}

func (i *intercepted) Remove(path string) error {
	return i.step("remove", path, func() error { return i.FS.Remove(path) })
}

type file struct {
	disk.File
	path string
	step Step
}

func (f *file) Write(p []byte) (n int, err error) {
	err = f.step("write", f.path, func() (err error) { n, err = f.File.Write(p); return err })
	return n, err
}

func (f *file) WriteAt(p []byte, at int64) (n int, err error) {
	err = f.step("write", f.path, func() (err error) { n, err = f.File.WriteAt(p, at); return err })
	return n, err
}

func (f *file) Sync() error     { return f.step("sync", f.path, f.File.Sync) }
func (f *file) SyncData() error { return f.step("sync", f.path, f.File.SyncData) }

// KillAfter returns fsys as a process sees it that is killed after so many changes: the later ones
// fail, and what it has written stays in the page cache. killed reports whether it has come to that.
func KillAfter(fsys disk.FS, changes int) (_ disk.FS, killed func() bool) {
	var tried atomic.Int64
	step := func(op, path string, do func() error) error {
		if tried.Add(1) > int64(changes) {
			return &fs.PathError{Op: op, Path: path, Err: syscall.ECANCELED}
		}
		return do()
	}
	return Intercept(fsys, step), func() bool { return tried.Load() > int64(changes) }
}
