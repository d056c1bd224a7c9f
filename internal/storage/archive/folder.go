package archive

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/storage/disk"
)

const (
	// maxBlocked bounds the calls that wait for a folder's file system, which may be a network's and hang.
	maxBlocked = 128
	// staleDraft is the age at which a draft counts as left by a crash.
	staleDraft = 24 * time.Hour
	// maxSpared is the most that a folder without its label leaves free. On a small disk that is a quarter, or twice a node's reserve.
	maxSpared = 16 << 30
	// labelFile tells an archive's folder from a bare mount point. No node makes it, since none can tell them apart.
	labelFile = "sealed-archive"
)

// A Folder is an archive in a file system. A name is a subfolder, and each copy is a file there that is
// named for its checksum, so equal copies are kept once. Whoever can write to it can also delete.
type Folder struct {
	// InMemory, if set before the first use, is [disk.InMemory] or its like. Without it a folder may be on any file system.
	InMemory func(path string) (kind string)

	fs      disk.FS
	dir     string
	blocked chan struct{}

	volatile atomic.Pointer[string] // the path of the last copy that List found in memory, or nil
}

// NewFolder returns the archive in dir, which is created when it is first written to.
func NewFolder(fsys disk.FS, dir string) *Folder {
	return &Folder{fs: fsys, dir: dir, blocked: make(chan struct{}, maxBlocked)}
}

// CreateFolder makes and labels the archive in dir, as an operator does.
func CreateFolder(fsys disk.FS, dir string) (*Folder, error) {
	if err := disk.MakeDir(fsys, dir); err != nil {
		return nil, err
	}
	return NewFolder(fsys, dir), disk.WriteAnew(fsys, fsys.PathJoin(dir, labelFile), nil)
}

// CheckKeeps implements Keeper. It fails unless the folder has its operator's label.
func (f *Folder) CheckKeeps(ctx context.Context) error {
	_, err := await(ctx, f, func() (fs.FileInfo, error) { return f.fs.Stat(f.path(labelFile)) })
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is missing; mount the archive, or if this folder is the archive, create that file: %w", f.path(labelFile), ErrUnsafe)
	}
	return err
}

// CheckLasts implements Expirer. It fails if the folder is in memory, or a copy that it has listed still is,
// as a mount or a link at any depth can cause.
func (f *Folder) CheckLasts(ctx context.Context) error {
	if f.InMemory == nil {
		return nil
	}
	paths := []string{f.dir}
	if path := f.volatile.Load(); path != nil {
		paths = append(paths, *path)
	}
	for _, path := range paths {
		kind, err := await(ctx, f, func() (string, error) { return f.InMemory(path), nil })
		if err != nil {
			return err
		}
		if kind != "" {
			return fmt.Errorf("%s is on %s, which is in memory, so a restart of the machine would lose it; "+
				"move it to a disk, or take that risk by setting allow_folders_in_memory = true: %w", path, kind, ErrUnsafe)
		}
	}
	return nil
}

func (f *Folder) String() string { return f.dir }

func (f *Folder) path(name string) string {
	return f.fs.PathJoin(append([]string{f.dir}, strings.Split(name, "/")...)...)
}

