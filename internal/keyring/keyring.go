// Package keyring keeps a node's secrets on its disk, in a file for each epoch.
//
// Replacing a file takes three syncs, and a slow disk takes seconds over each. A
// file of its own lets an epoch be erased by one write in place, which waits for
// no other write and cannot harm the secrets that are still needed.
//
// Every file holds a [handover.Saved]. They need not be saved together: each says
// how far the ledger had come when it was written, and the furthest counts.
package keyring

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/handover"
	"tidewater.example/sealed/internal/wire"
)

// Prefix begins the name of every file. Alone, it names the one for what belongs to no epoch.
const Prefix = "secrets"

// noEpoch stands for that file, and is never retired.
const noEpoch = math.MaxUint64

func nameOf(epoch uint64) string {
	if epoch == noEpoch {
		return Prefix
	}
	return fmt.Sprint(Prefix, "-", epoch)
}

// EpochOf reports whether a name is that of a keyring's file or its draft, and whose.
func EpochOf(name string) (epoch uint64, ours bool) {
	name = strings.TrimSuffix(name, disk.DraftSuffix)
	epoch, err := strconv.ParseUint(strings.TrimPrefix(name, Prefix+"-"), 10, 64)
	if err != nil {
		epoch = noEpoch
	}
	return epoch, name == nameOf(epoch)
}

// A Ring is the secrets in one directory. It is safe for concurrent use. After an
// error, what is on the disk is in doubt.
type Ring struct {
	fs    disk.FS
	dir   string
	first atomic.Uint64 // the epochs before it are retired

	saving sync.Mutex
	sums   map[uint64][sha256.Size]byte // of what each file holds, but for its progress
}

// New returns the keyring in dir.
func New(fsys disk.FS, dir string) *Ring {
	return &Ring{fs: fsys, dir: dir, sums: make(map[uint64][sha256.Size]byte)}
}

// Load returns what was last saved, for the caller to clear, or nil. It erases the
// files that are damaged and names them: a thief could still read most of one.
func (r *Ring) Load() (saved []byte, damaged []string, err error) {
	r.saving.Lock()
	defer r.saving.Unlock()
	// What is returned must not be undone by a later loss of power.
	if err := disk.SyncDir(r.fs, r.dir); err != nil {
		return nil, nil, err
	}
	parts, damaged, err := r.read()
	if err != nil {
		return nil, nil, err
	}
	for epoch, part := range parts {
		r.sums[epoch] = sum(part)
	}
	saved = join(parts)
	// This also moves the secrets out of the single file that earlier builds kept.
	return saved, damaged, r.save(saved)
}

// Peek is Load for onlookers. It changes nothing, and leaves out what it cannot read.
func (r *Ring) Peek() []byte {
	parts, _, _ := r.read()
	return join(parts)
}

func (r *Ring) read() (parts map[uint64]*handover.Saved, damaged []string, err error) {
	epochs, err := r.epochs()
	parts = make(map[uint64]*handover.Saved)
	var whose *handover.Saved
	for _, epoch := range epochs {
		data, failure := disk.Read(r.fs, r.path(epoch))
		part := new(handover.Saved)
		switch {
		case errors.Is(failure, fs.ErrNotExist), errors.Is(failure, disk.ErrBlank):
		case errors.Is(failure, disk.ErrCorrupt):
			damaged = append(damaged, nameOf(epoch))
		case failure != nil:
			err = errors.Join(err, failure)
		case wire.Unmarshal(data, part) != nil:
			err = errors.Join(err, code.Malformed.Errorf("%s is not a secrets file of this version", r.path(epoch)))
		case whose != nil && (part.Ledger != whose.Ledger || part.Identity != whose.Identity):
			err = errors.Join(err, code.BadConfig.Errorf("the secrets files in %s belong to different ledgers or nodes", r.dir))
		default:
			part.Reshared = slices.Clone(part.Reshared) // it aliases data
			parts[epoch], whose = part, part
		}
		clear(data)
	}
	return parts, damaged, err
}

// Save durably replaces what the keyring holds, but never brings back a retired epoch.
func (r *Ring) Save(saved []byte) error {
	r.saving.Lock()
	defer r.saving.Unlock()
	return r.save(saved)
}

func (r *Ring) save(saved []byte) error {
	parts, err := split(saved)
	if err != nil {
		return err
	}
	defer erase(parts)
	if err := r.remove(func(epoch uint64) bool { return parts[epoch] == nil }); err != nil {
		return err
	}
	for _, epoch := range slices.Sorted(maps.Keys(parts)) {
		if next := sum(parts[epoch]); next != r.sums[epoch] && epoch >= r.first.Load() {
			data := parts[epoch].Marshal()
			err := disk.Replace(r.fs, r.path(epoch), data)
			if clear(data); err != nil {
				return err
			}
			r.sums[epoch] = next
		}
	}
	return nil
}

// Retire durably erases the epochs before first. Their bytes are overwritten before
// it waits for any sync, or for a Save.
func (r *Ring) Retire(first uint64) error {
	for was := r.first.Load(); was < first && !r.first.CompareAndSwap(was, first); {
		was = r.first.Load()
	}
	retired := func(epoch uint64) bool { return epoch < first }
	for !r.saving.TryLock() {
		// More than once, since that Save may yet write a draft.
		if _, err := r.blank(retired); err != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
	defer r.saving.Unlock()
	return r.remove(retired)
}

// remove erases some epochs' files. The caller holds r.saving.
func (r *Ring) remove(doomed func(epoch uint64) bool) error {
	paths, err := r.blank(doomed)
	for _, path := range paths {
		err = errors.Join(err, disk.Shred(r.fs, path))
	}
	maps.DeleteFunc(r.sums, func(epoch uint64, _ [sha256.Size]byte) bool { return doomed(epoch) })
	return err
}

// blank overwrites some epochs' files, with no sync.
func (r *Ring) blank(doomed func(epoch uint64) bool) (paths []string, err error) {
	epochs, err := r.epochs()
	for _, epoch := range epochs {
		if doomed(epoch) {
			// The draft first, or a rename could slip between the two.
			paths = append(paths, r.path(epoch)+disk.DraftSuffix, r.path(epoch))
		}
	}
	for _, path := range paths {
		err = errors.Join(err, disk.Blank(r.fs, path))
	}
	return paths, err
}

// epochs returns, in rising order, those that have a file or a draft.
func (r *Ring) epochs() (epochs []uint64, err error) {
	names, err := r.fs.List(r.dir)
	for _, name := range names {
		if epoch, ours := EpochOf(name); ours {
			epochs = append(epochs, epoch)
		}
	}
	slices.Sort(epochs)
	return slices.Compact(epochs), err
}

func (r *Ring) path(epoch uint64) string { return r.fs.PathJoin(r.dir, nameOf(epoch)) }
