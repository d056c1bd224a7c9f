package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// The history's log is never rewritten, and a gateway need not have its batches ordered. So a
// batch waits in a second log, and is copied to the history by the block that orders it. A batch
// can be ordered only in its own epoch, and one that is left at the end of that is dropped.
// A gateway that has credit (credit.go) skips the second log.

// ErrTooMuchPending means that a gateway's batches that no block has ordered take all the room that they may.
var ErrTooMuchPending = errors.New("too many of this gateway's batches were never ordered")

const (
	// pendingPrefix is the size of the epoch and the gateway, which come before the payload that the history would have.
	pendingPrefix = 8 + len(sign.PublicKey{})
	// leastCharge is what a small record counts for, so that a gateway's room bounds memory too.
	leastCharge = 8 << 10
	// pendingBit keeps the places of the two logs apart in the cache.
	pendingBit segment.Place = 1 << 63
)

// pending knows the records of the second log that are still needed.
type pending struct {
	log     *segment.Log
	tidying sync.Mutex // taken before Store.mu

	mu      sync.RWMutex // is taken after Store.mu, and only lets readers see records without that
	records map[pendingKey]pendingRecord

	// Store.mu guards the rest.
	charged    map[sign.PublicKey]int
	segments   map[uint32]*pendingSegment
	unreadable []segment.Stretch
	credit     credit
	settled    uint64 // no record is of an earlier epoch, unless it could not be read
}

type pendingKey struct {
	table table
	batch batch.ID
}

func (k pendingKey) key() []byte { return k.table.of(k.batch) }

type pendingRecord struct {
	place   segment.Place
	size    int
	epoch   uint64
	gateway sign.PublicKey
	suspect bool // the disk failed its last read
}

// A pendingSegment counts the bytes of the records in one file.
type pendingSegment struct {
	all, needed int
	oldest      uint64 // the first epoch among them
}

// openPending reads the whole of the second log, which Tidy keeps short.
func (s *Store) openPending(fsys disk.FS, dir string, marker segment.Marker) error {
	log, err := segment.Open(fsys, dir, marker, s.limits.segmentBytes/4)
	if err != nil {
		return err
	}
	s.pending = &pending{
		log: log, records: make(map[pendingKey]pendingRecord),
		charged: make(map[sign.PublicKey]int), segments: make(map[uint32]*pendingSegment),
	}
	numbers, err := log.Segments()
	if err != nil {
		return err
	}
	for _, number := range numbers {
		s.pending.segment(number)
		s.pending.unreadable = append(s.pending.unreadable, segment.Whole(number))
	}
	return s.scanPending()
}

// scanPending enters the records of the stretches that have not been read yet. s.mu is held.
func (s *Store) scanPending() error {
	p := s.pending
	var left []segment.Stretch
	for _, stretch := range p.unreadable {
		found, err := p.log.ScanStretch(stretch, p.enter)
		if err != nil {
			return err
		}
		s.damaged.Add(int64(found.Damaged))
		s.torn.Add(int64(found.Torn))
		left = append(left, found.Unreadable...)
	}
	p.unreadable = left
	return nil
}

func (p *pending) segment(number uint32) *pendingSegment {
	if p.segments[number] == nil {
		p.segments[number] = new(pendingSegment)
	}
	return p.segments[number]
}

// enter notes a record as it is written or scanned, in place of any other copy.
func (p *pending) enter(place segment.Place, kind segment.Kind, payload []byte) error {
	if t := table(kind); t != manifests && t != columns || len(payload) < pendingPrefix+len(batch.ID{}) {
		return fmt.Errorf("%v: this build cannot read a pending record of kind %d and %d bytes", place, kind, len(payload))
	}
	k := pendingKey{table(kind), batch.ID(payload[pendingPrefix:])}
	r := pendingRecord{place: place, size: len(payload), epoch: numberIn(payload), gateway: sign.PublicKey(payload[8:])}
	in := p.segment(place.Segment())
	if in.all == 0 || r.epoch < in.oldest {
		in.oldest = r.epoch
	}
	in.all += r.size
	p.settled = min(p.settled, r.epoch)
	p.set(k, &r)
	return nil
}

func (p *pending) get(k pendingKey) (pendingRecord, bool) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	r, ok := p.records[k]
	return r, ok
}