// await runs a call that cannot be interrupted, and leaves it behind if ctx ends first.
func await[T any](ctx context.Context, f *Folder, call func() (T, error)) (none T, _ error) {
	select {
	case f.blocked <- struct{}{}:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer func() { <-f.blocked }()
		var err error
		result, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// Check implements Archive.
func (f *Folder) Check(ctx context.Context) error {
	_, err := await(ctx, f, func() (struct{}, error) { return struct{}{}, disk.MakeDir(f.fs, f.dir) })
	return err
}

// Put implements Archive. The copy is durable when it returns.
func (f *Folder) Put(ctx context.Context, name string, data io.Reader, sum Sum) (Copy, error) {
	size := sum.Size
	return await(ctx, f, func() (Copy, error) {
		if err := f.checkRoom(size); err != nil {
			return Copy{}, err
		}
		dir := f.path(name)
		if err := disk.MakeDir(f.fs, dir); err != nil {
			return Copy{}, err
		}
		draft := f.fs.PathJoin(dir, rand.Text()+disk.DraftSuffix)
		version, err := f.writeDraft(draft, data, size)
		if err == nil {
			version, err = f.install(draft, dir, version)
		}
		if err != nil {
			_ = f.fs.Remove(draft) // otherwise a later List removes it
			return Copy{}, err
		}
		return Copy{name, version, size}, disk.SyncDir(f.fs, dir)
	})
}

// checkRoom keeps a folder without its label from filling its disk, which may be the one beneath a mount point, and hold the node's data.
func (f *Folder) checkRoom(size int64) error {
	if _, err := f.fs.Stat(f.path(labelFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if usage, err := f.fs.GetDiskUsage(f.dir); err == nil && usage.TotalBytes > 0 && usage.AvailBytes < uint64(size)+min(usage.TotalBytes/4, maxSpared) {
		return fmt.Errorf("%s is missing, and its disk is too full to be lent; mount the archive, or create that file", f.path(labelFile))
	}
	return nil
}

// install names a draft for its checksum, and returns that version. A decayed copy
// does not pass its version on, since the nodes that have found it false would not read it again.
func (f *Folder) install(draft, dir, checksum string) (version string, err error) {
	path := f.fs.PathJoin(dir, checksum)
	if !f.decayed(path, checksum) {
		return checksum, f.fs.Rename(draft, path)
	}
	version = checksum + "-" + rand.Text()
	if err := f.fs.Rename(draft, f.fs.PathJoin(dir, version)); err != nil {
		return "", err
	}
	if err := disk.SyncDir(f.fs, dir); err != nil {
		return "", err
	}
	_ = f.fs.Remove(path) // otherwise reads pass over it
	return version, nil
}

func (f *Folder) decayed(path, checksum string) bool {
	file, err := f.fs.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return err == nil && hex.EncodeToString(hash.Sum(nil)[:16]) != checksum
}

func (f *Folder) writeDraft(path string, data io.Reader, size int64) (version string, err error) {
	file, err := f.fs.Create(path, disk.Category)
	if err != nil {
		return "", err
	}
	hash := sha256.New()
	written, err := io.Copy(io.MultiWriter(hash, file), data)
	if err == nil && written != size {
		err = fmt.Errorf("%d bytes came, and not %d", written, size)
	}
	if err == nil {
		err = file.Sync()
	}
	return hex.EncodeToString(hash.Sum(nil)[:16]), errors.Join(err, file.Close())
}

// List implements Archive.
func (f *Folder) List(ctx context.Context, name string) ([]Copy, error) {
	return await(ctx, f, func() (copies []Copy, _ error) {
		versions, err := f.fs.List(f.path(name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		times := make(map[string]time.Time)
		for _, version := range versions {
			path := f.fs.PathJoin(f.path(name), version)
			info, err := f.fs.Stat(path)
			switch {
			case errors.Is(err, fs.ErrNotExist):
			case err != nil:
				return nil, err
			case !strings.HasSuffix(version, disk.DraftSuffix):
				copies, times[version] = append(copies, Copy{name, version, info.Size()}), info.ModTime()
				if f.InMemory != nil && f.InMemory(path) != "" {
					f.volatile.Store(&path)
				}
			case !info.ModTime().IsZero() && time.Since(info.ModTime()) > staleDraft: // a new draft may have no time yet
				_ = f.fs.Remove(path) // it only takes room
			}
		}
		slices.SortFunc(copies, func(a, b Copy) int { return times[a.Version].Compare(times[b.Version]) })
		return copies, nil
	})
}

// Read implements Archive. If ctx ends, buf may still be written to afterwards.
func (f *Folder) Read(ctx context.Context, c Copy, buf []byte, offset int64) error {
	_, err := await(ctx, f, func() (int, error) {
		file, err := f.fs.Open(f.fs.PathJoin(f.path(c.Name), c.Version))
		if err != nil {
			return 0, err
		}
		defer file.Close()
		return io.ReadFull(io.NewSectionReader(file, offset, int64(len(buf))), buf)
	})
	return err
}

// Bytes implements Archive.
func (f *Folder) Bytes(ctx context.Context, prefix string) (int64, error) {
	return await(ctx, f, func() (int64, error) { return f.bytesIn(f.path(prefix)) })
}

func (f *Folder) bytesIn(path string) (total int64, err error) {
	info, err := f.fs.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return 0, nil
	case err != nil:
		return 0, err
	case !info.IsDir():
		return info.Size(), nil
	}
	names, err := f.fs.List(path)
	for i := 0; i < len(names) && err == nil; i++ {
		var size int64
		size, err = f.bytesIn(f.fs.PathJoin(path, names[i]))
		total += size
	}
	return total, err
}
