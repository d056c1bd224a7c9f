//go:build unix

package node

import (
	"io/fs"
	"maps"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// A modelFolder is a volume, or what lies beneath its mount point. The watermark and the signing
// record are real files in mem. The node's other files are fields, which change durably and at a stroke.
type modelFolder struct {
	mem     *disktest.Mem
	renames map[string]int // by path, which stands in for an inode's number
	device  int

	tip             uint64  // of the history
	key             bool    // the key file
	offered, seated uint64  // the last epoch of which it has secrets, and the last in which they say that the node has sat
	noted           bool    // it has a note of the mounts
	note            [2]bool // which folders that note has on volumes
	confirmedIn     uint64  // the epoch in which d4cfc1f8 confirmed a stand-in here, or 0
}

func newModelFolder(device int) *modelFolder {
	return &modelFolder{mem: disktest.NewMem(), renames: make(map[string]int), device: device}
}

// copied returns the folder as it is once the kernel has written everything back.
func (f *modelFolder) copied() *modelFolder {
	c := *f
	c.mem, c.renames = f.mem.Tear(100, 0), maps.Clone(f.renames)
	return &c
}

// An inode is what [disk.Named] needs to tell two files apart.
type inode struct {
	vfs.FileInfo
	id syscall.Stat_t
}

func (i inode) Sys() any { return &i.id }

func (f *modelFolder) identity(path string) (id syscall.Stat_t) {
	for range f.device { // the types of these fields differ from system to system
		id.Dev++
	}
	for range f.renames[path] {
		id.Ino++
	}
	return id
}

// A mountPoint is a disk.FS that shows a volume, or what is beneath it. An open file stays with its folder.
type mountPoint struct {
	disk.FS         // only for the methods on paths
	volume, beneath *modelFolder
	away            bool

	mishap mishap // comes when the count reaches 0
	count  int
	befell bool
	failed bool // for want of power
}

// A mishap befalls one mount point between two calls of its file system.
type mishap int

const (
	noMishap mishap = iota
	volumeMoves
	powerFails
)

func (m *mountPoint) shown() *modelFolder {
	if m.away {
		return m.beneath
	}
	return m.volume
}

// call comes before each call of the file system. Only a write fails for want of power.
func (m *mountPoint) call(writes bool) (*modelFolder, error) {
	if m.mishap == volumeMoves || m.mishap == powerFails && writes {
		if m.count--; m.count < 0 {
			m.away, m.failed = m.away != (m.mishap == volumeMoves), m.mishap == powerFails
			m.mishap, m.befell = noMishap, true
		}
	}
	if m.failed && writes {
		return nil, syscall.ECANCELED
	}
	return m.shown(), nil
}

// look is call for a read.
func (m *mountPoint) look() *modelFolder {
	f, _ := m.call(false)
	return f
}

func (m *mountPoint) change(do func(*modelFolder) error) error {
	f, err := m.call(true)
	if err != nil {
		return err
	}
	return do(f)
}

func (m *mountPoint) open(path string, writes bool, open func(disk.FS) (disk.File, error)) (disk.File, error) {
	f, err := m.call(writes)
	if err != nil {
		return nil, err
	}
	file, err := open(f.mem)
	if err != nil {
		return nil, err
	}
	return &mountedFile{file, m, f.identity(path)}, nil
}

func (m *mountPoint) Open(path string, _ ...vfs.OpenOption) (disk.File, error) {
	return m.open(path, false, func(mem disk.FS) (disk.File, error) { return mem.Open(path) })
}

func (m *mountPoint) OpenDir(path string) (disk.File, error) {
	return m.open(path, false, func(mem disk.FS) (disk.File, error) { return mem.OpenDir(path) })
}

func (m *mountPoint) Create(path string, c vfs.DiskWriteCategory) (disk.File, error) {
	return m.open(path, true, func(mem disk.FS) (disk.File, error) { return mem.Create(path, c) })
}

func (m *mountPoint) OpenReadWrite(path string, c vfs.DiskWriteCategory, _ ...vfs.OpenOption) (disk.File, error) {
	return m.open(path, true, func(mem disk.FS) (disk.File, error) { return mem.OpenReadWrite(path, c) })
}

func (m *mountPoint) Rename(from, to string) error {
	return m.change(func(f *modelFolder) error {
		err := f.mem.Rename(from, to)
		if err == nil {
			f.renames[to]++
		}
		return err
	})
}

func (m *mountPoint) Remove(path string) error {
	return m.change(func(f *modelFolder) error { return f.mem.Remove(path) })
}

func (m *mountPoint) MkdirAll(path string, mode fs.FileMode) error {
	return m.change(func(f *modelFolder) error { return f.mem.MkdirAll(path, mode) })
}

func (m *mountPoint) List(dir string) ([]string, error) { return m.look().mem.List(dir) }

func (m *mountPoint) Stat(path string) (vfs.FileInfo, error) {
	f := m.look()
	info, err := f.mem.Stat(path)
	return inode{info, f.identity(path)}, err
}

type mountedFile struct {
	disk.File
	at *mountPoint
	id syscall.Stat_t
}

func (f *mountedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return inode{info, f.id}, err
}

func (f *mountedFile) write(do func() (int, error)) (int, error) {
	if _, err := f.at.call(true); err != nil {
		return 0, err
	}
	return do()
}

func (f *mountedFile) Write(p []byte) (int, error) {
	return f.write(func() (int, error) { return f.File.Write(p) })
}

func (f *mountedFile) WriteAt(p []byte, at int64) (int, error) {
	return f.write(func() (int, error) { return f.File.WriteAt(p, at) })
}

func (f *mountedFile) Sync() error {
	return f.at.change(func(*modelFolder) error { return f.File.Sync() })
}

func (f *mountedFile) SyncData() error { return f.Sync() }
