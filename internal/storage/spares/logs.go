package spares

// This file begins and finishes the gateways' current logs.

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// prepare leaves a gateway a current log of a round, with room for so many bytes. s.mu is held, but not throughout.
func (s *Store) prepare(round uint64, gateway sign.PublicKey, size int64) error {
	if l := s.current[gateway]; l != nil && (l.round < round || l.bytes >= min(s.room/logsInCap, maxSpareLog)) {
		var err error // it is reported to those who wait for the log's sync
		delete(s.current, gateway)
		s.unlocked(func() { err = l.log.Close() })
		_ = s.finished(l, err)
	}
	if s.current[gateway] == nil {
		s.lookAtDisk()
	}
	if size > s.room {
		s.dropped.Add(size)
		return fmt.Errorf("%d bytes of spare columns are over the cap of %d", size, s.room)
	}
	if err := s.makeRoom(gateway, size); err != nil {
		s.dropped.Add(size)
		return err
	}
	if s.current[gateway] != nil {
		return nil
	}
	s.bytes.Add(size) // others must not take the room meanwhile
	defer s.bytes.Add(-size)
	return s.begin(round, gateway)
}

// begin makes a gateway's current log. s.mu is held, but not throughout.
func (s *Store) begin(round uint64, gateway sign.PublicKey) (err error) {
	if !s.made {
		if err := disk.MakeDir(s.fs, s.dir); err != nil {
			return err
		}
		s.made = true
	}
	l := &spareLog{number: s.next, round: round, gateway: gateway, records: make(map[batch.ID][]spareRecord)}
	s.next++
	var marker segment.Marker
	rand.Read(marker[:])
	s.unlocked(func() {
		l.log, err = segment.Open(s.fs, s.path(l), marker, math.MaxUint32)
		if err == nil {
			l.log.Begin()
		}
	})
	if err != nil {
		s.made = false
		_ = s.fs.RemoveAll(s.path(l)) // or a disk that keeps failing would gather empty folders
		return err
	}
	s.logs, s.current[gateway] = append(s.logs, l), l
	return nil
}

func (s *Store) unlocked(work func()) {
	s.mu.Unlock()
	defer s.mu.Lock()
	work()
}

// finish closes a log, if it is current. s.mu is held.
func (s *Store) finish(l *spareLog) error {
	if s.current[l.gateway] != l {
		return nil
	}
	delete(s.current, l.gateway)
	return s.finished(l, l.log.Close())
}

// finished takes the outcome of closing a log, which may have been dropped meanwhile. One that failed before
// it held anything is removed, so that a disk which fails every write gathers no logs. s.mu is held.
func (s *Store) finished(l *spareLog, err error) error {
	l.log.Evict(0)
	l.failed = err != nil
	if l.failed && len(l.records) == 0 && slices.Contains(s.logs, l) {
		return errors.Join(err, s.remove(l))
	}
	return err
}
