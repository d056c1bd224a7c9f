package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// encode lays out the record for a key, with room for the log's header. A
// generous guess at the size of v saves growing the buffer.
func encode(key []byte, v wire.Value, sizeHint int) []byte {
	return appendRecord(make([]byte, 0, segment.HeaderSize+len(key)+sizeHint), key, v)
}

func appendRecord(buf, key []byte, v wire.Value) []byte {
	buf = append(buf, make([]byte, segment.HeaderSize)...)
	return wire.Append(append(buf, key[1:]...), v)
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
	if err := s.appended(place, &cached{table: t, payload: record[segment.HeaderSize:]}); err != nil {
		return err
	}
	s.checkpointIfDue()
	return nil
}

// appended enters a new record of the log in the cache and the index. s.mu is held.
func (s *Store) appended(place segment.Place, r *cached) error {
	s.traffic.written += r.cost()
	s.cache.add(place, r)
	return s.locate(place, segment.Kind(r.table), r.payload)
}

// writeIfAbsent writes a record, unless the store has one under its key that is no suspect.
func (s *Store) writeIfAbsent(key, record []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, err := s.entry(key); !errors.Is(err, ErrNotFound) {
		return err
	}
	return s.write(table(key[0]), record)
}

// keyOf returns the key of a record in the index.
func keyOf(place segment.Place, kind segment.Kind, payload []byte) ([]byte, error) {
	switch t := table(kind); {
	case (t == blocks || t == snapshots) && len(payload) >= 8:
		return t.at(numberIn(payload)), nil
	case (t == manifests || t == columns) && len(payload) >= len(batch.ID{}):
		return t.of(batch.ID(payload)), nil
	}
	return nil, fmt.Errorf("%v: this build cannot read a record of kind %d and %d bytes", place, kind, len(payload))
}

// locate enters a record in the index, as it is written or replayed. s.mu is held.
func (s *Store) locate(place segment.Place, kind segment.Kind, payload []byte) error {
	key, err := keyOf(place, kind, payload)
	if err != nil {
		return err
	}
	s.checkpoints.bytes += len(payload)
	// This comes first, since a crash can take the index back to any moment.
	if err := s.index.set(placedKey(place, key), s.run[:]); err != nil {
		return err
	}
	if err := s.index.set(key, number(uint64(place))); err != nil {
		return err
	}
	if table(kind) == blocks {
		s.log.Reach(numberIn(key[1:]))
	}
	return s.setSuspect(key, false)
}

// entry returns what the index has for a record that can be relied on. The error
// is ErrNotFound for a suspect too.
func (s *Store) entry(key []byte) ([]byte, error) {
	if s.isSuspect(key) {
		return nil, ErrNotFound
	}
	return s.index.get(key)
}

// holds reports whether the store has a record, and no reason to doubt it.
func (s *Store) holds(key []byte) bool {
	_, err := s.entry(key)
	return err == nil
}

// read returns the decoded record that the index has under key. s.mu is not held.
func read[T any, P wire.Pointer[T]](s *Store, key []byte) (P, error) {
	return readInto[T, P](s, key, nil)
}

// readInto is read. But with a buffer, a record that the cache lacks is read into that, and stays out of the cache.
func readInto[T any, P wire.Pointer[T]](s *Store, key []byte, buffer *[]byte) (P, error) {
	value, err := s.index.get(key)
	if err != nil {
		return nil, err
	}
	place := placeIn(value)
	record := s.cache.get(place)
	if record == nil || !isRecordOf(key, record.table, record.payload) {
		payload, err := s.readDisk(key, place, buffer)
		if failedRead(err) {
			return nil, cmp.Or(s.noteDamage(place.Segment()), err)
		} else if err != nil {
			return nil, err
		}
		record = &cached{table: table(key[0]), payload: payload}
		if buffer == nil {
			s.cache.add(place, record)
		}
	}
	return decoded[T, P](record, key, place)
}

func decoded[T any, P wire.Pointer[T]](record *cached, key []byte, place segment.Place) (P, error) {
	record.decode.Do(func() {
		v := P(new(T))
		record.value, record.err = v, wire.Unmarshal(record.payload[len(key)-1:], v)
	})
	if record.err != nil {
		return nil, fmt.Errorf("%v: %w", place, record.err)
	}
	return record.value.(P), nil
}

// readDisk returns the payload of the record with this key at this place. A
// failure makes the record a suspect, and a success clears it. s.mu is not held.
func (s *Store) readDisk(key []byte, place segment.Place, buffer *[]byte) ([]byte, error) {
	kind, payload, err := s.log.ReadInto(place, buffer)
	if err == nil {
		err = s.vet(key, place, table(kind), payload)
	}
	if failedRead(err) {
		return nil, s.suspect(key, place, err)
	} else if err != nil {
		return nil, err
	}
	return payload, s.clearSuspicion(key, place)
}

func isRecordOf(key []byte, t table, payload []byte) bool {
	return t == table(key[0]) && bytes.HasPrefix(payload, key[1:])
}

// failedRead reports whether err means that a record is, or may be, damaged.
func failedRead(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnreadable) }

// Absent reports whether an error means only that a record cannot be had just now:
// the store lacks it, or could not read it. The caller may put it again.
func Absent(err error) bool { return errors.Is(err, ErrNotFound) || failedRead(err) }
