package power

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/storage/disk"
)

// An FS is the real file system, with a journal. An append adds nothing to the
// journal, and a sync one short line.
type FS struct {
	disk.FS
	folder string

	naming  sync.Mutex // held from a name's entry until its change is made
	stashes []entry    // moves into the folder, until they are durable

	mu      sync.Mutex
	journal *os.File
	entries int64
}

// Open resumes the journal of a tracked directory. What an earlier process left
// unsynced stays so, as it would in the page cache.
func Open(dir string) (*FS, error) {
	u, err := replay(dir)
	if err != nil {
		return nil, err
	}
	journal, err := os.OpenFile(journalPath(dir), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return nil, err
	}
	_, err = journal.WriteString("\n") // the last line may have been cut short
	return &FS{FS: disk.OS, folder: folder(dir), journal: journal, entries: u.entries}, err
}

func (f *FS) enter(e entry) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.entries++
	return json.NewEncoder(f.journal).Encode(e)
}

func (f *FS) mark() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.entries
}

// stash keeps what is at path, if anything, for a cut to put back. The means is a
// link if the caller goes on to drop the name, and otherwise a rename.
func (f *FS) stash(path string, means func(from, to string) error) error {
	if !exists(path) {
		return nil
	}
	e := entry{Kind: moved, Path: path, To: filepath.Join(f.folder, rand.Text()), number: f.mark()}
	if err := f.enter(e); err != nil {
		return err
	}
	f.stashes = append(f.stashes, e)
	return means(path, e.To)
}

func (f *FS) Create(name string, category vfs.DiskWriteCategory) (disk.File, error) {
	f.naming.Lock()
	defer f.naming.Unlock()
	if err := f.stash(name, os.Rename); err != nil {
		return nil, err
	}
	return f.open(name, category)
}

func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (disk.File, error) {
	f.naming.Lock()
	defer f.naming.Unlock()
	return f.open(name, category)
}

func (f *FS) open(name string, category vfs.DiskWriteCategory) (disk.File, error) {
	how := opened
	if !exists(name) {
		how = created
		if err := f.enter(entry{Kind: made, Path: name}); err != nil {
			return nil, err
		}
	}
	inner, err := f.FS.OpenReadWrite(name, category)
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(name)
	if err == nil {
		err = f.enter(entry{Kind: how, File: inode(info), At: info.Size()})
	}
	if err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	return &file{File: inner, fs: f, inode: inode(info), size: info.Size()}, nil
}

func (f *FS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (disk.File, error) {
	if err := f.Rename(from, to); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(to, category)
}

func (f *FS) Link(from, to string) error {
	f.naming.Lock()
	defer f.naming.Unlock()
	if !exists(to) {
		if err := f.enter(entry{Kind: made, Path: to}); err != nil {
			return err
		}
	}
	return f.FS.Link(from, to)
}

// Lock creates its file through the journal, which must hear of every inode that is reused.
func (f *FS) Lock(name string) (io.Closer, error) {
	if !exists(name) {
		file, err := f.Create(name, disk.Category)
		if err != nil {
			return nil, err
		}
		file.Close()
	}
	return f.FS.Lock(name)
}

func (f *FS) Rename(from, to string) error {
	f.naming.Lock()
	defer f.naming.Unlock()
	if _, err := os.Lstat(from); err != nil {
		return err
	}
	if err := errors.Join(f.stash(to, os.Link), f.enter(entry{Kind: moved, Path: from, To: to})); err != nil {
		return err
	}
	return f.FS.Rename(from, to)
}

func (f *FS) Remove(name string) error {
	if entries, _ := os.ReadDir(name); len(entries) > 0 || !exists(name) {
		return f.FS.Remove(name) // for its error
	}
	return f.RemoveAll(name)
}

func (f *FS) RemoveAll(name string) error {
	f.naming.Lock()
	defer f.naming.Unlock()
	return f.stash(name, os.Rename)
}

func (f *FS) MkdirAll(dir string, perm os.FileMode) error {
	f.naming.Lock()
	defer f.naming.Unlock()
	for path := filepath.Clean(dir); !exists(path); path = filepath.Dir(path) {
		if err := f.enter(entry{Kind: made, Path: path}); err != nil {
			return err
		}
	}
	return f.FS.MkdirAll(dir, perm)
}

func (f *FS) OpenDir(name string) (disk.File, error) {
	inner, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &directory{inner, f, filepath.Clean(name)}, nil
}

func (f *FS) Unwrap() disk.FS { return f.FS }

type directory struct {
	disk.File
	fs   *FS
	path string
}

func (d *directory) Sync() error {
	f := d.fs
	f.naming.Lock()
	upto := f.mark()
	f.naming.Unlock()
	if err := d.File.Sync(); err != nil {
		return err
	}
	f.naming.Lock()
	defer f.naming.Unlock()
	if err := f.enter(entry{Kind: dirSynced, Path: d.path, Upto: upto}); err != nil {
		return err
	}
	f.stashes = slices.DeleteFunc(f.stashes, func(e entry) bool {
		return e.number < upto && filepath.Dir(e.Path) == d.path && os.RemoveAll(e.To) == nil
	})
	return nil
}

// A file assumes that nobody writes to it by another handle.
type file struct {
	disk.File
	fs    *FS
	inode uint64

	mu           sync.Mutex
	size, cursor int64
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.cursor)
	if f.cursor += int64(n); n > 0 {
		return n, nil
	}
	return 0, err
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.cursor)
	f.cursor += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, at int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if at < f.size {
		old := make([]byte, min(int64(len(p)), f.size-at))
		if _, err := f.ReadAt(old, at); err != nil {
			return 0, err
		}
		if err := f.fs.enter(entry{Kind: overwrote, File: f.inode, At: at, Old: old}); err != nil {
			return 0, err
		}
	}
	n, err := f.File.WriteAt(p, at)
	f.size = max(f.size, at+int64(n))
	return n, err
}

func (f *file) Sync() error     { return f.sync(f.File.Sync) }
func (f *file) SyncData() error { return f.sync(f.File.SyncData) }

// SyncTo may promise nothing, and so does.
func (f *file) SyncTo(int64) (fullSync bool, err error) { return false, nil }

// sync covers only the writes that had returned when it began.
func (f *file) sync(real func() error) error {
	f.mu.Lock()
	e := entry{Kind: fileSynced, File: f.inode, At: f.size, Upto: f.fs.mark()}
	f.mu.Unlock()
	if err := real(); err != nil {
		return err
	}
	return f.fs.enter(e)
}
