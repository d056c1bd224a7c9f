package keyring

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wipe"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/storage/disk"
)

// A Ring is the secrets of one node. It is safe for concurrent use. After an
// error, what is on the disk is in doubt.
type Ring struct {
	// Unerased is told of a file that the disk will not overwrite, just before that is removed as it is.
	// If it is nil, the file stays and the erasure fails. Set it before the first call.
	Unerased func(path string, err error)
	// Away, if set, reports whether the volume of one of the [Place.Sides] is not mounted. No secret is written there.
	Away func(side int) bool

	place  Place
	memory memory

	saving sync.Mutex
	lost   map[uint64]bool // epochs whose files are both damaged, and are left alone
	stale  map[string]bool // paths that Load found to differ from their good twin
	former map[uint64]bool // epochs for which Load found a former twin
}

// New returns the keyring in a place.
func New(place Place) *Ring {
	return &Ring{
		place: place, memory: memory{held: map[uint64][]byte{}, known: map[uint64]uint64{}, lent: map[*[]byte]uint64{}},
		lost: map[uint64]bool{}, stale: map[string]bool{}, former: map[uint64]bool{},
	}
}

// Load returns what was last saved, for the caller to clear, or nil. It leaves a file
// with a good twin for [Ring.Mend], so that a start does not wait for a slow disk.
// It names the files that are beyond mending and keeps them, unless their epoch is
// before first and so is over: a thief could still read most of such a file.
//
// If a read error leaves an epoch that is not over with no good copy, Load fails and
// changes nothing, because the error may pass.
func (r *Ring) Load(first uint64) (saved []byte, lost []string, err error) {
	r.saving.Lock()
	defer r.saving.Unlock()
	pairs, err := r.readAll(first)
	parts := partsOf(pairs)
	defer erase(parts)
	if err != nil {
		return nil, nil, err
	}
	// What is returned must not be undone by a later loss of power.
	if err := errors.Join(disk.SyncDir(r.place.FS, r.place.Dir), disk.SyncDir(r.place.KeyFS, r.place.KeyFS.PathDir(r.place.KeyFile))); err != nil {
		return nil, nil, err
	}
	for _, p := range pairs {
		switch {
		case p.part != nil:
			r.memory.hold(p.epoch, p.part)
			r.former[p.epoch] = p.former
			for _, f := range p.bad {
				r.stale[f.path] = true
			}
		case p.damaged && p.epoch >= first && p.epoch != noEpoch:
			r.lost[p.epoch] = true
			for _, f := range p.bad {
				lost = append(lost, f.name())
			}
		}
	}
	unused := func(epoch uint64) bool { return parts[epoch] == nil && !r.lost[epoch] }
	over := func(epoch uint64) bool { return unused(epoch) && epoch < first }
	if err := errors.Join(r.remove(over, nil), r.remove(unused, r.memory.lacks)); err != nil {
		return nil, nil, err
	}
	return join(parts), lost, nil
}

// Close erases the Ring's copies from memory, and leaves the files as they are.
func (r *Ring) Close() { r.memory.erase(func(uint64) bool { return true }) }

// Peek is Load for onlookers. It changes nothing, and leaves out what it cannot read.
func (r *Ring) Peek() []byte {
	pairs, _ := r.readAll(0)
	parts := partsOf(pairs)
	defer erase(parts)
	return join(parts)
}

// PeekUnmixed is Peek, but returns nil if the files are not all one node's, or not all of this version.
// It leaves the epochs before first unread, so that what could not be erased does not return to memory.
func (r *Ring) PeekUnmixed(first uint64) []byte {
	epochs, _ := r.place.epochs()
	pairs, err := r.readEach(slices.DeleteFunc(epochs, func(epoch uint64) bool { return epoch < first }), first)
	parts := partsOf(pairs)
	defer erase(parts)
	if errors.Is(err, code.BadConfig) || errors.Is(err, code.Malformed) {
		return nil
	}
	return join(parts)
}

// A pair is what was found in an epoch's two files.
type pair struct {
	epoch   uint64
	part    *handover.Saved // nil if neither file is good
	bad     []file          // those of the two that do not hold part
	former  bool            // there is a former twin too
	damaged bool            // some file fails its checksum, and was not merely erased
}

