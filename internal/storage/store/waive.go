package store

import (
	"bytes"
	"errors"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// MissingAfter is Missing for the gaps that sort after a given one.
func (s *Store) MissingAfter(after Gap, limit int) (found []Gap) {
	if after == (Gap{}) {
		return s.Missing(limit)
	}
	if s.enter() != nil {
		return nil
	}
	defer s.leave()
	// An error stops the store.
	s.index.each(append(gapKey(after.Height, after.Batch), 0), gaps.at(s.height()+1), func(key, _ []byte) bool {
		found = append(found, Gap{numberIn(key[1:]), batch.ID(key[9:])})
		return len(found) < limit
	})
	return found
}

// Positions returns those that the ledger has given to the trades of a gap's batch.
// It reads only the index, so it works while the blocks themselves are damaged.
func (s *Store) Positions(gap Gap) (ledger.Spans, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	return s.positionsOf(gap)
}

func (s *Store) positionsOf(gap Gap) (spans ledger.Spans, err error) {
	heights, prefix := []uint64{gap.Height}, repeated.of(gap.Batch)
	err = s.index.each(prefix, append(bytes.Clone(prefix), 0xff), func(key, _ []byte) bool {
		heights = append(heights, numberIn(key[len(prefix):]))
		return true
	})
	if err != nil {
		return nil, err
	}
	for _, height := range heights {
		allotments, err := s.allotmentsAt(height)
		if err != nil {
			return nil, err
		}
		for _, a := range allotments {
			if count := uint64(a.Counted.Len()); a.Batch == gap.Batch && count > 0 {
				spans = spans.With(ledger.Span{First: a.First, Last: a.First + count - 1})
			}
		}
	}
	return spans, nil
}

func (s *Store) allotmentsAt(height uint64) (allotments []ledger.Allotment, err error) {
	var undecoded error
	err = s.index.each(allotted.at(height), allotted.at(height+1), func(_, value []byte) bool {
		var a ledger.Allotment
		undecoded = wire.Unmarshal(bytes.Clone(value), &a)
		allotments = append(allotments, a)
		return undecoded == nil
	})
	return allotments, errors.Join(err, undecoded)
}

// Waive takes a gap off the list if every position of its batch is written off, and
// reports whether it did. It deletes no record. The gap returns when a block gives the
// batch more positions, and in each pass of a [Checker], so the search never ends for good.
// While its manifest is a suspect, it returns at each [Store.Retry].
func (s *Store) Waive(gap Gap, writtenOff ledger.Spans) (bool, error) {
	if err := s.enter(); err != nil {
		return false, err
	}
	defer s.leave()
	s.mu.Lock()
	defer s.mu.Unlock()
	positions, err := s.positionsOf(gap)
	if err != nil || !writtenOff.Covers(positions...) {
		return false, err
	}
	return true, s.index.delete(gapKey(gap.Height, gap.Batch))
}

// isWaived reports whether an ordered batch, of which a part is lacking, has no gap. An error stops the store.
func (s *Store) isWaived(id batch.ID) bool {
	value, err := s.index.get(ordered.of(id))
	return err == nil && !s.index.has(gapKey(numberIn(value), id))
}

// Waived reports whether a batch after the base lacks its columns, and is not searched for.
func (s *Store) Waived(id batch.ID) bool {
	if s.enter() != nil {
		return false
	}
	defer s.leave()
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.holds(columns.of(id)) && s.isWaived(id) && !s.isDropped(columns.of(id)) && s.fault.Err() == nil
}

// Damaged reports whether a batch's manifest or columns are suspect, as opposed to
// not having arrived.
func (s *Store) Damaged(id batch.ID) bool {
	if s.enter() != nil {
		return false
	}
	defer s.leave()
	return s.isSuspect(manifests.of(id)) || s.isSuspect(columns.of(id))
}
