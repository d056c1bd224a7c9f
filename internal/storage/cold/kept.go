package cold

import (
	"errors"
	"io/fs"
	"math"
	"sync/atomic"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/disk"
)

// Kept is a folder on the node's own disk with some of the dropped volumes. Reads turn to it when the archives fail.
type Kept struct {
	Site
	disk       disk.FS
	dir        string
	reserve    func(total uint64) uint64
	first, end atomic.Uint64
}

// KeepIn gives a Reader that is not yet in use such a folder. reserve returns the bytes of a disk of some size that do not count as free.
func (r *Reader) KeepIn(fsys disk.FS, dir string, reserve func(total uint64) uint64) *Reader {
	r.Kept = &Kept{Site: Site{Archive: archive.NewFolder(fsys, dir), ledger: r.ledger}, disk: fsys, dir: dir, reserve: reserve}
	return r
}

// Hold says which volumes the folder has.
func (k *Kept) Hold(first, end uint64) {
	k.first.Store(first)
	k.end.Store(end)
}

func (k *Kept) has(number uint64) bool {
	return k != nil && k.first.Load() <= number && number < k.end.Load()
}

// Free returns the idle room of the folder's disk, or plenty if that will not say.
func (k *Kept) Free() int64 {
	usage, err := k.disk.GetDiskUsage(k.disk.PathDir(k.dir))
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxInt64 / 2
	}
	return int64(usage.AvailBytes - min(usage.AvailBytes, k.reserve(usage.TotalBytes)))
}

// Remove removes the file with a name, or with none the whole folder.
func (k *Kept) Remove(name string) error {
	path := k.disk.PathJoin(k.dir, name)
	if _, err := k.disk.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return k.disk.RemoveAll(path)
}
