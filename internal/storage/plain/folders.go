package plain

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// A Tree is what it takes of a file system to make folders durably. A node's may be simulated.
type Tree interface {
	PathDir(path string) string
	List(dir string) ([]string, error)
	MkdirAll(dir string, mode fs.FileMode) error
	Missing(path string) bool
	SyncDir(dir string) error
}

// MakeDir durably creates dir and its parents, private to the user.
func MakeDir(dir string) error { return MakeDirIn(realTree{}, dir) }

// MakeHome is MakeDir for a program's top folder, above which nothing else is ever synced. A process
// that was killed in MakeDir may have left one of the parents empty, with its name only in the page cache.
func MakeHome(dir string) error { return MakeHomeIn(realTree{}, dir) }

// MakeDirIn is MakeDir on any file system.
func MakeDirIn(t Tree, dir string) error {
	parent := t.PathDir(dir)
	if parent == dir {
		return nil
	}
	if t.Missing(parent) {
		if err := MakeDirIn(t, parent); err != nil {
			return err
		}
	}
	if err := t.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	// Even if dir was there: whoever made it may have died before this step.
	return t.SyncDir(parent)
}

// MakeHomeIn is MakeHome on any file system.
func MakeHomeIn(t Tree, dir string) error {
	for above := t.PathDir(dir); above != t.PathDir(above); above = t.PathDir(above) {
		names, err := t.List(above)
		if err == nil && len(names) == 0 {
			_ = t.SyncDir(t.PathDir(above)) // it may be a mount point, in a folder that is not ours to open
		}
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return MakeDirIn(t, dir)
}

// OpenDir opens a folder that is about to be synced. Tests replace it to see which names become durable.
var OpenDir = os.Open

// SyncDir makes the creations, renames and removals in dir durable. Windows has no such call.
func SyncDir(dir string) error {
	d, err := OpenDir(dir)
	if err != nil {
		return err
	}
	if runtime.GOOS != "windows" {
		err = d.Sync()
	}
	return errors.Join(err, d.Close())
}

type realTree struct{}

func (realTree) PathDir(path string) string                  { return filepath.Dir(path) }
func (realTree) MkdirAll(dir string, mode fs.FileMode) error { return os.MkdirAll(dir, mode) }
func (realTree) SyncDir(dir string) error                    { return SyncDir(dir) }

func (realTree) Missing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func (realTree) List(dir string) ([]string, error) {
	d, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer d.Close()
	return d.Readdirnames(-1)
}
