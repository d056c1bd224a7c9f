package store

import (
	"bytes"
	"errors"
	"math"

	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// A suspect is a record whose last read failed. The store cannot tell a passing
// failure from a lasting one, so it acts on both possibilities. It counts the
// record as absent, so that the node fetches another copy. It also keeps the
// record's place, and clears the suspicion as soon as a read succeeds.

func suspectKey(key []byte) []byte { return append(suspected.start(), key...) }

// isSuspect costs a healthy store no lookup.
func (s *Store) isSuspect(key []byte) bool {
	return s.suspects.Load() > 0 && s.index.has(suspectKey(key))
}

// setSuspect marks or clears a record, and brings its batch's gap in line. The two are
// one change of the index, since nothing would fetch a suspect that has no gap. s.mu is held.
func (s *Store) setSuspect(key []byte, suspect bool) error {
	var changes []change
	if t := table(key[0]); t == manifests || t == columns {
		var err error
		changes, err = s.gapChanges(batch.ID(key[1:]), func(part []byte) bool {
			if bytes.Equal(part, key) {
				return !suspect && s.index.has(key)
			}
			return s.holds(part)
		})
		if err != nil {
			return err
		}
	}
	if s.isSuspect(key) == suspect {
		return s.index.apply(changes)
	}
	if suspect {
		s.suspects.Add(1)
	}
	err := s.index.apply(append(changes, change{suspectKey(key), suspect}))
	if !suspect {
		s.suspects.Add(-1)
		s.mended.Add(1)
	}
	return err
}

// suspect marks the record whose read at a place failed, unless it has been put
// again meanwhile. It returns the error for the reader. s.mu is not held.
func (s *Store) suspect(key []byte, place segment.Place, cause error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cache.Remove(place)
	if value, err := s.entry(key); err != nil || placeIn(value) != place {
		return cause
	}
	if errors.Is(cause, ErrCorrupt) {
		s.damaged.Add(1)
	}
	if err := errors.Join(s.checkLater(place.Segment()), s.setSuspect(key, true)); err != nil {
		return err
	}
	return cause
}

// clearSuspicion clears a record that was read intact at a place. s.mu is not held.
func (s *Store) clearSuspicion(key []byte, place segment.Place) error {
	if !s.isSuspect(key) {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if value, err := s.index.get(key); err != nil || placeIn(value) != place {
		return nil
	}
	return s.setSuspect(key, false)
}

// check reads a record from the disk even if it is in the cache, and so marks or
// clears it. s.mu is not held.
func (s *Store) check(key []byte) error {
	value, err := s.index.get(key)
	if err != nil {
		return err
	}
	_, err = s.readDisk(key, placeIn(value), nil)
	return err
}

// suspectKeys returns the keys of at most limit suspects, from lower up to but
// not including upper.
func (s *Store) suspectKeys(lower, upper []byte, limit int) (keys [][]byte, err error) {
	if s.suspects.Load() == 0 {
		return nil, nil
	}
	err = s.index.each(suspectKey(lower), suspectKey(upper), func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key[1:]))
		return len(keys) < limit
	})
	return keys, err
}

// Suspects returns how many records failed their last read, and have not been put again.
func (s *Store) Suspects() int { return int(s.suspects.Load()) }

// Mended returns how many records have been read or put again after a failed read, since Open.
func (s *Store) Mended() int { return int(s.mended.Load()) }

// SuspectBlocks returns the heights of the lowest suspect blocks up to the tip, at
// most limit of them. Suspect manifests and columns are listed by Missing.
func (s *Store) SuspectBlocks(limit int) []uint64 { return s.suspectHeights(blocks, limit) }

// SuspectManifests returns the batches up to the tip whose manifests are suspects, at most
// limit of them. Unlike Missing, it lists them even if their gaps are waived.
func (s *Store) SuspectManifests(limit int) (ids []batch.ID) {
	if s.enter() != nil {
		return nil
	}
	defer s.leave()
	keys, _ := s.suspectKeys(manifests.start(), manifests.end(), limit) // an error stops the store
	for _, key := range keys {
		id := batch.ID(key[1:])
		if value, err := s.index.get(ordered.of(id)); err == nil && numberIn(value) <= s.height() && !s.isDropped(key) {
			ids = append(ids, id)
		}
	}
	return ids
}

// SuspectSnapshot reports whether a snapshot up to the tip is a suspect.
func (s *Store) SuspectSnapshot() bool { return len(s.suspectHeights(snapshots, 1)) > 0 }

