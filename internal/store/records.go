package store

import (
	"bytes"
	"errors"
	"fmt"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/store/segment"
	"tidewater.example/sealed/internal/wire"
)

// encode lays out the record for a key, with room for the log's header. A
// generous guess at the size of v saves growing the buffer.
func encode(key []byte, v wire.Value, sizeHint int) []byte {
	record := make([]byte, segment.HeaderSize, segment.HeaderSize+len(key)+sizeHint)
	return wire.Append(append(record, key[1:]...), v)
}

// write appends an encoded record to the log and the index. s.mu is held.
func (s *Store) write(t table, record []byte) error {
	if len(record) > segment.MaxPayload {
		return fmt.Errorf("a record of %d bytes is too large to store", len(record))
	}
	place, err := s.log.Append(segment.Kind(t), record)
	if err != nil {
		return s.fault.set(err)
	}
	payload := record[segment.HeaderSize:]
	s.cache.add(place, &cached{table: t, payload: payload})
	if err := s.locate(place, segment.Kind(t), payload); err != nil {
		return err
	}
	s.checkpointIfDue()
	return nil
}

// locate enters a record in the index, as it is written or replayed.
func (s *Store) locate(place segment.Place, kind segment.Kind, payload []byte) error {
	const idSize = len(batch.ID{})
	s.checkpoints.bytes += len(payload)
	value := number(uint64(place))
	switch t := table(kind); {
	case (t == blocks || t == snapshots) && len(payload) >= 8:
		return s.index.set(t.at(numberIn(payload)), value)
	case t == columns && len(payload) >= idSize+8:
		value = append(value, payload[idSize:idSize+8]...)
		fallthrough
	case t == manifests && len(payload) >= idSize:
		id := batch.ID(payload)
		if err := s.index.set(t.of(id), value); err != nil {
			return err
		}
		return s.reviewGap(id)
	}
	return fmt.Errorf("%v: this build cannot read a record of kind %d and %d bytes", place, kind, len(payload))
}

// read returns the decoded record that the index has under key. s.mu is not held.
func read[T any, P wire.Pointer[T]](s *Store, key []byte) (P, error) {
	value, err := s.index.get(key)
	if err != nil {
		return nil, err
	}
	place := placeIn(value)
	record := s.cache.get(place)
	if record == nil {
		kind, payload, err := s.log.Read(place)
		if errors.Is(err, ErrCorrupt) {
			return nil, s.forget(key, place, err)
		} else if err != nil {
			return nil, err
		}
		record = &cached{table: table(kind), payload: payload}
		s.cache.add(place, record)
	}
	body, ok := bytes.CutPrefix(record.payload, key[1:])
	if !ok || record.table != table(key[0]) {
		return nil, s.forget(key, place, fmt.Errorf("%v holds another record: %w", place, ErrCorrupt))
	}
	record.decode.Do(func() {
		v := P(new(T))
		record.value, record.err = v, wire.Unmarshal(body, v)
	})
	if record.err != nil {
		return nil, fmt.Errorf("%v: %w", place, record.err)
	}
	return record.value.(P), nil
}

// forget drops a damaged record from the index, unless it has been put again
// meanwhile, and returns the error for the reader who found it.
func (s *Store) forget(key []byte, place segment.Place, damage error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if value, err := s.index.get(key); err != nil || placeIn(value) != place {
		return damage
	}
	s.damaged.Add(1)
	err := s.index.delete(key)
	if t := table(key[0]); err == nil && (t == manifests || t == columns) {
		err = s.reviewGap(batch.ID(key[1:]))
	}
	if err != nil {
		return err
	}
	return damage
}

// absent reports whether err means only that a record cannot be had.
func absent(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupt) }
