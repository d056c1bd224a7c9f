// Package proofs keeps the proofs that an office pushes, in files by position.
//
// A proof can be made again from the ledger, and any proof of a position is good for ever. So nothing here is synced,
// and the files may be ahead of the office's database or behind it. Every read checks what it gets, and whatever
// fails that check is missing. One process writes, and any number read at the same time.
//
// A file holds one Segment of positions. It begins with a slot for each, which locates that trade's record, and the
// records follow in the order of writing. A trade's record locates those of its block and its batch, which trades share.
package proofs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/push"
)

var (
	// ErrMissing says that the files have no sound record of a trade. Putting it again mends that.
	ErrMissing = errors.New("the files lack this proof")
	// ErrUnprovable says that the trade was put with no proof, since the ledger could no longer give one.
	ErrUnprovable = errors.New("this trade was written off before its proof was made")
)

const (
	segmentBits = 16
	slotBytes   = 8
	tableBytes  = slotBytes << segmentBits
	suffix      = ".proofs"
)

// A Segment is the positions that share a file.
type Segment uint64

// SegmentOf returns the segment that a position is in.
func SegmentOf(position uint64) Segment { return Segment(position >> segmentBits) }

// First returns the segment's first position. The ledger's positions begin at 1.
func (s Segment) First() uint64 { return max(uint64(s)<<segmentBits, 1) }

// Last returns the segment's last position.
func (s Segment) Last() uint64 { return uint64(s+1)<<segmentBits - 1 }

func (s Segment) path(dir string) string {
	return filepath.Join(dir, fmt.Sprintf("%012d%s", s, suffix))
}

func slotOffset(position uint64) int64 { return int64(position&(1<<segmentBits-1)) * slotBytes }

// An extent is a record's place in its file: 40 bits of offset, and 24 of length. Zero is none.
type extent uint64

const (
	lengthBits = 24
	maxRecord  = 1 << 18
)

func extentOf(offset int64, length int) extent { return extent(offset)<<lengthBits | extent(length) }

func (e extent) offset() int64 { return int64(e >> lengthBits) }
func (e extent) length() int   { return int(e & (1<<lengthBits - 1)) }

// A sharedRecord is a block's or a batch's part of its proofs. It has no frame, since each reference to it has its checksum.
type sharedRecord struct {
	at       extent
	checksum uint64
}

func (r *sharedRecord) Code(c *wire.Codec) {
	c.U64((*uint64)(&r.at))
	c.U64(&r.checksum)
}

// A tradeRecord is stored with a checksum after it. It names its trade, so that a slot which points astray gives nothing.
type tradeRecord struct {
	position      uint64
	id            share.ID
	epoch, height uint64
	entry         uint32
	block, batch  sharedRecord
	own           []byte // empty if the trade is unprovable
}

const checksumBytes = 8

func (r *tradeRecord) Code(c *wire.Codec) {
	c.Version(1)
	c.U64(&r.position)
	c.Fixed(r.id[:])
	c.U64(&r.epoch)
	c.U64(&r.height)
	c.U32(&r.entry)
	r.block.Code(c)
	r.batch.Code(c)
	c.Bytes(&r.own, push.MaxTrade)
}

func (r *tradeRecord) append(buf []byte) []byte {
	start := len(buf)
	buf = wire.Append(buf, r)
	return binary.BigEndian.AppendUint64(buf, xxhash.Sum64(buf[start:]))
}

// decode reports whether data is a sound record. The record's own part is then a slice of data.
func (r *tradeRecord) decode(data []byte) bool {
	end := len(data) - checksumBytes
	return end >= 0 && binary.BigEndian.Uint64(data[end:]) == xxhash.Sum64(data[:end]) && wire.Unmarshal(data[:end], r) == nil
}
