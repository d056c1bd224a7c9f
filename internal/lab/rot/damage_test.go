package rot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// files returns the paths in a node's directory that match a pattern, sorted.
func (c *cluster) files(p devnet.Process, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(c.DataDir(p), pattern))
	return paths
}

// file returns the i-th of those paths. A negative i counts from the end.
func (c *cluster) file(p devnet.Process, pattern string, i int) string {
	c.t.Helper()
	paths := c.files(p, pattern)
	if i < 0 {
		i += len(paths)
	}
	if i < 0 || i >= len(paths) {
		c.t.Fatalf("%s has only %d files like %s", p.Name, len(paths), pattern)
	}
	return paths[i]
}

func (c *cluster) contents(path string) []byte {
	c.t.Helper()
	data, err := os.ReadFile(path)
	c.must(err)
	return data
}

// flip inverts one bit of the byte at an offset, in place. A second flip mends it.
func (c *cluster) flip(path string, offset int) {
	c.t.Helper()
	c.must(flipBit(path, offset, 0))
}

func flipBit(path string, offset, bit int) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var b [1]byte
	_, err = f.ReadAt(b[:], int64(offset))
	if err == nil {
		b[0] ^= 1 << bit
		_, err = f.WriteAt(b[:], int64(offset))
	}
	return errors.Join(err, f.Close())
}

// A recordKind is the byte that says what a record of the history holds.
type recordKind byte

const (
	blockRecord    recordKind = 'b'
	columnRecord   recordKind = 'c'
	manifestRecord recordKind = 'm'
	snapshotRecord recordKind = 's'
)

// A recordKey names a record, and is the same on every node.
type recordKey struct {
	kind   recordKind
	height uint64   // of a block or a snapshot
	batch  [32]byte // of a column or a manifest
}

func (k recordKey) String() string {
	if k.batch == [32]byte{} {
		return fmt.Sprintf("%c/%d", k.kind, k.height)
	}
	return fmt.Sprintf("%c/%x", k.kind, k.batch[:6])
}

// A record is one intact record in a node's history.
type record struct {
	recordKey
	path         string
	offset, size int
}

// records returns the intact records of a node's history in the order of its log,
// or only those of the given kinds. It reads the files as docs/spec/storage.md
// describes them, so it works on a running node and does not rely on the store.
func (c *cluster) records(p devnet.Process, kinds ...recordKind) (records []record) {
	marker := c.markers[p.Name]
	for _, path := range c.files(p, "history/log/*.seg") {
		data, _ := os.ReadFile(path)
		for offset := 0; ; offset++ {
			skip := bytes.Index(data[offset:], marker[:])
			if skip < 0 {
				break
			}
			offset += skip
			r, intact := parseRecord(path, data, offset)
			if intact && (len(kinds) == 0 || slices.Contains(kinds, r.kind)) {
				records = append(records, r)
			}
		}
	}
	return records
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// parseRecord reports false for a damaged record, and for the log's own records.
func parseRecord(path string, data []byte, offset int) (record, bool) {
	const kindAt, lengthAt, checksumAt = 9, 10, 14
	data = data[offset:]
	if len(data) < segment.HeaderSize {
		return record{}, false
	}
	header, payload := data[:segment.HeaderSize], data[segment.HeaderSize:]
	length := binary.BigEndian.Uint32(header[lengthAt:])
	if uint64(length) > uint64(len(payload)) {
		return record{}, false
	}
	payload = payload[:length]
	number, _ := strconv.Atoi(strings.TrimSuffix(filepath.Base(path), ".seg"))
	place := binary.BigEndian.AppendUint64(nil, uint64(segment.At(uint32(number), uint32(offset))))
	if crc32.Checksum(slices.Concat(place, header[:checksumAt], payload), castagnoli) != binary.BigEndian.Uint32(header[checksumAt:]) {
		return record{}, false
	}
	r := record{recordKey{kind: recordKind(header[kindAt])}, path, offset, len(header) + len(payload)}
	switch r.kind {
	case blockRecord, snapshotRecord:
		r.height = binary.BigEndian.Uint64(payload)
	case columnRecord, manifestRecord:
		r.batch = [32]byte(payload)
	default:
		return record{}, false
	}
	return r, true
}

// rot flips one bit in the payload of each intact copy that a node has of a record.
func (c *cluster) rot(p devnet.Process, key recordKey) {
	c.t.Helper()
	copies := slices.DeleteFunc(c.records(p), func(r record) bool { return r.recordKey != key })
	if len(copies) == 0 {
		c.t.Fatalf("%s has no intact record %v", p.Name, key)
	}
	for _, r := range copies {
		c.flip(r.path, r.offset+r.size-5)
	}
}

// held returns the keys of a node's intact records.
func (c *cluster) held(p devnet.Process) map[recordKey]bool {
	keys := make(map[recordKey]bool)
	for _, r := range c.records(p) {
		keys[r.recordKey] = true
	}
	return keys
}

// blockAt returns the key of the block at a height.
func blockAt(height uint64) recordKey { return recordKey{kind: blockRecord, height: height} }
