package volume

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/seal"
)

// A Kind is one of a volume's files: Common, Seals, or a seat's number for that seat's columns.
type Kind int

// The files that all seats share.
const (
	Common Kind = -2
	Seals  Kind = -1
)

func (k Kind) String() string {
	switch k {
	case Common:
		return "common"
	case Seals:
		return "seals"
	}
	return fmt.Sprintf("seat-%02d", int(k))
}

// Prefix begins the names of all of a ledger's files in an archive.
func Prefix(ledger digest.Hash) string { return fmt.Sprintf("%x/", ledger[:8]) }

// Name returns that of a volume's file in an archive.
func (r *Record) Name(ledger digest.Hash, k Kind) string {
	return fmt.Sprintf("%s%06d/%09d-%x.%v", Prefix(ledger), r.Number/1000, r.Number, r.Root[:8], k)
}

// The first bytes of keys. The sections after the blocks are what a node keeps in its index.
const (
	blockSection    = 'b' // height → header and body, or seal; height, batch → manifest, or columns
	closingSection  = 'e' // epoch → height of its last block
	orderedSection  = 'o' // batch → height of its first block, and the trades that its first entry counted
	positionSection = 'p' // a block's first position → height
	tradeSection    = 't' // ID → position, less the volume's first
)

func numberKey(section byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 41), section), n)
}

// BlockKey is that of a header and body in the common file, and of their seal in the file of seals.
func BlockKey(height uint64) []byte { return numberKey(blockSection, height) }

// BatchKey is that of a manifest in the common file, and of its columns in a seat's file.
// The height is that of the first block that lists the batch.
func BatchKey(height uint64, id batch.ID) []byte { return append(BlockKey(height), id[:]...) }

// ClosingKey is that of the height of the block that closed an epoch.
func ClosingKey(epoch uint64) []byte { return numberKey(closingSection, epoch) }

// PositionKey has, at or just below it, the height of the block that gave out a position.
func PositionKey(position uint64) []byte { return numberKey(positionSection, position) }

// unsealed is a block as the common file has it.
type unsealed ledger.Block

func (b *unsealed) Code(c *wire.Codec) {
	b.Header.Code(c)
	b.Body.Code(c)
}

type columnList []batch.Column

func (l *columnList) Code(c *wire.Codec) { wire.List(c, (*[]batch.Column)(l), quorum.MaxSeats) }

// EncodeColumns returns the value of a batch in a seat's file.
func EncodeColumns(columns []batch.Column) []byte { return wire.Marshal((*columnList)(&columns)) }

// DecodeBlock returns a block without its seal, from a value of the common file.
func DecodeBlock(value []byte) (*ledger.Block, error) {
	b := new(ledger.Block)
	return b, wire.Unmarshal(value, (*unsealed)(b))
}

// CheckSeal decodes a value of the file of seals, and fails with ErrFalse unless c made it for this header.
func CheckSeal(id digest.Hash, c *committee.Committee, h *ledger.Header, value []byte) (s seal.Seal, err error) {
	if err = wire.Unmarshal(value, &s); err == nil {
		err = h.Verify(id, c, &s)
	}
	if err != nil {
		return s, fmt.Errorf("the seal of block %d: %v: %w", h.Height, err, ErrFalse)
	}
	return s, nil
}

// CheckColumns decodes a value of a seat's file. It fails with ErrFalse unless that is
// the seat's column of the batch, or the columns which prove that the seat has none.
func CheckColumns(id digest.Hash, m *batch.Manifest, seat int, value []byte) ([]batch.Column, error) {
	var list columnList
	switch {
	case wire.Unmarshal(value, &list) != nil:
	case len(list) == 1 && list[0].Seat == seat && m.CheckColumn(id, &list[0]) == nil:
		return list, nil
	case len(list) > 1 && batch.ProvesForgery(id, m, seat, list):
		return list, nil
	}
	return nil, fmt.Errorf("the column of batch %v: %w", m.Header.ID(id), ErrFalse)
}

// An Index is what a node keeps of a volume that it has dropped.
type Index struct {
	Trades   []Trade // in the order of their IDs
	Batches  []Ordered
	Closings []uint64 // the heights of the blocks that close an epoch
}

// A Trade is a saved one.
type Trade struct {
	ID       share.ID
	Position uint64
}

// Ordered is the first entry that lists a batch.
type Ordered struct {
	Batch   batch.ID
	Height  uint64
	Counted batch.Bitmap
}

// FirstOfIndex returns the page of a common file on which its index begins. That takes about 27 bytes a trade.
func (f *File) FirstOfIndex() int { return f.PageOf([]byte{closingSection}) }

// NewIndex returns an empty one for a volume.
func NewIndex(r *Record) *Index { return &Index{Trades: make([]Trade, 0, r.Trades())} }

// Add takes in the next page of the volume's common file, which must be true.
func (x *Index) Add(r *Record, page Page) {
	for key, value := range page.All() {
		switch key[0] {
		case closingSection:
			x.Closings = append(x.Closings, binary.BigEndian.Uint64(value))
		case orderedSection:
			x.Batches = append(x.Batches, Ordered{batch.ID(key[1:]), binary.BigEndian.Uint64(value), bytes.Clone(value[8:])})
		case tradeSection:
			x.Trades = append(x.Trades, Trade{share.ID(key[1:]), r.FirstPosition + uint64(binary.BigEndian.Uint32(value))})
		}
	}
}

// ReadIndex reads the index of a common file, whose Root must be r's.
func ReadIndex(ctx context.Context, r *Record, common *File) (*Index, error) {
	x, cursor := NewIndex(r), common.Cursor()
	for at := common.FirstOfIndex(); at < common.Pages(); at++ {
		page, err := cursor.Page(ctx, at)
		if err != nil {
			return nil, err
		}
		x.Add(r, page)
	}
	return x, nil
}
