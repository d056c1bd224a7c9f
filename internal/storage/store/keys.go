package store

import (
	"encoding/binary"

	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// A table is the first byte of an index key. Numbers in keys are big-endian, so
// that they sort.
type table byte

// These tables locate records. In the log, a record's kind is its table and its
// payload starts with the rest of its key.
const (
	blocks    table = 'b' // height → place
	columns   table = 'c' // batch → place
	manifests table = 'm' // batch → place
	snapshots table = 's' // height → place
)

// These follow from the blocks. They may run ahead of the tip after a crash, so
// readers ignore what is past it.
const (
	allotted  table = 'a' // height, entry → allotment
	closings  table = 'e' // epoch → height of its last block
	gaps      table = 'g' // height, batch → nothing
	notes     table = 'n' // height → nothing
	ordered   table = 'o' // batch → height of the first block that lists it, and the trades that its first entry counted
	positions table = 'p' // a block's last position → height
	repeated  table = 'r' // batch, height of a block that lists it again → nothing
	trades    table = 't' // ID → position; sorts last, clear of the busy tables
)

// These say what could not be read, and is to be tried again.
const (
	suspected table = 'd' // the key of a record whose last read failed → nothing
	unscanned table = 'f' // where a stretch starts that was unreadable at a start → where it ends
	unchecked table = 'h' // a segment with a damaged record, whose other records are yet to be read → nothing
)

// placed lists the records in the order of the log, so that the store can tell what a lost stretch held.
const placed table = 'l' // place, the record's key → the run that last wrote or found it there

// These stand for the blocks up to the base.
const (
	kept    table = 'j' // height of a closing block → that block
	indexed table = 'i' // one key → how many volumes have their IDs, batches and closing blocks in the index
	swept   table = 'q' // one key → the height up to which the index may lack the other keys of blocks
)

// progress has one key, which holds the latest checkpoint.
const progress table = 'k'

func (t table) start() []byte            { return append(make([]byte, 0, 48), byte(t)) }
func (t table) end() []byte              { return (t + 1).start() }
func (t table) at(n uint64) []byte       { return binary.BigEndian.AppendUint64(t.start(), n) }
func (t table) of(id batch.ID) []byte    { return append(t.start(), id[:]...) }
func gapKey(h uint64, b batch.ID) []byte { return append(gaps.at(h), b[:]...) }

func placedKey(p segment.Place, key []byte) []byte { return append(placed.at(uint64(p)), key...) }

func entryKey(h uint64, entry int) []byte {
	return binary.BigEndian.AppendUint16(allotted.at(h), uint16(entry))
}

func number(n uint64) []byte         { return binary.BigEndian.AppendUint64(nil, n) }
func numberIn(b []byte) uint64       { return binary.BigEndian.Uint64(b) }
func placeIn(b []byte) segment.Place { return segment.Place(numberIn(b)) }