func partsOf(pairs []pair) map[uint64]*handover.Saved {
	parts := make(map[uint64]*handover.Saved)
	for _, p := range pairs {
		if p.part != nil {
			parts[p.epoch] = p.part
		}
	}
	return parts
}

// readAll returns what it could read, even with an error. That the device cannot read
// an epoch before first is none.
func (r *Ring) readAll(first uint64) ([]pair, error) {
	epochs, err := r.place.epochs()
	pairs, failure := r.readEach(epochs, first)
	return pairs, errors.Join(err, failure)
}

func (r *Ring) readEach(epochs []uint64, first uint64) (pairs []pair, err error) {
	var owner *handover.Saved
	for _, epoch := range epochs {
		p, failure := r.read(epoch)
		if epoch < first && errors.Is(failure, syscall.EIO) {
			failure = nil
		}
		pairs, err = append(pairs, p), errors.Join(err, failure)
		switch {
		case p.part == nil:
		case owner == nil:
			owner = p.part
		case !sameOwner(p.part, owner):
			err = errors.Join(err, r.mixed())
		}
	}
	return pairs, err
}

func (r *Ring) mixed() error {
	return code.BadConfig.Errorf("the secrets files in %s and beside %s belong to different ledgers or nodes", r.place.Dir, r.place.KeyFile)
}

// read takes the later of an epoch's good copies. They differ only if a crash cut a
// Save short, in which case nothing depends on the difference.
func (r *Ring) read(epoch uint64) (pair, error) {
	p := pair{epoch: epoch}
	var contents [][]byte
	var best []byte
	var unread error
	for _, f := range r.place.copiesOf(epoch) {
		data, err := disk.Read(f.fs, f.path)
		defer clear(data)
		contents = append(contents, data)
		p.former = len(contents) > 2 && !errors.Is(err, fs.ErrNotExist)
		switch {
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, disk.ErrBlank):
			continue
		case errors.Is(err, disk.ErrCorrupt):
			p.damaged = true
			continue
		case err != nil:
			unread = err
			continue
		}
		part := new(handover.Saved)
		if wire.Unmarshal(data, part) != nil || !belongsIn(part, epoch) {
			return p, code.Malformed.Errorf("%s is not a secrets file of this version and epoch", f.path)
		}
		part.Reshared = slices.Clone(part.Reshared) // it aliases data
		if p.part != nil && !sameOwner(part, p.part) {
			return p, r.mixed()
		}
		if p.part == nil || part.Progress > p.part.Progress {
			p.part, part, best = part, p.part, data
		}
		erasePart(part)
	}
	for i, f := range r.place.pairOf(epoch) {
		if best == nil || !bytes.Equal(contents[i], best) {
			p.bad = append(p.bad, f)
		}
	}
	if p.part == nil {
		return p, unread
	}
	return p, nil
}

// Mend reads every file from the device, and writes again from memory those that are damaged,
// missing or unreadable. It returns their names. A read can take seconds on a slow disk, so Mend
// holds no lock meanwhile, and begins none for an epoch that has retired.
func (r *Ring) Mend() (mended []string, err error) {
	epochs := r.memory.epochs()
	for _, epoch := range epochs {
		for _, f := range r.writable(epoch) {
			if !r.memory.holds(epoch) {
				continue
			}
			intact := disk.Verify(f.fs, f.path) == nil
			rewritten, err := r.mendFile(epoch, f, intact)
			if err != nil {
				return mended, err
			}
			if rewritten {
				mended = append(mended, f.name())
			}
		}
	}
	r.saving.Lock()
	defer r.saving.Unlock()
	for _, epoch := range epochs {
		err = errors.Join(err, r.dropFormerTwin(epoch))
	}
	if r.Away != nil { // a volume may have come back
		err = errors.Join(err, r.remove(r.memory.retired(), nil))
	}
	return mended, err
}

// dropFormerTwin erases the twin that version 1 left, once the epoch's pair is durable. The caller holds r.saving.
func (r *Ring) dropFormerTwin(epoch uint64) error {
	if !r.former[epoch] {
		return nil
	}
	delete(r.former, epoch)
	twin := r.place.formerTwin(epoch)
	return errors.Join(r.shred(twin.draft()), r.shred(twin))
}

