package store

import (
	"errors"
	"math"
	"math/bits"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/quorum"
	"tidewater.example/sealed/internal/wire"
)

// PutManifest keeps a batch's manifest, unless it is there already.
func (s *Store) PutManifest(id batch.ID, m *batch.Manifest) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	key := manifests.of(id)
	record := encode(key, m, 3<<10+len(m.Commitments))

	s.mu.Lock()
	defer s.mu.Unlock()
	if _, err := s.entry(key); !errors.Is(err, ErrNotFound) {
		return err
	}
	return s.write(manifests, record)
}

// Manifest returns a batch's manifest.
func (s *Store) Manifest(id batch.ID) (*batch.Manifest, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	return s.manifest(id)
}

func (s *Store) manifest(id batch.ID) (*batch.Manifest, error) {
	return read[batch.Manifest](s, manifests.of(id))
}

// A columnSet is the body of a record of columns. The index copies its seats.
type columnSet struct {
	seats   uint64
	columns []batch.Column
}

func (set *columnSet) Code(c *wire.Codec) {
	c.U64(&set.seats)
	wire.List(c, &set.columns, quorum.MaxSeats)
}

// PutColumns keeps the columns of a batch in place of any earlier ones, unless
// those already include all of these seats.
func (s *Store) PutColumns(id batch.ID, cols []batch.Column) error {
	if len(cols) == 0 {
		return errors.New("no columns to store")
	}
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	set, size := columnSet{columns: cols}, 12
	for _, col := range cols {
		set.seats |= 1 << col.Seat
		size += 12 + len(col.Pieces)
	}
	key := columns.of(id)
	record := encode(key, &set, size)

	s.mu.Lock()
	defer s.mu.Unlock()
	held, err := s.entry(key)
	if errors.Is(err, ErrNotFound) || err == nil && set.seats&^numberIn(held[8:]) != 0 {
		return s.write(columns, record)
	}
	return err
}

// Columns returns the columns kept for a batch.
func (s *Store) Columns(id batch.ID) ([]batch.Column, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	set, err := read[columnSet](s, columns.of(id))
	if err != nil {
		return nil, err
	}
	return set.columns, nil
}

// Reseat says whose columns the store is for. Another seat's can still be read,
// but leave a gap. Only a change of seat takes time.
func (s *Store) Reseat(seat int) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	s.mu.Lock()
	defer s.mu.Unlock()
	now := uint64(1) << seat
	before := s.seat.Swap(now)
	if before == now {
		return nil
	}
	var failed error
	err := s.index.each(columns.start(), columns.end(), func(key, value []byte) bool {
		if serves(value, before) != serves(value, now) {
			failed = s.reviewGap(batch.ID(key[1:]))
		}
		return failed == nil
	})
	return errors.Join(err, failed, s.index.set(seated.start(), number(now)))
}

// serves reports whether the columns with this entry in the index do for a seat.
// Several are a threshold, which does for any.
func serves(entry []byte, seat uint64) bool {
	seats := numberIn(entry[8:])
	return seat == 0 || seats == seat || bits.OnesCount64(seats) > 1
}

func (s *Store) hasColumns(id batch.ID) bool {
	entry, err := s.entry(columns.of(id))
	return err == nil && serves(entry, s.seat.Load())
}

// Has reports which parts of a batch are kept, without reading them. A suspect
// is not counted, and a store that has stopped has neither.
func (s *Store) Has(id batch.ID) (manifest, cols bool) {
	if s.enter() != nil {
		return false, false
	}
	defer s.leave()
	return s.holds(manifests.of(id)), s.hasColumns(id)
}

// A Gap is an ordered batch that lacks its columns or, after damage, its
// manifest. Height is that of the first block that lists it.
type Gap struct {
	Height uint64
	Batch  batch.ID
}

// Missing returns the oldest gaps, at most limit of them. A store that has
// stopped returns none.
func (s *Store) Missing(limit int) []Gap {
	found, _ := s.gaps(limit, math.MaxUint64)
	return found
}

// MissingUpTo reports whether there is a gap at or below a height. A store that
// has stopped says that there is.
func (s *Store) MissingUpTo(height uint64) bool {
	found, err := s.gaps(1, height)
	return err != nil || len(found) > 0
}

func (s *Store) gaps(limit int, upTo uint64) (found []Gap, err error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	s.mu.Lock()
	defer s.mu.Unlock()

	// A standby opens and fills a gap for nearly every batch. Starting at the
	// floor spares us a walk over all their tombstones.
	height := s.height()
	floor := height + 1
	err = s.index.each(gaps.at(s.gapFloor), gaps.at(height+1), func(key, _ []byte) bool {
		gap := Gap{numberIn(key[1:]), batch.ID(key[9:])}
		floor = min(floor, gap.Height)
		if gap.Height > upTo || len(found) >= limit {
			return false
		}
		found = append(found, gap)
		return true
	})
	if err != nil {
		return nil, err
	}
	s.gapFloor = floor
	return found, nil
}

// reviewGap brings the table of gaps in line with what is kept of a batch. s.mu is held.
func (s *Store) reviewGap(id batch.ID) error {
	value, err := s.index.get(ordered.of(id))
	if errors.Is(err, ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	height := numberIn(value)
	key := gapKey(height, id)
	if !s.hasColumns(id) || !s.holds(manifests.of(id)) {
		s.gapFloor = min(s.gapFloor, height)
		return s.index.set(key, nil)
	}
	if s.index.has(key) {
		return s.index.delete(key)
	}
	return s.fault.Err()
}
