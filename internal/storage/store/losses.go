package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// Nothing reads a column until one of its trades is wanted, or the scrub comes by. Meanwhile
// the node would vouch for a lost one, and others would count on it. So the store follows up
// each sign that its log has lost something, and makes suspects of all that is gone.

const (
	// endsChecked is how many of the segments before the checkpoint have their last record read at a start.
	endsChecked = 8
	// endsPerRetry is how many of the older ones have it read in each Retry, until all have.
	endsPerRetry = 1024

	// notePrefix and a segment's number name an empty file, which says that a reader has met damage there.
	notePrefix = "unchecked-"
)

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

func (s *Store) notePath(n uint32) string {
	return s.index.fs.PathJoin(s.dir, fmt.Sprint(notePrefix, n))
}

// noteDamage makes a segment's check durable at once, since the reader that met the damage may never
// come again. It uses an empty file, which a full disk still takes, and which waits for no flush.
func (s *Store) noteDamage(n uint32) error {
	if !s.index.has(unchecked.at(uint64(n))) {
		return nil
	}
	s.noting.Lock()
	defer s.noting.Unlock()
	if _, err := s.index.fs.Stat(s.notePath(n)); err == nil {
		return nil
	}
	defer s.newDamage.Store(true)
	return s.fault.set(s.index.mark(s.notePath(n)))
}

// notedSegments returns the segments that have such a file.
func (s *Store) notedSegments() (segments []uint32, err error) {
	names, err := s.index.fs.List(s.dir)
	for _, name := range names {
		digits, ok := strings.CutPrefix(name, notePrefix)
		if n, err := strconv.ParseUint(digits, 10, 32); ok && err == nil {
			segments = append(segments, uint32(n))
		}
	}
	return segments, err
}

// recallDamage takes up the checks that an earlier run noted in files.
func (s *Store) recallDamage() error {
	noted, err := s.notedSegments()
	for _, n := range noted {
		err = errors.Join(err, s.checkLater(n))
	}
	return err
}

