package volume

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	// DefaultTrades is how many trades end a volume. At the grid's peak that takes 52 s.
	DefaultTrades = 1 << 20
	// maxBytes ends a volume too. It counts nominal seals and columns, on which all nodes agree.
	maxBytes    = 256 << 20
	nominalSeal = 3 << 10
)

// ErrWaived from a Source means that a batch is written off, and that the seat has no column of it.
var ErrWaived = errors.New("the batch is written off")

// A Source is a true history. What a method returns is needed only until its next call.
// A batch is named with the height of a block that lists it.
type Source interface {
	Block(height uint64) (*ledger.Block, error)
	Manifest(height uint64, id batch.ID) (*batch.Manifest, error)
	Columns(height uint64, id batch.ID) ([]batch.Column, error)
	// FirstOrdered returns the height of the first block that lists a batch.
	FirstOrdered(id batch.ID) (uint64, error)
}

// NewBatches returns the entries by which a block orders batches for the first time, in the order of their keys.
// A batch that is listed again takes no more room, so replayed certificates cannot swell an archive.
func NewBatches(src Source, b *ledger.Block) (fresh []ledger.Allotment, err error) {
	all := b.Allotments()
	slices.SortStableFunc(all, func(x, y ledger.Allotment) int { return bytes.Compare(x.Batch[:], y.Batch[:]) })
	for _, a := range slices.CompactFunc(all, func(x, y ledger.Allotment) bool { return x.Batch == y.Batch }) {
		first, err := src.FirstOrdered(a.Batch)
		if err != nil {
			return nil, err
		}
		if first == a.Height {
			fresh = append(fresh, a)
		}
	}
	return fresh, nil
}

// A Packer makes a common file, one block at a time. Its result depends on the blocks alone.
type Packer struct {
	out     *Writer
	record  Record
	nominal int // bytes of all three files

	closings, positions [][2]uint64
	batches             []Ordered
	trades              []packedTrade
}

type packedTrade struct {
	id     share.ID
	offset uint32
}

// NewPacker begins the volume after another, or the first one if previous is nil.
func NewPacker(previous *Record, to io.Writer) *Packer {
	r := Record{FirstHeight: 1, FirstPosition: 1, LowestBirth: math.MaxUint32}
	if previous != nil {
		r.Number, r.Previous = previous.Number+1, previous.Hash()
		r.FirstHeight, r.FirstPosition = previous.LastHeight+1, previous.EndPosition
	}
	r.LastHeight, r.EndPosition = r.FirstHeight-1, r.FirstPosition
	return &Packer{out: NewWriter(to), record: r}
}

// Next returns the height of the block that Add takes.
func (p *Packer) Next() uint64 { return p.record.LastHeight + 1 }

// Full reports whether a volume of so many trades ends here.
func (p *Packer) Full(trades int) bool { return len(p.trades) >= trades || p.nominal >= maxBytes }

// Add packs the next block. After an error the Packer is of no use.
func (p *Packer) Add(src Source) error {
	r := &p.record
	b, err := src.Block(p.Next())
	if err != nil {
		return err
	}
	h := &b.Header
	if h.Height != p.Next() || h.First != r.EndPosition {
		return fmt.Errorf("block %d does not follow block %d", h.Height, r.LastHeight)
	}
	if h.Height == r.FirstHeight {
		r.FirstEpoch = h.Epoch
	}
	r.LastHeight, r.EndPosition, r.LastEpoch, r.TimeMs = h.Height, h.End(), h.Epoch, h.TimeMs
	if h.Closes() {
		p.closings = append(p.closings, [2]uint64{h.Epoch, h.Height})
	}
	if h.Trades > 0 {
		p.positions = append(p.positions, [2]uint64{h.First, h.Height})
	}
	p.nominal += nominalSeal
	if err := p.put(BlockKey(h.Height), (*unsealed)(b)); err != nil {
		return err
	}
	return p.addBatches(src, b)
}

func (p *Packer) put(key []byte, v wire.Value) error {
	size, err := p.out.encode(key, v)
	p.nominal += size
	return err
}

