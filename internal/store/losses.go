package store

import (
	"bytes"
	"cmp"
	"errors"
	"math"

	"tidewater.example/sealed/internal/store/segment"
)

// Nothing reads a column until one of its trades is wanted, or the scrub comes by. Meanwhile
// the node would vouch for a lost one, and others would count on it. So the store follows up
// each sign that its log has lost something, and makes suspects of all that is gone.

// endsChecked is how many of the segments before the checkpoint have their last record read at a start.
const endsChecked = 8

func startOf(n uint32) segment.Place { return segment.At(n, 0) }

// eachPlaced visits, in order, the records that the index has from one place up to another.
func (s *Store) eachPlaced(from, to segment.Place, visit func(place segment.Place, key, run []byte) error) error {
	var failure error
	err := s.index.each(placed.at(uint64(from)), placed.at(uint64(to)), func(entry, run []byte) bool {
		failure = visit(placeIn(entry[1:]), entry[9:], run)
		return failure == nil
	})
	return cmp.Or(err, failure, s.fault.Err())
}

// isAt reports whether a record is still at a place, and has not been put again since.
func (s *Store) isAt(key []byte, place segment.Place) bool {
	value, err := s.index.get(key)
	return err == nil && placeIn(value) == place
}

// checkLater notes that a segment has shown damage, for checkDamagedSegments.
func (s *Store) checkLater(n uint32) error {
	defer s.newDamage.Store(true)
	return s.index.set(unchecked.at(uint64(n)), nil)
}

// rememberDamage makes those notes durable, since the reader that met the damage may never come again.
func (s *Store) rememberDamage() error {
	if !s.newDamage.Swap(false) || s.fault.Err() != nil {
		return nil
	}
	return s.index.flush()
}

// suspectUnseen marks each record at or after a place that this start's scan did not find.
// Any loss there may have begun before that place.
func (s *Store) suspectUnseen(from segment.Place, found segment.Findings) error {
	if found.Damaged > 0 {
		if err := s.checkLater(from.Segment()); err != nil {
			return err
		}
	}
	return s.eachPlaced(from, math.MaxUint64, func(place segment.Place, key, run []byte) error {
		if bytes.Equal(run, s.run[:]) || !s.isAt(key, place) {
			return nil
		}
		return errors.Join(s.checkLater(from.Segment()), s.setSuspect(key, true))
	})
}

// checkBefore looks at what a start does not scan. It marks the records of segments that
// are gone, and reads the last record of the latest few, since a lost end may begin there.
func (s *Store) checkBefore(scanned segment.Place) error {
	present, err := s.log.Segments()
	if err != nil {
		return err
	}
	var previous uint32
	for _, n := range present {
		if n > scanned.Segment() {
			break
		}
		if n > previous+1 {
			err = errors.Join(err, s.suspectSegments(previous+1, n))
		}
		if n+endsChecked > scanned.Segment() {
			err = errors.Join(err, s.checkLast(startOf(n), min(startOf(n+1), scanned)))
		}
		previous = n
	}
	return err
}

// suspectSegments marks the records from one segment up to another. It forgets those that
// have been put again, so that later starts have less to do.
func (s *Store) suspectSegments(from, to uint32) error {
	return s.eachPlaced(startOf(from), startOf(to), func(place segment.Place, key, _ []byte) error {
		if !s.isAt(key, place) {
			return s.index.delete(placedKey(place, key))
		}
		if !s.isSuspect(key) {
			s.damaged.Add(1)
			if err := s.checkLater(place.Segment()); err != nil {
				return err
			}
		}
		return s.setSuspect(key, true)
	})
}

// checkLast reads the last record from one place up to another. It passes over, and forgets,
// those that have been put again, as a start does with the records that no witness covers.
func (s *Store) checkLast(from, to segment.Place) error {
	for below := placed.at(uint64(to)); ; {
		entry, err := s.index.last(placed.at(uint64(from)), below)
		if errors.Is(err, ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		if place, key := placeIn(entry[1:]), entry[9:]; s.isAt(key, place) {
			if _, err := s.readDisk(key, place); !failedRead(err) {
				return err
			}
			return nil
		}
		if err := s.index.delete(entry); err != nil {
			return err
		}
		below = entry
	}
}

// checkDamagedSegments reads all the records of each segment in which one was found damaged. Damage
// that comes up to either end of a segment is followed into the next. s.mu is not held.
func (s *Store) checkDamagedSegments() error {
	var due []uint32
	err := s.index.each(unchecked.start(), unchecked.end(), func(key, _ []byte) bool {
		due = append(due, uint32(numberIn(key[1:])))
		return true
	})
	done := make(map[uint32]bool)
	for i := 0; err == nil && i < len(due); i++ {
		n := due[i]
		if done[n] || n == 0 || n > s.log.Last() {
			continue
		}
		done[n] = true
		var firstSound, lastSound bool
		firstSound, lastSound, err = s.checkSegment(n)
		if !firstSound {
			due = append(due, n-1)
		}
		if !lastSound {
			due = append(due, n+1)
		}
	}
	// These go last, so that a crash forgets none of the work.
	for _, n := range due {
		if err == nil {
			err = s.index.delete(unchecked.at(uint64(n)))
		}
	}
	return err
}

// checkSegment reads a segment's records, and reports whether the first and the last were free of damage.
// For a segment that has none it says no, since damage may reach across it.
func (s *Store) checkSegment(n uint32) (firstSound, lastSound bool, err error) {
	seen := false
	err = s.eachPlaced(startOf(n), startOf(n+1), func(place segment.Place, key, _ []byte) error {
		if !s.isAt(key, place) {
			return nil
		}
		_, err := s.readDisk(key, place)
		lastSound = !errors.Is(err, ErrCorrupt)
		if !seen {
			seen, firstSound = true, lastSound
		}
		if failedRead(err) {
			return nil
		}
		return err
	})
	return firstSound, lastSound, err
}
