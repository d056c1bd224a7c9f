package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// Drop moves the base forward, and frees what lies before it. The caller has read all of that back from an
// archive. The base must be of an epoch that has ended, since a block may list any batch of its own epoch.
//
// The files of the base decide. A crash before they are written has dropped nothing, and after that
// only room is left to be freed, which [Store.Sweep] does. Drop and Sweep must not run beside each other.
func (s *Store) Drop(base *Base) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	old := s.Base()
	if s.unindexed || base.Volumes <= old.Volumes || base.Height() <= old.Height() || base.Last.Header.Epoch >= s.sitting() {
		return fmt.Errorf("a store from block %d to %d cannot drop up to block %d", old.Height(), s.height(), base.Height())
	}
	if err := s.keepClosings(old, base); err != nil {
		return err
	}
	if err := s.checkpointPast(base.Height()); err != nil {
		return err
	}
	if err := errors.Join(s.index.set(indexed.start(), number(base.Volumes)), s.index.flush()); err != nil {
		return err
	}
	if err := s.fault.set(WriteBase(s.index.fs, s.dir, base)); err != nil {
		return err
	}
	s.mu.Lock()
	s.base.Store(base) // before any key goes: a reader that misses one looks at the base again
	s.mu.Unlock()
	return s.sweep()
}