func (p *Packer) addBatches(src Source, b *ledger.Block) error {
	fresh, err := NewBatches(src, b)
	if err != nil {
		return err
	}
	for _, a := range fresh {
		m, err := src.Manifest(a.Height, a.Batch)
		if err != nil {
			return err
		}
		p.nominal += m.ColumnSize()
		p.batches = append(p.batches, Ordered{a.Batch, a.Height, bytes.Clone(a.Counted)})
		p.addTrades(&a, m)
		if err := p.put(BatchKey(a.Height, a.Batch), m); err != nil {
			return err
		}
	}
	for _, a := range b.Allotments() { // an entry that lists a batch again may count more of its trades
		if a.Counted.Len() == 0 || slices.ContainsFunc(fresh, func(f ledger.Allotment) bool { return f.Entry == a.Entry }) {
			continue
		}
		m, err := src.Manifest(a.Height, a.Batch)
		if err != nil {
			return err
		}
		p.addTrades(&a, m)
	}
	if uint64(len(p.trades)) != p.record.Trades() {
		return fmt.Errorf("block %d does not list the trades that it claims", b.Header.Height)
	}
	return nil
}

func (p *Packer) addTrades(a *ledger.Allotment, m *batch.Manifest) {
	r := &p.record
	offset := uint32(a.First - r.FirstPosition)
	for i, id := range m.IDs() {
		if a.Counted.Has(i) {
			p.trades = append(p.trades, packedTrade{id, offset})
			r.LowestBirth, r.HighestBirth = min(r.LowestBirth, id.Birth()), max(r.HighestBirth, id.Birth())
			offset++
		}
	}
}

// Finish writes the rest of the file, and returns the volume's record.
func (p *Packer) Finish() (*Record, error) {
	value := make([]byte, 0, 8)
	number := func(n uint64) []byte { return binary.BigEndian.AppendUint64(value, n) }
	for _, c := range p.closings {
		_ = p.out.Put(ClosingKey(c[0]), number(c[1])) // Close returns the first error
	}
	slices.SortFunc(p.batches, func(a, b Ordered) int { return bytes.Compare(a.Batch[:], b.Batch[:]) })
	for _, o := range p.batches {
		_ = p.out.Put(append([]byte{orderedSection}, o.Batch[:]...), append(number(o.Height), o.Counted...))
	}
	for _, at := range p.positions {
		_ = p.out.Put(PositionKey(at[0]), number(at[1]))
	}
	slices.SortFunc(p.trades, func(a, b packedTrade) int {
		if order := cmp.Compare(binary.BigEndian.Uint64(a.id[:]), binary.BigEndian.Uint64(b.id[:])); order != 0 {
			return order
		}
		return slices.Compare(a.id[:], b.id[:])
	})
	key := append(make([]byte, 0, maxKey), tradeSection)
	for i := range p.trades {
		_ = p.out.Put(append(key, p.trades[i].id[:]...), binary.BigEndian.AppendUint32(value, p.trades[i].offset))
	}
	r := p.record
	root, size, err := p.out.Close()
	r.Root, r.Size = root, uint64(size)
	return &r, err
}

// Write writes one file of a volume, given the record before it or nil, and returns its root.
// It fails if a common file turns out not to be the volume's.
func Write(to io.Writer, src Source, previous, r *Record, k Kind) (root digest.Hash, err error) {
	if k == Common {
		return r.Root, writeCommon(to, src, previous, r)
	}
	root, _, err = writeOwn(NewWriter(to), src, r, k)
	return root, err
}

// writeOwn writes a file of seals or of columns.
func writeOwn(out *Writer, src Source, r *Record, k Kind) (root digest.Hash, size int64, err error) {
	for height := r.FirstHeight; height <= r.LastHeight && err == nil; height++ {
		var b *ledger.Block
		b, err = src.Block(height)
		switch {
		case err != nil:
		case k == Seals:
			_, err = out.encode(BlockKey(height), &b.Seal)
		default:
			err = writeColumns(out, src, b)
		}
	}
	if err != nil {
		return root, 0, err
	}
	return out.Close()
}

func writeCommon(to io.Writer, src Source, previous, r *Record) error {
	p := NewPacker(previous, to)
	for p.Next() <= r.LastHeight {
		if err := p.Add(src); err != nil {
			return err
		}
	}
	again, err := p.Finish()
	if err == nil && *again != *r {
		return fmt.Errorf("volume %d has come out differently this time", r.Number)
	}
	return err
}

func writeColumns(out *Writer, src Source, b *ledger.Block) error {
	fresh, err := NewBatches(src, b)
	for i := 0; i < len(fresh) && err == nil; i++ {
		var columns []batch.Column
		columns, err = src.Columns(fresh[i].Height, fresh[i].Batch)
		if err == nil {
			_, err = out.encode(BatchKey(fresh[i].Height, fresh[i].Batch), (*columnList)(&columns))
		} else if errors.Is(err, ErrWaived) {
			err = nil
		}
	}
	return err
}
