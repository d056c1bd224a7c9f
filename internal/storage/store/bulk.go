package store

import (
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// bulkBytes is about the most that a Bulk writes at once. Larger writes save the kernel no more work.
const bulkBytes = 1 << 20

// A Bulk collects parts of ordered batches, so that they share their writes. Each part may be added once.
// The zero value is empty.
type Bulk struct{ parts []bulkPart }

type bulkPart struct {
	key   []byte
	value wire.Value
	size  int // of its record, or a little more
}

// AddManifest adds what PutManifest takes.
func (b *Bulk) AddManifest(id batch.ID, m *batch.Manifest) {
	b.add(manifests.of(id), m, batch.ManifestSize(m.Count))
}

// AddColumn adds what PutColumns takes, for a single column.
func (b *Bulk) AddColumn(id batch.ID, col batch.Column) {
	list := columnList{col}
	b.add(columns.of(id), &list, list.size())
}

func (b *Bulk) add(key []byte, v wire.Value, size int) {
	b.parts = append(b.parts, bulkPart{key, v, segment.HeaderSize + len(key) + size})
}

// PutBulk keeps those of the parts that are not there already.
func (s *Store) PutBulk(b *Bulk) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	first, size := 0, 0
	for i, part := range b.parts {
		size += part.size
		if size < bulkBytes && i < len(b.parts)-1 {
			continue
		}
		if err := s.writeAbsent(b.parts[first:i+1], make([]byte, 0, size)); err != nil {
			return err
		}
		first, size = i+1, 0
	}
	return nil
}

// writeAbsent is writeIfAbsent for several parts, which it lays out in buf.
func (s *Store) writeAbsent(parts []bulkPart, buf []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	extents := make([]segment.Extent, 0, len(parts))
	for _, part := range parts {
		if start := len(buf); !s.holds(part.key) {
			buf = appendRecord(buf, part.key, part.value)
			extents = append(extents, segment.Extent{Kind: segment.Kind(part.key[0]), Size: len(buf) - start})
		}
	}
	if err := s.fault.Err(); err != nil {
		return err
	}
	if err := s.log.AppendAll(buf, extents); err != nil {
		return s.fault.set(err)
	}
	for i, e := range extents {
		payload := buf[segment.HeaderSize:e.Size:e.Size]
		if i == len(extents)-1 { // the cache counts the buffer's spare room with the last record
			payload = buf[segment.HeaderSize:]
		}
		if err := s.appended(e.Place, &cached{table: table(e.Kind), payload: payload, shared: true}); err != nil {
			return err
		}
		buf = buf[e.Size:]
	}
	// Not sooner: a checkpoint says that the index has every record of the log.
	s.checkpointIfDue()
	return nil
}