// rememberDamage makes the index's list of checks durable, and removes the files that stood in for it.
func (s *Store) rememberDamage() error {
	if !s.newDamage.Swap(false) || s.fault.Err() != nil {
		return nil
	}
	noted, err := s.notedSegments()
	if err := errors.Join(err, s.index.flush()); err != nil {
		return err
	}
	s.noting.Lock()
	defer s.noting.Unlock()
	for _, n := range noted {
		if err := s.index.fs.Remove(s.notePath(n)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return s.fault.set(err)
		}
	}
	return nil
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
	s.oldEnds.Store(max(scanned.Segment(), endsChecked) - endsChecked)
	previous := s.firstSegment.Load() - 1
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

// lastClaimed returns the last record that the store counts on from one place up to another, or a nil key.
// It passes over suspects, whose failure would be no news. It also forgets the records that have been
// put again, as a start does with those that no witness covers. It takes s.mu, since a record that is
// half entered looks like one of those.
func (s *Store) lastClaimed(from, to segment.Place) (key []byte, place segment.Place, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for below := placed.at(uint64(to)); ; {
		entry, err := s.index.last(placed.at(uint64(from)), below)
		if errors.Is(err, ErrNotFound) {
			return nil, 0, nil
		} else if err != nil {
			return nil, 0, err
		}
		key, place := entry[9:], placeIn(entry[1:])
		if !s.isAt(key, place) {
			if err := s.index.delete(entry); err != nil {
				return nil, 0, err
			}
		} else if !s.isSuspect(key) {
			return key, place, nil
		}
		below = entry
	}
}

// checkLast reads that record.
func (s *Store) checkLast(from, to segment.Place) error {
	key, place, err := s.lastClaimed(from, to)
	if key == nil {
		return err
	}
	if _, err := s.readDisk(key, place, nil); !failedRead(err) {
		return err
	}
	return nil
}

// diskIsAway reports whether the device refuses the newest record too. Refused reads then say nothing about
// their records, and following them would make suspects of the whole history. s.mu is not held.
func (s *Store) diskIsAway() bool {
	key, place, _ := s.lastClaimed(0, math.MaxUint64) // an error stops the store
	if key == nil {
		return true
	}
	_, _, err := s.log.ReadDirect(&disk.DirectReader{FS: s.index.fs, Pace: func(int) error { return nil }}, place)
	return errors.Is(err, ErrUnreadable)
}

// checkOldEnds goes on, from the newest down, with the segments whose ends the start left unread.
// While the whole disk is away, it leaves them for a later call.
func (s *Store) checkOldEnds() error {
	n := s.oldEnds.Load()
	for stop := max(n, endsPerRetry) - endsPerRetry; n > stop && n >= s.firstSegment.Load(); n-- {
		if away, err := s.checkEnd(n); err != nil {
			return err
		} else if away {
			break
		}
	}
	s.oldEnds.Store(n)
	return s.fault.Err()
}

// checkEnd is checkLast for one segment, but blames no record while the whole disk is away.
func (s *Store) checkEnd(n uint32) (away bool, err error) {
	key, place, err := s.lastClaimed(startOf(n), startOf(n+1))
	if key == nil {
		return false, err
	}
	if _, _, err := s.log.Read(place); errors.Is(err, ErrUnreadable) && s.diskIsAway() {
		return true, nil
	} else if failedRead(err) {
		s.suspect(key, place, err) // any other error than this one stops the store
	}
	return false, nil
}

// checkGone looks for segments that were removed while the store was open.
func (s *Store) checkGone() error {
	last := s.log.Last()
	present, err := s.log.Segments()
	if err != nil {
		return nil // it says nothing about the files, and the next Retry asks again
	}
	for n := s.firstSegment.Load(); n <= last && err == nil; n++ {
		if _, found := slices.BinarySearch(present, n); !found {
			err = s.checkLast(startOf(n), startOf(n+1))
		}
	}
	return err
}

// checkLengths looks for segments that were cut while the store was open. It reads the last record
// of each whose length is new to it, unless checkOldEnds has yet to come to that one.
func (s *Store) checkLengths() error {
	s.lengths.Lock()
	defer s.lengths.Unlock()
	if s.lengths.of == nil {
		s.lengths.of = make(map[uint32]int64)
	}
	first := s.firstSegment.Load()
	maps.DeleteFunc(s.lengths.of, func(n uint32, _ int64) bool { return n < first })
	for n, last := first, s.log.Last(); n <= last; n++ {
		length, err := s.log.Length(n)
		if was, seen := s.lengths.of[n]; err != nil || seen && length == was {
			continue // checkGone sees to one that is not there
		}
		if n > s.oldEnds.Load() {
			if away, err := s.checkEnd(n); away || err != nil {
				return err
			}
		}
		s.lengths.of[n] = length
	}
	return nil
}

// lengths holds each segment's length when its end was last checked.
type lengths struct {
	sync.Mutex
	of map[uint32]int64
}

// checkDamagedSegments reads all the records of each segment in which one was found damaged. Damage
// that comes up to either end of a segment is followed into the next. A segment that fails
// while the whole disk is away stays due. s.mu is not held.
func (s *Store) checkDamagedSegments() error {
	var due []uint32
	err := s.index.each(unchecked.start(), unchecked.end(), func(key, _ []byte) bool {
		due = append(due, uint32(numberIn(key[1:])))
		return true
	})
	done, again := make(map[uint32]bool), make(map[uint32]bool)
	for i := 0; err == nil && i < len(due); i++ {
		n := due[i]
		if done[n] || n < s.firstSegment.Load() || n > s.log.Last() {
			continue
		}
		done[n] = true
		var firstSound, lastSound, refused bool
		firstSound, lastSound, refused, err = s.checkSegment(n)
		if err == nil && refused && s.diskIsAway() {
			again[n], err = true, s.index.set(unchecked.at(uint64(n)), nil)
			continue
		}
		if !firstSound {
			due = append(due, n-1)
		}
		if !lastSound {
			due = append(due, n+1)
		}
	}
	// These go last, so that a crash forgets none of the work.
	for _, n := range due {
		if err == nil && !again[n] {
			err = s.index.delete(unchecked.at(uint64(n)))
		}
	}
	return err
}

// checkSegment reads a segment's records, and reports whether the first and the last were free of damage.
// For a segment that has none it says no, since damage may reach across it. It also reports whether the disk refused every read.
func (s *Store) checkSegment(n uint32) (firstSound, lastSound, refused bool, err error) {
	var first, last error
	seen, answered := false, false
	err = s.eachPlaced(startOf(n), startOf(n+1), func(place segment.Place, key, _ []byte) error {
		if !s.isAt(key, place) {
			return nil
		}
		_, last = s.readDisk(key, place, nil)
		if !seen {
			seen, first = true, last
		}
		answered = answered || !errors.Is(last, ErrUnreadable)
		if failedRead(last) {
			return nil
		}
		return last
	})
	return seen && first == nil, seen && last == nil, seen && !answered, err
}