// mendFile writes a file again if it is not intact or differs from its twin, unless its epoch has gone meanwhile.
func (r *Ring) mendFile(epoch uint64, f file, intact bool) (rewritten bool, err error) {
	r.saving.Lock()
	defer r.saving.Unlock()
	if intact && !r.stale[f.path] || !r.memory.holds(epoch) || r.spares(f, epoch, r.memory.lacks) {
		return false, nil
	}
	if err := r.writeTo(f, epoch); err != nil {
		return false, err
	}
	delete(r.stale, f.path)
	return true, nil
}

// Save durably replaces what the keyring holds, but never brings back a retired epoch.
// Secrets that it has never loaded stay until their epoch retires, since they may be the only copy of a share.
func (r *Ring) Save(saved []byte) error { return r.Take(saved)() }

// Take is the part of Save that needs no disk, after which the caller can clear saved.
// It returns the rest, which must be done before the next Take or Mend.
func (r *Ring) Take(saved []byte) (finish func() error) {
	parts, err := split(saved)
	if err != nil {
		return func() error { return err }
	}
	defer erase(parts)
	epochs := slices.Sorted(maps.Keys(parts))
	changed := slices.DeleteFunc(slices.Clone(epochs), func(epoch uint64) bool { return !r.memory.hold(epoch, parts[epoch]) })
	return func() error {
		r.saving.Lock()
		defer r.saving.Unlock()
		if err := r.remove(func(epoch uint64) bool { return !slices.Contains(epochs, epoch) && !r.lost[epoch] }, r.memory.lacks); err != nil {
			return err
		}
		for _, epoch := range changed {
			// A node makes new secrets only for an epoch that has not begun. So if this
			// overwrites damaged files, those held no share.
			delete(r.lost, epoch)
			if err := r.write(epoch); err != nil {
				return err
			}
		}
		return nil
	}
}

// writeTo replaces one of an epoch's files, even if the disk will not overwrite the old one or its draft.
func (r *Ring) writeTo(f file, epoch uint64) error {
	if err := r.shred(f.draft()); err != nil {
		return err
	}
	err := r.memory.writeTo(f, epoch)
	if errors.Is(err, disk.ErrNotErased) && r.Unerased != nil { // the new file is durable by then
		r.Unerased(f.path, err)
		return nil
	}
	return err
}

// writable returns those of an epoch's two files whose volumes are there.
func (r *Ring) writable(epoch uint64) (files []file) {
	for side, f := range r.place.pairOf(epoch) {
		if epoch == noEpoch || r.Away == nil || !r.Away(side) {
			files = append(files, f)
		}
	}
	return files
}

