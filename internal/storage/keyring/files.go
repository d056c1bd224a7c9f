package keyring

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/storage/disk"
)

const (
	// Prefix begins the name of every file in the data folder. Alone, it names
	// the file for what belongs to no epoch, which holds no secret.
	Prefix = "secrets"
	// TwinSuffix ends the name of each file's second copy.
	TwinSuffix = ".copy"
)

// noEpoch stands for the file that belongs to no epoch, and is never retired.
const noEpoch = math.MaxUint64

// A Place says where a node's secrets lie.
type Place struct {
	FS  disk.FS
	Dir string // the data folder

	// Each epoch's twin lies beside the key file, so that a node whose data folder is lost keeps its seat.
	KeyFS   disk.FS
	KeyFile string
}

// On returns the Place of a node whose files are all on one file system.
func On(fsys disk.FS, dir, keyFile string) Place {
	return Place{FS: fsys, Dir: dir, KeyFS: fsys, KeyFile: keyFile}
}

// KeySide is the place of the key's folder among the Sides.
const KeySide = 1

// Sides returns the place twice: with only its data folder, and with only its key's. The other folder is then empty.
func (p Place) Sides() [2]Place {
	empty := vfs.NewMem()
	return [2]Place{{p.FS, p.Dir, empty, "/key"}, {empty, "/", p.KeyFS, p.KeyFile}}
}

func nameOf(epoch uint64) string {
	if epoch == noEpoch {
		return Prefix
	}
	return fmt.Sprint(Prefix, "-", epoch)
}

// TwinPath returns the path of an epoch's twin. It begins with that of the key file, since nodes may share a folder of keys.
func TwinPath(keyFile string, epoch uint64) string { return keyFile + "." + nameOf(epoch) + TwinSuffix }

// EpochOf reports whether a name is that of a keyring's file or its draft, in either folder, and whose.
func EpochOf(name string) (epoch uint64, ours bool) {
	name, isTwin := strings.CutSuffix(strings.TrimSuffix(name, disk.DraftSuffix), TwinSuffix)
	if isTwin {
		name = name[strings.LastIndex(name, "."+Prefix+"-")+1:]
	}
	epoch, err := strconv.ParseUint(strings.TrimPrefix(name, Prefix+"-"), 10, 64)
	if err != nil {
		epoch = noEpoch
	}
	return epoch, name == nameOf(epoch)
}

// A file is one copy of an epoch's secrets.
type file struct {
	fs   disk.FS
	path string
}

func (f file) name() string { return f.fs.PathBase(f.path) }
func (f file) draft() file  { return file{f.fs, f.path + disk.DraftSuffix} }

func (p Place) inDir(name string) file { return file{p.FS, p.FS.PathJoin(p.Dir, name)} }

// pairOf returns the two files that are written for an epoch.
func (p Place) pairOf(epoch uint64) []file {
	if epoch == noEpoch {
		return []file{p.inDir(Prefix), p.inDir(Prefix + TwinSuffix)}
	}
	return []file{p.inDir(nameOf(epoch)), {p.KeyFS, TwinPath(p.KeyFile, epoch)}}
}

// formerTwin returns where version 1 kept an epoch's twin. It is read and erased, and never written.
func (p Place) formerTwin(epoch uint64) file { return p.inDir(nameOf(epoch) + TwinSuffix) }

// copiesOf returns every file that may hold an epoch's secrets, the pair first.
func (p Place) copiesOf(epoch uint64) []file {
	if epoch == noEpoch {
		return p.pairOf(epoch)
	}
	return append(p.pairOf(epoch), p.formerTwin(epoch))
}

// epochs returns, in rising order, those that have a file or a draft.
func (p Place) epochs() (epochs []uint64, err error) {
	add := func(fsys disk.FS, dir, prefix string) error {
		names, err := fsys.List(dir)
		for _, name := range names {
			if epoch, ours := EpochOf(name); ours && strings.HasPrefix(name, prefix) {
				epochs = append(epochs, epoch)
			}
		}
		return err
	}
	err = add(p.KeyFS, p.KeyFS.PathDir(p.KeyFile), p.KeyFS.PathBase(p.KeyFile)+"."+Prefix)
	if errors.Is(err, fs.ErrNotExist) { // a lost key folder must not hold up an erasure
		err = nil
	}
	err = errors.Join(err, add(p.FS, p.Dir, Prefix))
	slices.Sort(epochs)
	return slices.Compact(epochs), err
}