// set replaces what is known of a record, or forgets it if r is nil. Store.mu is held.
func (p *pending) set(k pendingKey, r *pendingRecord) {
	count := func(r *pendingRecord, times int) {
		p.segments[r.place.Segment()].needed += times * r.size
		p.charged[r.gateway] += times * max(r.size, leastCharge)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if old, ok := p.records[k]; ok {
		count(&old, -1)
		delete(p.records, k)
	}
	if r != nil {
		count(r, 1)
		p.records[k] = *r
	}
}

// PutPending keeps those parts of a batch that the store lacks, for a caller that has seen no block order it.
// There may be no columns. The parts are like any others until their epoch ends, and then stay only if
// a block has ordered them. After ErrTooMuchPending nothing has changed.
func (s *Store) PutPending(id batch.ID, m *batch.Manifest, cols []batch.Column) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	parts := map[table][]byte{manifests: encodeManifest(id, m)}
	if len(cols) > 0 {
		parts[columns] = encodeColumns(id, cols)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	crammed := func() bool { return s.pending.charged[m.Gateway] >= s.limits.pendingBytes }
	if crammed() { // perhaps only with batches of an epoch that has just ended
		if err := s.settleIfDue(); err != nil {
			return err
		}
	}
	maps.DeleteFunc(parts, func(t table, _ []byte) bool { return s.keeps(pendingKey{t, id}) })
	isOrdered := s.index.has(ordered.of(id))
	// A manifest that comes alone has a certificate, and a vote may wait for it.
	if parts[columns] != nil && !isOrdered && crammed() {
		return ErrTooMuchPending
	}
	direct := isOrdered || s.pending.credit.lend(m.Gateway, id, len(parts[manifests])+len(parts[columns]))
	for _, t := range []table{manifests, columns} {
		var err error
		switch record := parts[t]; {
		case record == nil:
		case direct:
			err = s.write(t, record)
		default:
			err = s.writePending(t, m.Epoch, m.Gateway, record[segment.HeaderSize:])
		}
		if err != nil {
			return err
		}
	}
	return s.fault.Err()
}

// writePending appends a payload of the history to the second log. s.mu is held.
func (s *Store) writePending(t table, epoch uint64, gateway sign.PublicKey, payload []byte) error {
	record := make([]byte, segment.HeaderSize, segment.HeaderSize+pendingPrefix+len(payload))
	record = binary.BigEndian.AppendUint64(record, epoch)
	record = append(append(record, gateway[:]...), payload...)
	place, err := s.pending.log.Append(segment.Kind(t), record)
	if err != nil {
		return s.fault.set(err)
	}
	s.cache.add(place|pendingBit, &cached{table: t, payload: record[segment.HeaderSize+pendingPrefix:]})
	return s.pending.enter(place, segment.Kind(t), record[segment.HeaderSize:])
}

// keeps is holds for either log. A record leaves the second only once the history has it, so that is asked last.
func (s *Store) keeps(k pendingKey) bool {
	r, ok := s.pending.get(k)
	return ok && !r.suspect || s.holds(k.key())
}

// loadPending returns a record of the second log as the history would have it.
func (s *Store) loadPending(k pendingKey, place segment.Place) (*cached, error) {
	if record := s.cache.get(place | pendingBit); record != nil {
		return record, nil
	}
	kind, payload, err := s.pending.log.Read(place)
	if err != nil {
		return nil, err
	}
	record := &cached{table: table(kind), payload: payload[min(len(payload), pendingPrefix):]}
	if err := s.vet(k.key(), place, record.table, record.payload); err != nil {
		return nil, err
	}
	s.cache.add(place|pendingBit, record)
	return record, nil
}

// notePendingRead forgets a record that is damaged. One that the disk failed to read counts as absent
// until a read succeeds, like a suspect of the history, and is then promoted if its block has come. s.mu is held.
func (s *Store) notePendingRead(k pendingKey, place segment.Place, result error) {
	r, ok := s.pending.get(k)
	switch {
	case !ok || r.place != place:
	case errors.Is(result, ErrCorrupt):
		s.damaged.Add(1)
		s.pending.set(k, nil)
	default:
		r.suspect = result != nil
		s.pending.set(k, &r)
		if !r.suspect && s.index.has(ordered.of(k.batch)) {
			_ = s.promote(k) // an error stops the store
		}
	}
}

// readPart is readInto for a manifest or columns, which may be in either log. s.mu is not held.
func readPart[T any, P wire.Pointer[T]](s *Store, k pendingKey, buffer *[]byte) (P, error) {
	var failure error
	// Tidy may move the record meanwhile, so each new place is tried.
	for r, ok := s.pending.get(k); ok; {
		record, err := s.loadPending(k, r.place)
		if failedRead(err) || err == nil && r.suspect {
			s.mu.Lock()
			s.notePendingRead(k, r.place, err)
			s.mu.Unlock()
		}
		if err == nil {
			return decoded[T, P](record, k.key(), r.place)
		}
		tried := r.place
		r, ok = s.pending.get(k)
		failure, ok = err, ok && r.place != tried
	}
	v, err := readInto[T, P](s, k.key(), buffer)
	if errors.Is(err, ErrNotFound) {
		return nil, cmp.Or(failure, err)
	}
	return v, err
}

// promote copies a record of an ordered batch to the history, if it is pending and can be read. s.mu is held.
func (s *Store) promote(k pendingKey) error {
	r, ok := s.pending.get(k)
	if !ok {
		return nil
	}
	if !s.holds(k.key()) {
		record, err := s.loadPending(k, r.place)
		if err != nil { // the batch is then a gap, until Retry or another node fills it
			s.notePendingRead(k, r.place, err)
			return nil
		}
		if err := s.write(k.table, slices.Concat(make([]byte, segment.HeaderSize), record.payload)); err != nil {
			return err
		}
		s.pending.credit.earn(r.gateway, r.size)
	}
	s.cache.Remove(r.place | pendingBit)
	s.pending.set(k, nil)
	return nil
}

// sitting returns the epoch of the block after the tip.
func (s *Store) sitting() uint64 {
	switch tip := s.tip.Load(); {
	case tip == nil:
		return 0
	case tip.Header.Closes():
		return tip.Header.Epoch + 1
	default:
		return tip.Header.Epoch
	}
}

// settleIfDue settles the records if any may be of an epoch that has ended. s.mu is held.
func (s *Store) settleIfDue() error {
	if s.pending.settled >= s.sitting() {
		return nil
	}
	return s.settle()
}

// settle promotes the records that blocks have ordered, and forgets those that none can. s.mu is held.
func (s *Store) settle() error {
	p, sitting := s.pending, s.sitting()
	for k, r := range p.records {
		_, err := s.index.get(ordered.of(k.batch))
		switch {
		case err == nil:
			err = s.promote(k)
		case errors.Is(err, ErrNotFound):
			err = nil
			if r.epoch < sitting {
				p.set(k, nil)
			}
		}
		if err != nil {
			return err
		}
	}
	p.settled = sitting
	return nil
}

// retryPending is Retry for the second log.
func (s *Store) retryPending() (failing int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.pending
	for _, r := range p.records {
		if r.suspect {
			failing++
		}
	}
	if failing+len(p.unreadable) == 0 {
		return 0, nil
	}
	if err := errors.Join(s.scanPending(), s.settle()); err != nil {
		return 0, err
	}
	failing = len(p.unreadable)
	for k, r := range p.records {
		if !r.suspect {
			continue
		}
		_, err := s.loadPending(k, r.place)
		s.notePendingRead(k, r.place, err)
		if err != nil {
			failing++
		}
	}
	return failing, nil
}

// Tidy frees the room of the pending batches that have been ordered, or never can be. It costs
// little if there are none, and should be called about once a second. It also stops the store
// if either log's open file has lost its name, which an idle node would otherwise not notice.
func (s *Store) Tidy() error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	p := s.pending
	p.tidying.Lock()
	defer p.tidying.Unlock()
	if err := s.fault.set(cmp.Or(s.log.Check(), p.log.Check())); err != nil {
		return err
	}
	roll, err := s.reviewPending()
	if err == nil && roll {
		err = s.fault.set(p.log.SaveLabel()) // which begins a new segment
	}
	if err != nil {
		return err
	}
	var empty []uint32
	for _, number := range s.sparseSegments() {
		emptied, err := s.moveOut(number)
		if err != nil {
			return err
		}
		if emptied {
			empty = append(empty, number)
		}
	}
	if len(empty) == 0 {
		return nil
	}
	// The copies become durable first, and so does the block that closed an epoch.
	if err := s.Sync(); err != nil {
		return err
	}
	return s.fault.set(p.log.Remove(empty...))
}