// keepClosings copies the closing blocks between two bases to the index.
func (s *Store) keepClosings(old, base *Base) error {
	var epoch uint64
	if old.Last != nil {
		epoch = old.Last.Header.Epoch
	}
	for ; epoch <= base.Last.Header.Epoch; epoch++ {
		value, err := s.index.get(closings.at(epoch))
		if err != nil {
			return err
		}
		if height := numberIn(value); height > old.Height() && height <= base.Height() {
			b, err := readInto[ledger.Block](s, blocks.at(height), new([]byte))
			if err != nil {
				return err
			}
			if err := s.keep(b); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkpointPast returns once the index has a checkpoint at or after a height, and so the IDs up to there.
func (s *Store) checkpointPast(height uint64) error {
	for {
		s.mu.Lock()
		k, err := s.lastCheckpoint()
		if err != nil || k.applied != nil && k.applied.Header.Height >= height {
			s.mu.Unlock()
			return err
		}
		if !s.checkpoints.busy.Load() {
			s.beginCheckpoint()
		}
		done := s.checkpoints.done
		s.mu.Unlock()
		<-done
		if err := s.fault.Err(); err != nil {
			return err
		}
	}
}

// Sweep frees the room of what was dropped, as after a crash in the middle of a Drop.
func (s *Store) Sweep() error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	if s.Base().Volumes == 0 || s.unindexed {
		return nil
	}
	return s.sweep()
}

func (s *Store) sweep() error {
	if !s.format.dropped { // builds that know of no base must refuse this store
		s.format.dropped = true
		if err := writeSmall(s.index.fs, s.index.fs.PathJoin(s.dir, formatFile), wire.Marshal(&s.format)); err != nil {
			return s.fault.set(err)
		}
	}
	last := &s.Base().Last.Header
	if err := s.matchBase(); err != nil {
		return err
	}
	err := s.index.deleteRange(positions.start(), positions.at(last.End()))
	for _, t := range []table{allotted, gaps, notes} {
		err = errors.Join(err, s.index.deleteRange(t.start(), t.at(last.Height+1)))
	}
	if err != nil {
		return err
	}
	first, end, err := s.forgetSegments()
	if err != nil || first == end {
		return err
	}
	// The index must not name a record that is gone, or a start would count that as damage.
	if err := s.index.flush(); err != nil {
		return err
	}
	var gone []uint32
	for n := first; n < end; n++ {
		gone = append(gone, n)
	}
	s.firstSegment.Store(end)
	return s.fault.set(s.log.Remove(gone...))
}

// matchBase has the index note the base, and condemns one that has known a later base. That lacks the
// keys of the blocks between the two, and would place their trades in other blocks, or deny their entries.
func (s *Store) matchBase() error {
	var known uint64
	if value, err := s.index.get(swept.start()); err == nil {
		known = numberIn(value)
	} else if !errors.Is(err, ErrNotFound) {
		return err
	}
	switch height := s.Base().Height(); {
	case known < height:
		return s.index.set(swept.start(), number(height))
	case known > height:
		// The index may be the only sign of the blocks that are gone.
		if err := s.saveDoubt(); err != nil {
			return err
		}
		return s.index.condemn(fmt.Errorf("it begins after block %d, and the base is at block %d", known, height))
	}
	return nil
}

// forgetSegments takes the oldest segments out of the index, up to the first with a record that is
// still needed. A start reads from the checkpoint's segment on, so that one stays too.
func (s *Store) forgetSegments() (first, end uint32, err error) {
	k, err := s.lastCheckpoint()
	first = s.firstSegment.Load()
	for end = first; err == nil && end < k.located.Segment(); end++ {
		err = s.eachPlaced(startOf(end), startOf(end+1), func(place segment.Place, key, _ []byte) error {
			if s.isAt(key, place) && s.isNeeded(key) {
				return errNeeded
			}
			return nil
		})
		if errors.Is(err, errNeeded) {
			return first, end, s.fault.Err()
		} else if err == nil {
			err = s.forgetSegment(end)
		}
	}
	return first, end, err
}

var errNeeded = errors.New("a record is still needed")

func (s *Store) forgetSegment(n uint32) error {
	from, to := uint64(startOf(n)), uint64(startOf(n+1))
	err := s.eachPlaced(startOf(n), startOf(n+1), func(place segment.Place, key, _ []byte) error {
		s.mu.Lock()
		defer s.mu.Unlock()
		if !s.isAt(key, place) {
			return nil
		}
		return s.forget(key)
	})
	if err != nil {
		return err
	}
	return errors.Join(s.index.deleteRange(placed.at(from), placed.at(to)),
		s.index.deleteRange(unscanned.at(from), unscanned.at(to)), s.index.delete(unchecked.at(uint64(n))))
}

// forget takes a record out of the index. s.mu is held.
func (s *Store) forget(key []byte) error {
	changes := []change{{key, false}}
	if s.isSuspect(key) {
		changes = append(changes, change{suspectKey(key), false})
		defer s.suspects.Add(-1)
	}
	return s.index.apply(changes)
}

// isDropped reports whether the archive has a record. An error stops the store.
func (s *Store) isDropped(key []byte) bool {
	base := s.Base()
	if t := table(key[0]); t == blocks || t == snapshots {
		return base.Archived(numberIn(key[1:]))
	}
	value, err := s.index.get(ordered.of(batch.ID(key[1:])))
	return err == nil && base.Archived(numberIn(value))
}

// isNeeded reports whether a record must stay in the log. If in doubt, it must.
func (s *Store) isNeeded(key []byte) bool {
	if t := table(key[0]); t == blocks || t == snapshots {
		return !s.isDropped(key)
	}
	id := batch.ID(key[1:])
	if !s.index.has(ordered.of(id)) {
		// It came on credit, or ahead of its block. It can be ordered until its epoch ends.
		m, err := readPart[batch.Manifest](s, pendingKey{manifests, id}, new([]byte))
		if errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupt) {
			return false
		}
		return err != nil || m.Epoch >= s.Base().Last.Header.Epoch
	}
	// A block after the base that lists the batch again needs its manifest, to be applied or packed.
	again := append(repeated.of(id), number(s.Base().Height()+1)...)
	_, err := s.index.last(again, append(repeated.of(id), bytes.Repeat([]byte{math.MaxUint8}, 9)...))
	return !s.isDropped(key) || !errors.Is(err, ErrNotFound)
}

// findFirstSegment notes where the log begins. Earlier files were dropped, and are not lost.
func (s *Store) findFirstSegment() error {
	s.firstSegment.Store(1)
	present, err := s.log.Segments()
	if err != nil || s.Base().Volumes == 0 || len(present) == 0 {
		return err
	}
	s.firstSegment.Store(present[0])
	return s.index.each(placed.start(), placed.at(uint64(startOf(present[0]))), func(key, _ []byte) bool {
		s.firstSegment.Store(placeIn(key[1:]).Segment())
		return false
	})
}
