package watermark

// A start that looks in the wrong folder, as beneath a mount point, begins a stand-in for the watermark.
//
// The invariant: only the watermark that lies with the node's key ever records a vote, and nothing older takes
// its place. A stand-in therefore stays unsure. [Mark.standsIn] alone tells the two apart. It judges by what was
// seen in one folder, and a [Folder] sees to it that a mount between two looks cannot make that untrue.

import (
	"errors"
	"fmt"
	"io/fs"

	"tidewater.example/sealed/internal/storage/disk"
)

// ErrMoved says that the key's folder became another while the watermark was being opened or written anew.
var ErrMoved = errors.New("a volume was mounted or unmounted there while the node read it, so start the node again")

// A Keeper holds the node's key, and says what it has found in that key's folder.
type Keeper interface {
	// Keyless reports whether it found no key, and has put none there since.
	Keyless() bool
	// KeysAreAway reports whether the folder is known to be a bare mount point.
	KeysAreAway() bool
}

// keyed is the Keeper of a folder that is known to be the right one.
type keyed struct{}

func (keyed) Keyless() bool     { return false }
func (keyed) KeysAreAway() bool { return false }

// A sight is what a node knows of the folder in which a mark lies.
type sight struct {
	keyless, bare bool
	begun         bool   // the mark is new
	epochs        uint64 // as in a Mark, by the node's secrets
}

// standsIn reports whether the true watermark may lie elsewhere. One whose key alone was lost is the true one:
// it was there before, it is sure, and unlike those that earlier builds confirmed, it knows of the node's last seat.
func (m *Mark) standsIn(s sight) bool {
	return s.bare || s.keyless && (s.begun || m.Unsure || m.Epochs < s.epochs)
}

// StandsIn reports whether the true watermark may lie elsewhere. It would then miss any vote that this one recorded.
func (f *File) StandsIn() bool { return f.mark.Load().standsIn(f.look()) }

func (f *File) look() sight { return sight{keyless: f.keeper.Keyless(), bare: f.keeper.KeysAreAway()} }

// A Folder is the one in which a key file lay at some moment.
type Folder struct {
	fs      disk.FS
	keyFile string
	was     statted
}

type statted struct {
	info fs.FileInfo
	err  error
}

func (s statted) Stat() (fs.FileInfo, error) { return s.info, s.err }

// Pin notes which folder holds a key file now. A node calls it before it looks for its key.
func Pin(fsys disk.FS, keyFile string) Folder {
	info, err := fsys.Stat(fsys.PathDir(keyFile))
	return Folder{fsys, keyFile, statted{info, err}}
}

// unmoved fails if the folder's path has come to name another.
func (d Folder) unmoved() error {
	path := d.fs.PathDir(d.keyFile)
	err := disk.Named(d.fs, path, d.was)
	if errors.Is(err, disk.ErrDisplaced) {
		return fmt.Errorf("%s: %w", path, ErrMoved)
	}
	return err
}

// renamingIn is a file system that renames only in one folder. If a mount follows the check, the draft is out of reach too.
type renamingIn struct {
	disk.FS
	folder Folder
}

func (r renamingIn) Rename(from, to string) error {
	if err := r.folder.unmoved(); err != nil {
		return err
	}
	return r.FS.Rename(from, to)
}

// writeAnew durably puts a new file at a path in the folder, and opens it. It replaces no file of another folder.
func (d Folder) writeAnew(path string, data []byte) (disk.File, error) {
	target, err := disk.Target(d.fs, path)
	if err == nil {
		err = disk.WriteAnew(renamingIn{d.fs, d}, target, data)
	}
	if err != nil {
		return nil, err
	}
	file, err := d.fs.OpenReadWrite(path, disk.Category)
	if err != nil {
		return nil, err
	}
	if err := d.unmoved(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
