package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"

	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/store/segment"
	"tidewater.example/sealed/internal/wire"
)

// Open opens or creates the store in dir. It holds all that was synced, but for
// records that the disk has damaged, which Loss counts. If a recent block or one
// of its manifests is among those, the tip is the block before it.
func Open(fsys disk.FS, dir string) (*Store, error) { return open(fsys, dir, defaultLimits) }

func open(fsys disk.FS, dir string, limits limits) (*Store, error) {
	s, err := load(fsys, dir, limits)
	if errors.Is(err, errBadIndex) {
		s, err = load(fsys, dir, limits)
	}
	if err != nil {
		return nil, fmt.Errorf("opening the store in %s: %w", dir, err)
	}
	return s, nil
}

func load(fsys disk.FS, dir string, limits limits) (_ *Store, err error) {
	s := &Store{limits: limits, cache: newCache(limits.cacheBytes), fault: newFault()}
	if err := disk.MakeDir(fsys, dir); err != nil {
		return nil, err
	}
	if s.lock, err = fsys.Lock(fsys.PathJoin(dir, "lock")); err != nil {
		return nil, fmt.Errorf("is another process using it? %w", err)
	}
	if s.log, err = openLog(fsys, dir, limits); err == nil {
		s.index, err = openIndex(fsys, fsys.PathJoin(dir, "index"), s.log, s.fault)
	}
	if err != nil {
		s.lock.Close()
		return nil, err
	}
	s.ids = newIDs(s.index)
	if err := s.recover(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// A format is the one file that is neither log nor index.
type format struct{ marker segment.Marker }

func (f *format) Code(c *wire.Codec) {
	c.Version(1)
	c.Fixed(f.marker[:])
}

func openLog(fsys disk.FS, dir string, limits limits) (*segment.Log, error) {
	var f format
	path, logDir := fsys.PathJoin(dir, "format"), fsys.PathJoin(dir, "log")
	data, err := disk.Load(fsys, path)
	if err == nil {
		err = wire.Unmarshal(data, &f)
	} else if errors.Is(err, fs.ErrNotExist) {
		if _, err := fsys.Stat(logDir); err == nil {
			return nil, fmt.Errorf("%s is gone: %w", path, ErrCorrupt)
		}
		rand.Read(f.marker[:])
		err = disk.Replace(fsys, path, wire.Marshal(&f))
	}
	if err != nil {
		return nil, err
	}
	return segment.Open(fsys, logDir, f.marker, limits.segmentBytes)
}

// recover brings the index up to date. It locates the log's records first and
// applies blocks afterwards, because a record that was put again after damage
// comes later in the log than the blocks that need it.
func (s *Store) recover() error {
	var k checkpoint
	if data, err := s.index.get(progress.start()); err == nil {
		if err := wire.Unmarshal(data, &k); err != nil {
			return s.index.condemn(err)
		}
	} else if !errors.Is(err, ErrNotFound) {
		return err
	}
	if value, err := s.index.get(seated.start()); err == nil {
		s.seat.Store(numberIn(value))
	} else if !errors.Is(err, ErrNotFound) {
		return err
	}
	if k.located > s.log.End() {
		return s.index.condemn(errors.New("it is newer than the log"))
	}
	s.tip.Store(k.applied)
	s.checkpoints.tip = k.applied

	loss, err := s.log.Scan(k.located, s.locate)
	if err != nil {
		return err
	}
	s.damaged.Add(int64(loss.Damaged))
	s.torn.Add(int64(loss.Torn))

	for {
		if err := s.reapply(s.height() + 1); absent(err) {
			return s.fault.Err()
		} else if err != nil {
			return err
		}
	}
}

func (s *Store) reapply(height uint64) error {
	b, err := read[ledger.Block](s, blocks.at(height))
	if err != nil {
		return err
	}
	saved, err := s.tradesOf(b)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.apply(b, saved)
}
