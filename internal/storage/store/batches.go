package store

import (
	"errors"
	"math"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/batch"
)

// PutManifest keeps an ordered batch's manifest, unless it is there already.
func (s *Store) PutManifest(id batch.ID, m *batch.Manifest) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	return s.writeIfAbsent(manifests.of(id), encodeManifest(id, m))
}

func encodeManifest(id batch.ID, m *batch.Manifest) []byte {
	return encode(manifests.of(id), m, 3<<10+len(m.Commitments))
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
	return readPart[batch.Manifest](s, pendingKey{manifests, id}, nil)
}

// A columnList is the body of a record of columns.
type columnList []batch.Column

func (l *columnList) Code(c *wire.Codec) { wire.List(c, (*[]batch.Column)(l), quorum.MaxSeats) }

// PutColumns keeps the columns of an ordered batch, unless it has some already. They are
// the node's own column, or enough others to rebuild it.
func (s *Store) PutColumns(id batch.ID, cols []batch.Column) error {
	if len(cols) == 0 {
		return errors.New("no columns to store")
	}
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	return s.writeIfAbsent(columns.of(id), encodeColumns(id, cols))
}

func encodeColumns(id batch.ID, cols columnList) []byte {
	return encode(columns.of(id), &cols, cols.size())
}

// size is at least that of the list's encoding.
func (l *columnList) size() int {
	size := 4
	for _, col := range *l {
		size += 12 + len(col.Pieces)
	}
	return size
}

// Columns returns the columns kept for a batch.
func (s *Store) Columns(id batch.ID) ([]batch.Column, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	list, err := readPart[columnList](s, pendingKey{columns, id}, nil)
	if err != nil {
		return nil, err
	}
	return *list, nil
}

// Has reports which parts of a batch are kept, without reading them. A suspect
// is not counted, and a store that has stopped has neither.
func (s *Store) Has(id batch.ID) (manifest, cols bool) {
	if s.enter() != nil {
		return false, false
	}
	defer s.leave()
	return s.keeps(pendingKey{manifests, id}), s.keeps(pendingKey{columns, id})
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
	err = s.index.each(gaps.at(max(s.gapFloor, s.Base().Height()+1)), gaps.at(height+1), func(key, _ []byte) bool {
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
	changes, err := s.gapChanges(id, s.holds)
	if err != nil {
		return err
	}
	return s.index.apply(changes)
}

// gapChanges returns what reviewGap would do if holds said which records are kept. s.mu is held.
func (s *Store) gapChanges(id batch.ID, holds func(key []byte) bool) ([]change, error) {
	value, err := s.index.get(ordered.of(id))
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	height := numberIn(value)
	if s.Base().Archived(height) {
		return nil, nil
	}
	key := gapKey(height, id)
	if !holds(columns.of(id)) || !holds(manifests.of(id)) {
		s.gapFloor = min(s.gapFloor, height)
		return []change{{key, true}}, nil
	}
	if s.index.has(key) {
		return []change{{key, false}}, nil
	}
	return nil, nil
}