func (s *Store) suspectHeights(t table, limit int) (heights []uint64) {
	if s.enter() != nil {
		return nil
	}
	defer s.leave()
	keys, _ := s.suspectKeys(t.at(s.Base().Height()+1), t.at(s.height()+1), limit) // an error stops the store
	for _, key := range keys {
		heights = append(heights, numberIn(key[1:]))
	}
	return heights
}

// Retry reads again each suspect, and each stretch of the log that the disk would
// not read at a start. It returns how many of both still fail, but for columns that
// are waived and batches that no block can list. It first looks for more damage beside any that has come to light.
func (s *Store) Retry() (failing int, err error) {
	if err := s.enter(); err != nil {
		return 0, err
	}
	defer s.leave()
	failing, err = s.retryStretches()
	if err != nil {
		return 0, err
	}
	if err := errors.Join(s.checkLengths(), s.checkOldEnds(), s.checkGone()); err != nil {
		return 0, err
	}
	if err := s.rememberDamage(); err != nil {
		return 0, err
	}
	if err := s.checkDamagedSegments(); err != nil {
		return 0, err
	}
	waiting, err := s.retryPending()
	if err != nil {
		return 0, err
	}
	keys, err := s.suspectKeys(nil, []byte{math.MaxUint8}, math.MaxInt)
	if err != nil {
		return 0, err
	}
	waived := 0
	for _, key := range keys {
		if s.check(key) == nil {
			continue
		}
		if s.isDropped(key) {
			s.mu.Lock()
			_ = s.forget(key) // an error stops the store
			s.mu.Unlock()
			continue
		}
		if s.isAbandoned(key) && s.isSuspect(key) {
			waived++
			continue
		}
		switch table(key[0]) {
		case snapshots:
			s.dropIfSuperseded(key)
		case columns:
			if s.isWaived(batch.ID(key[1:])) && s.isSuspect(key) {
				waived++
			}
		case manifests:
			// Its gap may have been waived, but nobody can get past its block without it. An error stops the store.
			s.reopenGap(key)
		}
	}
	return failing + waiting + s.Suspects() - waived, s.fault.Err()
}

// dropIfSuperseded forgets a snapshot if there is a sound one after it. Nothing
// needs it then, so nothing would write it again. An error stops the store.
func (s *Store) dropIfSuperseded(key []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	latest, err := s.index.last(key, snapshots.at(s.height()+1))
	if err == nil && !bytes.Equal(latest, key) && s.holds(latest) && s.setSuspect(key, false) == nil {
		s.index.delete(key)
	}
}

// note takes in what a scan found. s.mu is held.
func (s *Store) note(found segment.Findings) error {
	s.damaged.Add(int64(found.Damaged))
	s.torn.Add(int64(found.Torn))
	s.log.Reach(found.Label.Reached)
	for _, stretch := range found.Unreadable {
		if err := s.index.set(unscanned.at(uint64(stretch.From)), number(uint64(stretch.To))); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) retryStretches() (failing int, err error) {
	var stretches []segment.Stretch
	err = s.index.each(unscanned.start(), unscanned.end(), func(key, value []byte) bool {
		stretches = append(stretches, segment.Stretch{From: placeIn(key[1:]), To: placeIn(value)})
		return true
	})
	if err != nil {
		return 0, err
	}
	for _, stretch := range stretches {
		left, err := s.rescan(stretch)
		if err != nil {
			return 0, err
		}
		failing += left
	}
	if failing == 0 {
		s.log.SetUnsure(false)
	}
	return failing, nil
}

// rescan enters the records of a stretch, and replaces it in the index by those
// parts that are still unreadable. It returns their number.
func (s *Store) rescan(stretch segment.Stretch) (left int, err error) {
	found, err := s.log.ScanStretch(stretch, func(place segment.Place, kind segment.Kind, payload []byte) error {
		key, err := keyOf(place, kind, payload)
		if err != nil {
			return err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if value, err := s.entry(key); err == nil && placeIn(value) >= place {
			return nil // it has been put again since
		}
		return s.locate(place, kind, payload)
	})
	if err != nil {
		return 0, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// The parts come first, so that a crash between the two steps forgets none.
	if err := s.note(found); err != nil {
		return 0, err
	}
	if len(found.Unreadable) == 0 || found.Unreadable[0].From != stretch.From {
		err = s.index.delete(unscanned.at(uint64(stretch.From)))
	}
	return len(found.Unreadable), err
}
