package store

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"syscall"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/plain"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// Open opens or creates the store in dir. It holds all that was synced, but for
// records that the disk has damaged, which Loss counts, or fails to read, which
// Retry tries again. If a recent block or one of its manifests is among those, the
// tip is the block before it, and Reached says how far the log goes.
func Open(fsys disk.FS, dir string) (*Store, error) { return open(fsys, dir, defaultLimits) }

func open(fsys disk.FS, dir string, limits limits) (*Store, error) {
	s := newStore(limits)
	err := s.load(fsys, dir)
	if errors.Is(err, errBadIndex) {
		s = newStore(limits)
		err = s.load(fsys, dir)
	}
	if err != nil {
		return nil, fmt.Errorf("opening the store in %s: %w", dir, err)
	}
	return s, nil
}

func newStore(limits limits) *Store {
	s := &Store{limits: limits, cache: newCache(limits.cacheBytes), guides: newGuides(), listed: newListed(), fault: newFault()}
	rand.Read(s.run[:])
	s.base.Store(new(Base))
	return s
}

func (s *Store) load(fsys disk.FS, dir string) (err error) {
	s.dir = dir
	if err := disk.MakeDir(fsys, dir); err != nil {
		return err
	}
	s.lock, err = fsys.Lock(fsys.PathJoin(dir, "lock"))
	if errors.Is(err, plain.ErrNoLocks) || errors.Is(err, syscall.EROFS) {
		return err
	} else if err != nil {
		return fmt.Errorf("is another process using it? %w", err)
	}
	if err = s.loadBase(fsys); err == nil && s.limits.admit != nil {
		err = s.limits.admit(s.Base())
	}
	if err == nil {
		err = s.openLog(fsys, dir)
	}
	if err == nil {
		s.index, err = openIndex(fsys, fsys.PathJoin(dir, "index"), s.limits.tableBytes, s.log, s.fault)
	}
	if err != nil {
		s.lock.Close()
		return err
	}
	s.ids = newIDs(s.index)
	if err := s.recover(); err != nil {
		s.Close()
		return err
	}
	return nil
}

const formatFile = "format"

// A format says how the store's other files are to be read.
type format struct {
	marker  segment.Marker
	dropped bool // the store has a base
}

func (f *format) Code(c *wire.Codec) {
	version := uint8(3)
	if f.dropped {
		version = 4
	}
	c.U8(&version)
	f.dropped = version == 4
	if version != 3 && version != 4 {
		c.Fail("version %d", version)
	}
	c.Fixed(f.marker[:])
}

// openLog opens both logs under their marker. Every record repeats the marker, so if
// the format file is damaged, gone or another log's, it is written again from them.
func (s *Store) openLog(fsys disk.FS, dir string) error {
	var f format
	path, logDir := fsys.PathJoin(dir, formatFile), fsys.PathJoin(dir, "log")
	data, failure := disk.Load(fsys, path)
	if failure == nil {
		if err := wire.Unmarshal(data, &f); err != nil {
			return fmt.Errorf("%s was written by another version of this program: %w", path, err)
		}
	} else if !errors.Is(failure, fs.ErrNotExist) && !errors.Is(failure, ErrCorrupt) && !segment.Unreadable(failure) {
		return failure
	}
	if f.dropped && s.Base().Volumes == 0 {
		return s.lostBase(fs.ErrNotExist)
	}
	markers, written, err := segment.FindMarkers(fsys, logDir, f.marker)
	if err != nil {
		return err
	}
	switch {
	case failure == nil && (len(markers) == 0 || slices.Contains(markers, f.marker)):
	case len(markers) > 0:
		s.damaged.Add(1)
		f.marker = markers[len(markers)-1]
		err = disk.Replace(fsys, path, wire.Marshal(&f))
	case written:
		return fmt.Errorf("%s is unusable (%v), and no segment in %s starts with a readable record; keep both, and check the disk: %w", path, failure, logDir, ErrCorrupt)
	default:
		rand.Read(f.marker[:])
		err = disk.Replace(fsys, path, wire.Marshal(&f))
	}
	if err != nil {
		return err
	}
	s.format = f
	s.log, err = segment.Open(fsys, logDir, f.marker, min(s.limits.segmentBytes, cmp.Or(s.limits.volumeBytes, math.MaxUint32)))
	if err != nil {
		return err
	}
	return s.openPending(fsys, fsys.PathJoin(dir, "pending"), f.marker)
}

// recover brings the index up to date. It locates the log's records first and
// applies blocks afterwards, because a record that was put again after damage
// comes later in the log than the blocks that need it.
func (s *Store) recover() error {
	k, err := s.loadIndex()
	if err != nil {
		return err
	}
	if err := s.matchBase(); err != nil {
		return err
	}
	if spans, err := s.log.Spans(k.located, k.writer); err != nil {
		return err
	} else if !spans {
		// The index is the only sign of the blocks that are gone, and is about to be discarded.
		if err := s.saveDoubt(); err != nil {
			return err
		}
		return s.index.condemn(errors.New("it names records that the log no longer has"))
	}
	if err := errors.Join(s.findFirstSegment(), s.reindex()); err != nil {
		return err
	}
	if base := s.Base(); k.applied == nil || k.applied.Header.Height < base.Height() {
		k.applied = base.Last
	}
	s.tip.Store(k.applied)
	s.checkpoints.tip = k.applied
	s.log.Reach(s.Base().Height())

	from := k.located
	if first := s.firstSegment.Load(); first > 1 {
		from = max(from, startOf(first))
	}
	found, err := s.log.Scan(from, s.locate)
	if err != nil {
		return err
	}
	// If only a witness knows of the last block, the next checkpoint may lie past that witness.
	witnessedOnly := found.Label.Reached > s.log.Label().Reached
	if err := errors.Join(s.note(found), s.recallDamage(), s.suspectUnseen(k.located, found), s.checkBefore(k.located)); err != nil {
		return err
	}
	if found.Label.Unsure {
		err = s.saveDoubt()
	} else if witnessedOnly {
		err = s.log.SaveLabel()
	}
	if err != nil {
		return err
	}
	if err := s.Resume(math.MaxInt); err != nil {
		return err
	}
	return s.checkDamagedSegments()
}

// saveDoubt durably notes how far the log is known to have gone, and that it may have gone further.
func (s *Store) saveDoubt() error {
	s.log.SetUnsure(true)
	return s.log.SaveLabel()
}

// lastCheckpoint returns the latest that the index has, or the zero value.
func (s *Store) lastCheckpoint() (k checkpoint, err error) {
	data, err := s.index.get(progress.start())
	if errors.Is(err, ErrNotFound) {
		return k, nil
	} else if err != nil {
		return k, err
	}
	if err := wire.Unmarshal(data, &k); err != nil {
		return k, s.index.condemn(err)
	}
	return k, nil
}

// loadIndex returns the last checkpoint, and loads what else the index remembers.
func (s *Store) loadIndex() (k checkpoint, err error) {
	if k, err = s.lastCheckpoint(); err != nil {
		return k, err
	}
	if key, err := s.index.last(blocks.start(), blocks.end()); err == nil {
		s.log.Reach(numberIn(key[1:]))
	} else if !errors.Is(err, ErrNotFound) {
		return k, err
	}
	return k, s.index.each(suspected.start(), suspected.end(), func(_, _ []byte) bool {
		s.suspects.Add(1)
		return true
	})
}