// write replaces an epoch's files at the same time, so that a twin adds little to a handover.
func (r *Ring) write(epoch uint64) error {
	files := r.writable(epoch)
	if len(files) == 0 {
		return code.BadConfig.Errorf("neither the volume of %s nor that of %s is mounted; mount them, and start again", r.place.Dir, r.place.KeyFile)
	}
	for _, f := range r.place.pairOf(epoch) {
		r.stale[f.path] = !slices.ContainsFunc(files, func(other file) bool { return other.path == f.path })
	}
	var writes errgroup.Group
	for _, f := range files {
		writes.Go(func() error { return r.writeTo(f, epoch) })
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	return r.dropFormerTwin(epoch)
}

// Retire durably erases the epochs before first, damaged or not. Their bytes are
// overwritten before it waits for any sync, for a Save, or for a read by Mend.
func (r *Ring) Retire(first uint64) error {
	r.memory.retire(first)
	retired := func(epoch uint64) bool { return epoch < first }
	for !r.saving.TryLock() {
		// More than once, since that Save may yet write a draft.
		if _, err := r.blank(retired, nil); err != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
	defer r.saving.Unlock()
	return r.remove(retired, nil)
}

// Blank overwrites the files of the epochs before first, on each volume as soon as that lets it. It syncs
// and removes nothing, so it may run beside the work of another Ring. Retire must follow.
func (r *Ring) Blank(first uint64) error {
	_, err := r.blank(func(epoch uint64) bool { return epoch < first }, nil)
	return err
}

// Drop durably erases those of an epoch's files that hold only void secrets. Unlike a retired epoch, it may be saved again.
func (r *Ring) Drop(epoch uint64, void func(*handover.Secrets) bool) error {
	r.saving.Lock()
	defer r.saving.Unlock()
	return r.remove(func(other uint64) bool { return other == epoch }, func(_ uint64, part *handover.Saved) bool {
		return slices.ContainsFunc(part.Secrets, func(k *handover.Secrets) bool { return !void(k) })
	})
}

// A need says whether what is found in one of an epoch's files may still be needed.
type need func(epoch uint64, part *handover.Saved) bool

// spares judges each file by itself, because the two volumes may be of different ages. A retired epoch's is not read.
func (r *Ring) spares(f file, epoch uint64, needed need) (spared bool) {
	if needed == nil || epoch == noEpoch || r.memory.retired()(epoch) {
		return false
	}
	wipe.Stack[wipe.Medium](func() {
		data, err := disk.Read(f.fs, f.path)
		defer clear(data)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, disk.ErrCorrupt) {
			// The error may pass, and a twin may be later than an old data folder, unless that has the seat's keys too.
			unknown := r.stale[f.path] || r.memory.lacks(epoch, new(handover.Saved))
			spared = unknown && f.path == TwinPath(r.place.KeyFile, epoch) && !r.memory.isSeated(epoch)
			return
		}
		var part handover.Saved
		defer erasePart(&part)
		spared = err == nil && wire.Unmarshal(data, &part) == nil && needed(epoch, &part)
	})
	return spared
}

// remove erases some epochs' files, but for those that are needed. The caller holds r.saving.
func (r *Ring) remove(doomed func(epoch uint64) bool, needed need) error {
	r.memory.erase(doomed)
	files, err := r.blank(doomed, needed)
	maps.DeleteFunc(r.lost, func(epoch uint64, _ bool) bool { return doomed(epoch) })
	for _, f := range files {
		err = errors.Join(err, r.shred(f))
	}
	return err
}

// shred erases a file as well as the disk allows. To stop the node would erase no more of it.
func (r *Ring) shred(f file) error {
	err := disk.Shred(f.fs, f.path)
	if notOverwritten(err) {
		err = disk.Shred(f.fs, f.path) // once the file is removed there is no other chance
	}
	if !notOverwritten(err) || r.Unerased == nil {
		return err
	}
	r.Unerased(f.path, err)
	if err := f.fs.Remove(f.path); err != nil {
		return err
	}
	return disk.SyncDir(f.fs, f.fs.PathDir(f.path))
}

// notOverwritten reports whether the disk refused to overwrite a file. A full one does if it copies on write.
func notOverwritten(err error) bool { return errors.Is(err, disk.ErrNotErased) || disk.NoRoom(err) }

// blank overwrites some epochs' files with no sync, and all at once, so that none waits for another.
// It leaves it to shred to deal with a file that the disk will not overwrite.
func (r *Ring) blank(doomed func(epoch uint64) bool, needed need) ([]file, error) {
	var files [2][]file
	var sides errgroup.Group
	for i, side := range r.place.Sides() { // even a listing of one may hang
		sides.Go(func() (err error) {
			files[i], err = side.blank(doomed, func(f file, epoch uint64) bool { return r.spares(f, epoch, needed) })
			return err
		})
	}
	err := sides.Wait()
	return slices.Concat(files[:]...), err
}

func (p Place) blank(doomed func(epoch uint64) bool, spared func(f file, epoch uint64) bool) (files []file, err error) {
	epochs, err := p.epochs()
	var writes errgroup.Group
	for _, epoch := range epochs {
		if !doomed(epoch) {
			continue
		}
		for _, f := range p.copiesOf(epoch) {
			if spared(f, epoch) {
				continue
			}
			// The draft comes first, or a rename could slip between the two.
			files = append(files, f.draft(), f)
			writes.Go(func() error { return errors.Join(f.draft().blank(), f.blank()) })
		}
	}
	return files, errors.Join(err, writes.Wait())
}

func (f file) blank() error {
	disk.BlankMapped(f.fs, f.path)
	if err := disk.Blank(f.fs, f.path); !notOverwritten(err) {
		return err
	}
	return nil
}
