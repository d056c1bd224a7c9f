// Package disk is the file system that a node writes through, and the few
// durable steps that every writer needs.
//
// Nothing is durable until it is synced, and a new or renamed file needs its
// directory synced too. After an error from any function here that writes, what
// is on the disk is in doubt, and the caller must stop.
package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/storage/plain"
)

// FS is Pebble's file system interface. The store's index writes through it
// too, so one wrapper can fail or drop every write of a node.
type FS = vfs.FS

// A File is an open file. Its Write may change the bytes that it is given.
type File = vfs.File

// OS is the real file system. The files that it creates are private to the user.
var OS FS = private{vfs.Default}

// private does not count on the directory: an operator may have made that.
type private struct{ FS }

func (p private) Create(name string, category vfs.DiskWriteCategory) (File, error) {
	if err := os.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := createPrivate(name); err != nil {
		return nil, err
	}
	return p.FS.OpenReadWrite(name, category)
}

func (p private) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (File, error) {
	if err := createPrivate(name); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return p.FS.OpenReadWrite(name, category, options...)
}

func (p private) Lock(name string) (io.Closer, error) {
	if err := createPrivate(name); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	lock, err := p.FS.Lock(name)
	return lock, plain.ExplainLock(name, err)
}

// createPrivate makes a new, empty file that is private from its first moment. A later
// chmod would not take it from another user who had opened it by then.
func createPrivate(name string) error {
	f, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return f.Close()
}

// Category is the last argument of the FS methods that open a file for writing.
const Category = vfs.WriteCategoryUnspecified

// ErrCorrupt means that bytes on the disk are not the ones that were written.
var ErrCorrupt = errors.New("damaged data on disk")

// ErrBlank is the kind of ErrCorrupt that [Blank] leaves.
var ErrBlank = fmt.Errorf("%w: it is blank", ErrCorrupt)

// ErrNotErased means that the device failed to overwrite a file's bytes.
var ErrNotErased = errors.New("the disk may still hold the old bytes")

// DraftSuffix ends the name under which Replace writes a file at first.
const DraftSuffix = ".new"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum continues the CRC-32C sum over data.
func Checksum(sum uint32, data []byte) uint32 { return crc32.Update(sum, castagnoli, data) }

// SyncDir makes the creations, renames and removals in dir durable.
func SyncDir(fsys FS, dir string) error {
	d, err := fsys.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// MakeDir is [plain.MakeDir] on fsys.
func MakeDir(fsys FS, dir string) error { return plain.MakeDirIn(tree{fsys}, dir) }

// MakeHome is [plain.MakeHome] on fsys.
func MakeHome(fsys FS, dir string) error { return plain.MakeHomeIn(tree{fsys}, dir) }

type tree struct{ FS }

func (t tree) SyncDir(dir string) error { return SyncDir(t.FS, dir) }

func (t tree) Missing(path string) bool {
	_, err := t.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// Target is [plain.Target] on fsys.
func Target(fsys FS, path string) (string, error) {
	if fsys != OS {
		return path, nil // no other has links
	}
	return plain.Target(path)
}

// Replace durably sets the contents of a small file, adding a checksum. A crash
// leaves the old contents or the new. The old bytes are then overwritten, which
// is as near to erasing as a file system lets us come: a crash just before that
// step, a copy-on-write file system or a flash drive may keep them in free space.
// If path is a symbolic link, the file that it leads to is replaced.
func Replace(fsys FS, path string, data []byte) error {
	buf := WithChecksum(data)
	defer clear(buf)
	return replace(fsys, path, buf, nil)
}

// WithChecksum returns a copy of data, as Replace writes it.
func WithChecksum(data []byte) []byte {
	return append(binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(data)), Checksum(1, data)), data...)
}

// ReplaceRaw is Replace for secrets, which check themselves. It may change data. Where the system allows,
// the old bytes keep the draft's name until they are overwritten, so that [ShredDraft] finds them after a crash.
func ReplaceRaw(fsys FS, path string, data []byte) error {
	names, _ := fsys.(exchanger)
	return replace(fsys, path, data, names)
}

// An exchanger swaps two files' names at a stroke, and reports whether it could.
type exchanger interface{ exchange(a, b string) bool }

// ShredDraft shreds what a crash has left under the name of a file's draft.
// That may be the file itself until the folder is synced, as a loss of power would show.
func ShredDraft(fsys FS, path string) error {
	if _, err := fsys.Stat(path + DraftSuffix); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := SyncDir(fsys, fsys.PathDir(path)); err != nil {
		return err
	}
	return Shred(fsys, path+DraftSuffix)
}

func replace(fsys FS, path string, data []byte, names exchanger) (err error) {
	defer func(given string) {
		if err != nil {
			err = fmt.Errorf("replacing %s: %w", given, err)
		}
	}(path)
	path, err = Target(fsys, path)
	if err != nil {
		return err
	}
	draft := path + DraftSuffix
	if err := ShredDraft(fsys, path); err != nil {
		return err
	}
	if err := writeDraft(fsys, draft, data, names != nil); err != nil {
		return err
	}

	old, err := openExisting(fsys, path)
	if err != nil {
		return err
	}
	if old != nil {
		defer old.Close()
	}
	exchanged := old != nil && names != nil && names.exchange(draft, path)
	if !exchanged {
		if err := fsys.Rename(draft, path); err != nil {
			return err
		}
	}
	if err := SyncDir(fsys, fsys.PathDir(path)); err != nil || old == nil {
		return err
	}
	err = notErased(errors.Join(overwrite(old), old.Sync()))
	if exchanged {
		_ = fsys.Remove(draft) // one that stays or comes back goes with the next write
	}
	return err
}

