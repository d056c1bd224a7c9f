package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// A Checker reads what a store holds from the device, for a scrub. It goes by the index
// and not by the files, so it also finds the records of a file that is gone. A record
// that fails becomes a suspect, as it would for any reader.
//
// A Checker is not safe for concurrent use.
type Checker struct {
	store  *Store
	reader disk.DirectReader
}

// NewChecker returns a Checker that calls pace after each read from the device. Pace
// may wait, and its error ends the check.
func (s *Store) NewChecker(pace func(bytes int) error) *Checker {
	return &Checker{store: s, reader: disk.DirectReader{FS: s.index.fs, Pace: pace}}
}

// Height returns that of the tip.
func (c *Checker) Height() uint64 { return c.store.height() }

// CheckHeight checks a block, its snapshot if it has one, and the manifests and columns of
// its batches. It returns the damage that was not known before.
func (c *Checker) CheckHeight(height uint64) (found []error, err error) {
	s := c.store
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	if s.Base().Archived(height) {
		return nil, nil
	}
	allotments, err := s.allotmentsAt(height)
	if err != nil {
		return nil, err
	}
	var keys [][]byte
	for _, a := range allotments {
		keys = append(keys, manifests.of(a.Batch), columns.of(a.Batch))
	}
	for _, key := range append(keys, blocks.at(height), snapshots.at(height)) {
		err := c.checkRecord(key)
		switch {
		case s.Base().Archived(height): // it was dropped meanwhile
			return nil, nil
		case failedRead(err):
			found = append(found, err)
		case errors.Is(err, ErrNotFound):
			if err := s.reopenGap(key); err != nil {
				return found, err
			}
		case err != nil:
			return found, err
		}
	}
	return found, nil
}

// checkRecord returns ErrNotFound for a record that is absent or is a suspect already.
func (c *Checker) checkRecord(key []byte) error {
	s := c.store
	value, err := s.entry(key)
	if err != nil {
		return err
	}
	place := placeIn(value)
	kind, payload, damage := s.log.ReadDirect(&c.reader, place)
	if damage == nil {
		damage = s.vet(key, place, table(kind), payload)
	}
	if !failedRead(damage) {
		return damage
	}
	// The page cache may still have a good copy, which would hide the damage from every
	// other reader until it is evicted. It may also be the last one, so it is written again.
	payload, err = s.readDisk(key, place, nil)
	if err == nil {
		err = s.rewrite(key, place, payload)
	}
	if err != nil {
		return err
	}
	return damage
}

// rewrite appends another copy of the record at a place, unless it has been put again meanwhile.
func (s *Store) rewrite(key []byte, place segment.Place, payload []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if value, err := s.index.get(key); err != nil || placeIn(value) != place {
		return err
	}
	s.damaged.Add(1)
	s.mended.Add(1)
	return s.write(table(key[0]), append(make([]byte, segment.HeaderSize), payload...))
}

// reopenGap lists the batch of an absent manifest or column as missing, even if it was waived.
func (s *Store) reopenGap(key []byte) error {
	if t := table(key[0]); t != manifests && t != columns {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reviewGap(batch.ID(key[1:]))
}

// Sync makes the list of suspects durable. Otherwise it waits for the next checkpoint.
func (c *Checker) Sync() error {
	if err := c.store.enter(); err != nil {
		return err
	}
	defer c.store.leave()
	return c.store.index.flush()
}

// Tables returns the numbers of the index's files, in order.
func (c *Checker) Tables() ([]uint64, error) {
	if err := c.store.enter(); err != nil {
		return nil, err
	}
	defer c.store.leave()
	return c.store.index.tables()
}

func (x *index) tables() (numbers []uint64, err error) {
	levels, err := x.db.SSTables()
	for _, t := range slices.Concat(levels...) {
		numbers = append(numbers, uint64(t.BackingSSTNum))
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), err
}

func tableName(number uint64) string { return fmt.Sprintf("%06d.sst", number) }

// CheckTable checks one file of the index, unless that has been merged into another. If it
// fails its checksums, the store stops, and the next Open builds the index again from the
// log. A read that the device refuses may succeed later, so that is only reported.
func (c *Checker) CheckTable(number uint64) (found []error, err error) {
	if err := c.store.enter(); err != nil {
		return nil, err
	}
	defer c.store.leave()
	x := c.store.index
	path := x.fs.PathJoin(x.dir, tableName(number))
	damage := c.validate(path)
	if damage != nil { // a rebuild takes too long to begin on the evidence of one read
		c.reader.Forget()
		damage = c.validate(path)
	}
	if damage == nil {
		return nil, nil
	}
	live, err := x.tables()
	if err != nil || !slices.Contains(live, number) {
		return nil, err
	}
	damage = fmt.Errorf("%s: %w", path, damage)
	switch {
	case segment.Unreadable(damage):
		return []error{damage}, nil
	case pebble.IsCorruptionError(damage) || segment.Lost(damage):
		return []error{damage}, x.condemn(damage)
	}
	return nil, damage
}

func (c *Checker) validate(path string) error {
	x := c.store.index
	readable, err := sstable.NewSimpleReadable(tableFile{c.reader.Open(path), x.fs, path})
	if err != nil {
		return err
	}
	r, err := sstable.NewReader(context.Background(), readable, x.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(r.ValidateBlockChecksums(), r.Close())
}

// A tableFile is a file of the index as package sstable reads it.
type tableFile struct {
	io.ReaderAt
	fs   disk.FS
	path string
}

func (f tableFile) Stat() (vfs.FileInfo, error) { return f.fs.Stat(f.path) }
func (f tableFile) Close() error                { return nil }
