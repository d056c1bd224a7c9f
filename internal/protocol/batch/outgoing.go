package batch

import (
	"slices"

	"tidewater.example/sealed/internal/base/wire"
)

// Delivery returns the encoding of a seat's whole Delivery, made afresh, with a cover that needs no signatures.
func (b *Batch) Delivery(seat int) []byte { return b.Deliveries([]int{seat}, FirstTrip{})[0].Whole() }

// An Outgoing is a Delivery that waits to be sent. Its manifest and its spare columns are much the
// same for every seat, so all deliveries share them until the moment of sending.
type Outgoing struct {
	encoded             []byte
	cover               *Cover // nil if encoded is a complete short delivery
	commitments, pieces []byte
}

// emptyPublicSize is what the two empty strings take that end a short delivery.
const emptyPublicSize = 8

// Held returns the bytes that it shares with no other delivery.
func (o Outgoing) Held() int { return len(o.encoded) + len(o.pieces) }

// Size returns about the length of the whole encoding.
func (o Outgoing) Size() int {
	size := o.Held() + len(o.commitments) + emptyPublicSize
	if o.cover != nil {
		size += o.cover.size()
	}
	return size
}

// Short returns the encoded Delivery for a seat that has signed for its column. It must not be changed.
func (o Outgoing) Short() []byte {
	if o.cover == nil {
		return o.encoded
	}
	o.commitments, o.pieces = nil, nil
	return o.Whole()
}

// Whole returns the encoded Delivery with its commitments and its column.
func (o Outgoing) Whole() []byte {
	head := o.encoded
	if o.cover == nil {
		head = head[:len(head)-emptyPublicSize]
	}
	return o.appendRest(slices.Grow(slices.Clip(head), o.Size()-len(head)))
}

func (o Outgoing) appendRest(head []byte) []byte {
	return wire.Append(head, wire.Func(func(c *wire.Codec) {
		if o.cover != nil {
			o.cover.Code(c)
		}
		codePublic(c, &o.commitments, &o.pieces)
	}))
}

// Deliveries returns the delivery of each of some seats. That costs less than one seat at a time,
// because the trades have left the processor's cache by now, and each is fetched only once.
func (b *Batch) Deliveries(seats []int, trip FirstTrip) []Outgoing {
	outgoing, gaps := make([]Outgoing, len(seats)), make([]gaps, len(seats))
	for k, seat := range seats {
		outgoing[k].encoded, gaps[k] = b.outline(seat)
	}
	for _, p := range b.Trades {
		for k, seat := range seats {
			gap := &gaps[k]
			gap.sealed = append(gap.sealed, p.Split.Sealed[seat][:]...)
			gap.paths = p.tree.AppendPathBytes(gap.paths, seat)
		}
	}
	for k, seat := range seats {
		o := &outgoing[k]
		o.cover = new(b.cover(seat, trip))
		if len(o.cover.Spares) == 0 {
			o.encoded, o.cover = o.appendRest(o.encoded), nil
		}
		o.commitments, o.pieces = b.Manifest.Commitments, b.Columns[seat].Pieces
	}
	return outgoing
}

// gaps are the places in an encoded delivery for the parts that are picked out of each trade.
// Both slices start empty, and appending to them fills the encoding.
type gaps struct{ sealed, paths []byte }

// outline encodes all of a seat's delivery but its gaps and its cover. It leaves room for a cover of signatures.
func (b *Batch) outline(seat int) ([]byte, gaps) {
	d := Delivery{
		Manifest: *b.Manifest, Column: b.Columns[seat],
		Ts: b.ts, Ks: b.ks, Zeros: b.zeros, Responses: b.responses[seat], ResponsesPath: b.seats.Path(seat), Combined: b.combined,
	}
	sealedSize := 32 * len(b.Trades)
	pathsSize := sealedSize * len(d.ResponsesPath)
	size := 4*sealedSize + len(b.ks) + pathsSize + 9<<10
	var sealedAt, pathsAt int
	encoded := wire.Append(make([]byte, 0, size), wire.Func(func(c *wire.Codec) {
		d.codeHead(c)
		sealedAt, pathsAt = c.Gap(sealedSize), c.Gap(pathsSize)
		d.codeTail(c)
	}))
	return encoded, gaps{encoded[sealedAt:sealedAt], encoded[pathsAt:pathsAt]}
}
