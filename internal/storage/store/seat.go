package store

import (
	"errors"
	"fmt"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// seatSamples is how many columns ClaimSeat reads.
const seatSamples = 16

// ErrOtherSeat means that a history was kept by a node of another seat.
var ErrOtherSeat = errors.New("it is another seat's history")

// ClaimSeat says which seat's columns the store is to hold. It fails with ErrOtherSeat, and changes nothing,
// if a sample of them is mostly of other seats. Otherwise, from now on, such a column counts as damaged when it
// is read from the disk, so that the node fetches its own.
func (s *Store) ClaimSeat(seat int) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	if claimed := s.seat.Load(); claimed != nil && *claimed == seat {
		return nil
	}
	places, err := s.sampleColumns()
	if err != nil {
		return err
	}
	own, foreign, other := 0, 0, 0
	for _, place := range places {
		kind, payload, err := s.log.Read(place)
		if err != nil { // damage is left to the scrub
			continue
		}
		switch found, single := seatIn(table(kind), payload); {
		case single && found == seat:
			own++
		case single:
			foreign, other = foreign+1, found
		}
	}
	if foreign > own {
		return fmt.Errorf("%w: it has columns of seat %d, and this node is of seat %d", ErrOtherSeat, other, seat)
	}
	s.seat.Store(&seat)
	return nil
}

// sampleColumns returns the places of a few records of columns. It begins at the tip's hash and wraps
// around, because a forger could fill any fixed stretch of IDs with batches that show no seat.
func (s *Store) sampleColumns() (places []segment.Place, err error) {
	from := columns.start()
	if tip := s.tip.Load(); tip != nil {
		from = columns.of(batch.ID(tip.Header.Hash()))
	}
	take := func(_, value []byte) bool {
		places = append(places, placeIn(value))
		return len(places) < seatSamples
	}
	err = s.index.each(from, columns.end(), take)
	if err == nil && len(places) < seatSamples {
		err = s.index.each(columns.start(), from, take)
	}
	return places, err
}

// seatIn returns the seat of a record that holds a single column. Several columns
// are what a node keeps of a forged batch, and are never of its own seat.
func seatIn(t table, payload []byte) (seat int, single bool) {
	const idSize = len(batch.ID{})
	if t != columns || len(payload) < idSize {
		return 0, false
	}
	var list columnList
	if err := wire.Unmarshal(payload[idSize:], &list); err != nil || len(list) != 1 {
		return 0, false
	}
	return list[0].Seat, true
}

// vet fails with ErrCorrupt unless an intact record is the one that a key names, and is for this store's seat.
func (s *Store) vet(key []byte, place segment.Place, t table, payload []byte) error {
	if !isRecordOf(key, t, payload) {
		return fmt.Errorf("%v holds another record: %w", place, ErrCorrupt)
	}
	if claimed := s.seat.Load(); claimed != nil {
		if seat, single := seatIn(t, payload); single && seat != *claimed {
			return fmt.Errorf("%v holds a column of seat %d, and this node is of seat %d: %w", place, seat, *claimed, ErrCorrupt)
		}
	}
	return nil
}
