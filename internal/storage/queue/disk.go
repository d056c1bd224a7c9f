package queue

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"tidewater.example/sealed/internal/storage/plain"
)

// A Disk holds the file of one queue. Tests give a simulated one, whose power they can cut.
type Disk interface {
	// Lock opens the file, and keeps every other handle out until unlock is called. The file stays open after that. If there is
	// none it makes one, or without create fails with fs.ErrNotExist. It returns the context's error if that ends first.
	Lock(ctx context.Context, create bool) (_ File, unlock func(), _ error)
	// Replace syncs what fill writes, and then gives it the name of the locked file, which it may close. The new file is not locked.
	Replace(locked File, fill func(io.Writer) error) error
	// SyncDir makes the file's name durable.
	SyncDir() error
}

// A File is open for reading and writing. A write is durable only after Sync, and one that fails may have been made in part.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
}

// IsFull reports whether an error says that the disk has no room.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

// IsDenied reports whether an error says that this user may not write the file.
func IsDenied(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}

// FileName is the name of the queue's file in its folder.
const FileName = "queue"

// nextSuffix ends the name of the file that a compaction is writing.
const nextSuffix = ".next"

// A Folder is the Disk of a real folder, whose other files it leaves alone.
//
// Root writes there with the rights of its owner, or of the owner of the folder that holds it, so that a command under sudo does not lock the member's own programs out.
type Folder string

func (d Folder) path() string { return filepath.Join(string(d), FileName) }

// Make durably makes the folder, unless it is there.
func (d Folder) Make() error { return d.asOwner(func() error { return plain.MakeDir(string(d)) }) }

func (d Folder) asOwner(write func() error) error {
	dir := filepath.Clean(string(d))
	return plain.AsOwnerOf([]string{dir, filepath.Dir(dir)}, write)
}

// Lock implements Disk.
func (d Folder) Lock(ctx context.Context, create bool) (file File, unlock func(), _ error) {
	err := d.asOwner(func() (err error) {
		file, unlock, err = d.lock(ctx, create)
		return err
	})
	return file, unlock, err
}

func (d Folder) lock(ctx context.Context, create bool) (File, func(), error) {
	if err := d.checkFile(create); err != nil {
		return nil, nil, err
	}
	unlock, err := plain.Lock(ctx, d.path())
	if err != nil {
		return nil, nil, err
	}
	f, err := os.OpenFile(d.path(), os.O_RDWR, 0)
	if err != nil {
		unlock()
		return nil, nil, err
	}
	file := realFile{f}
	// A compaction that was killed leaves copies of the records' secrets.
	if _, err := os.Lstat(d.path() + nextSuffix); err == nil {
		_ = os.Remove(d.path() + nextSuffix)
	}
	return file, unlock, nil
}

// checkFile makes the file if it may, and the folder too, since that can be deleted at any time.
func (d Folder) checkFile(mayCreate bool) error {
	info, err := os.Lstat(d.path())
	if err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", d.path())
	} else if !errors.Is(err, fs.ErrNotExist) || !mayCreate {
		return err
	}
	if _, err := os.Stat(string(d)); err != nil {
		if err := plain.MakeDir(string(d)); err != nil {
			return err
		}
	}
	f, err := create(d.path())
	if err == nil {
		return f.Close()
	} else if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

func create(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

// Replace implements Disk.
func (d Folder) Replace(locked File, fill func(io.Writer) error) error {
	return d.asOwner(func() error { return d.replace(locked, fill) })
}

func (d Folder) replace(locked File, fill func(io.Writer) error) error {
	next := d.path() + nextSuffix
	old, err := os.Stat(d.path())
	if err != nil {
		return err
	}
	f, err := create(next)
	if err != nil {
		return err
	}
	plain.CopyAccess(f, old)
	buffered := bufio.NewWriter(f)
	err = fill(buffered)
	if err == nil {
		err = buffered.Flush()
	}
	if err == nil {
		err = f.Sync()
	}
	_ = f.Close()      // the sync has reported any error
	_ = locked.Close() // Windows replaces no file that is open
	if err == nil {
		err = os.Rename(next, d.path())
	}
	if err != nil {
		_ = os.Remove(next) // or else the next Lock does
	}
	return err
}

// SyncDir implements Disk.
func (d Folder) SyncDir() error { return plain.SyncDir(string(d)) }

type realFile struct{ *os.File }

func (f realFile) Size() (int64, error) { return f.Seek(0, io.SeekEnd) }