// reviewPending settles the records if an epoch has ended, and reports whether the last segment has any of such an epoch.
func (s *Store) reviewPending() (ended bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.pending
	err = s.settleIfDue()
	last := p.segment(p.log.Last())
	return last.all > 0 && last.oldest < s.sitting(), err
}

// sparseSegments returns the finished segments of which less than half is needed. Otherwise one
// small batch in each would keep them all until the epoch ends.
func (s *Store) sparseSegments() (numbers []uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.pending
	last := p.log.Last()
	for number, in := range p.segments {
		unread := slices.ContainsFunc(p.unreadable, func(u segment.Stretch) bool { return u.From.Segment() == number })
		if number < last && 2*in.needed <= in.all && !unread {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// moveOut appends again the records of a segment that are still needed, and forgets the segment if that leaves none.
func (s *Store) moveOut(number uint32) (emptied bool, err error) {
	p := s.pending
	var keys []pendingKey
	p.mu.RLock()
	for k, r := range p.records {
		if r.place.Segment() == number && !r.suspect {
			keys = append(keys, k)
		}
	}
	p.mu.RUnlock()
	for _, k := range keys {
		if err := s.move(k); err != nil {
			return false, err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.segments[number].needed > 0 {
		return false, nil
	}
	delete(p.segments, number)
	return true, nil
}

func (s *Store) move(k pendingKey) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	r, ok := s.pending.get(k)
	if !ok {
		return nil
	}
	record, err := s.loadPending(k, r.place)
	if err != nil {
		s.notePendingRead(k, r.place, err)
		return nil
	}
	s.cache.Remove(r.place | pendingBit)
	return s.writePending(k.table, r.epoch, r.gateway, record.payload)
}