// WriteAnew durably puts a new file at path, or where a symbolic link there leads.
// Unlike ReplaceRaw, it touches no sector of the old one. It may change data.
func WriteAnew(fsys FS, path string, data []byte) error {
	path, err := Target(fsys, path)
	if err != nil {
		return err
	}
	if err := writeDraft(fsys, path+DraftSuffix, data, false); err != nil {
		return err
	}
	if err := fsys.Rename(path+DraftSuffix, path); err != nil {
		return err
	}
	return SyncDir(fsys, fsys.PathDir(path))
}

// writeDraft syncs zeros first for a secret. A loss of power amid a file's first sync can leave its blocks written and free.
func writeDraft(fsys FS, draft string, data []byte, secret bool) error {
	f, err := fsys.Create(draft, Category)
	if err != nil {
		return err
	}
	if secret {
		err = errors.Join(writeZeros(f, int64(len(data))), f.Sync())
	}
	if err == nil {
		_, err = f.Write(data)
	}
	if err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// Load returns what Replace last put in a file, or an error that wraps
// fs.ErrNotExist or ErrCorrupt. It syncs the directory first, so that what it
// returns cannot be undone by a later loss of power.
func Load(fsys FS, path string) ([]byte, error) {
	if _, err := fsys.Stat(path); err != nil {
		return nil, err
	}
	if err := SyncDir(fsys, fsys.PathDir(path)); err != nil {
		return nil, err
	}
	return Read(fsys, path)
}

// Read is Load without the sync.
func Read(fsys FS, path string) ([]byte, error) {
	f, err := fsys.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	buf, err := io.ReadAll(f)
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	return checked(path, buf)
}

// Verify returns the error that Read would, but asks the device: the page cache can go on
// serving a small file for years after its sectors have decayed. It keeps no copy.
func Verify(fsys FS, path string) error {
	info, err := fsys.Stat(path)
	if err != nil {
		return err
	}
	buf := aligned(int(info.Size()/sectorSize+1) * sectorSize)
	defer clear(buf)
	n, err := readUncached(fsys, path, buf, 0)
	if err != nil && err != io.EOF {
		return fmt.Errorf("reading %s: %w", path, err)
	}
	_, err = checked(path, buf[:n])
	return err
}

// checked returns a file's contents without their checksum.
func checked(path string, buf []byte) ([]byte, error) {
	if !slices.ContainsFunc(buf, func(b byte) bool { return b != 0 }) {
		return nil, fmt.Errorf("%s: %w", path, ErrBlank)
	}
	if len(buf) < 4 || binary.BigEndian.Uint32(buf) != Checksum(1, buf[4:]) {
		return nil, fmt.Errorf("%s: %w", path, ErrCorrupt)
	}
	return buf[4:], nil
}

// Blank overwrites a file, if it exists, and waits for no sync.
func Blank(fsys FS, path string) error {
	f, err := openExisting(fsys, path)
	if f == nil {
		return err
	}
	return notErased(errors.Join(overwrite(f), f.Close()))
}

// Erase durably overwrites a file, if it exists, and leaves its name.
func Erase(fsys FS, path string) error {
	f, err := openExisting(fsys, path)
	if f == nil {
		return err
	}
	return erase(f)
}

func erase(f File) error { return notErased(errors.Join(overwrite(f), f.Sync(), f.Close())) }

// Shred overwrites a file and durably removes it, if it exists.
func Shred(fsys FS, path string) error {
	f, err := openExisting(fsys, path)
	if f == nil {
		return err
	}
	if err := erase(f); err != nil {
		return err
	}
	if err := fsys.Remove(path); err != nil {
		return err
	}
	return SyncDir(fsys, fsys.PathDir(path))
}

// openExisting opens a file for writing, or returns nil if there is none.
func openExisting(fsys FS, path string) (File, error) {
	if _, err := fsys.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return fsys.OpenReadWrite(path, Category)
}

func notErased(err error) error {
	if errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", ErrNotErased, err)
	}
	return err
}

// overwrite fills a file with zeros. To write a part of a sector the kernel must read it first, so
// if that fails, it writes whole ones. It does not begin so, because a longer file may need more room.
func overwrite(f File) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	size := info.Size()
	if err := writeZeros(f, size); !errors.Is(err, syscall.EIO) {
		return err
	}
	return writeZeros(f, (size+sectorSize-1)/sectorSize*sectorSize)
}

func writeZeros(f File, size int64) error {
	zeros := make([]byte, min(size, 1<<20))
	for at := int64(0); at < size; at += int64(len(zeros)) {
		if _, err := f.WriteAt(zeros[:min(size-at, int64(len(zeros)))], at); err != nil {
			return err
		}
	}
	return nil
}
