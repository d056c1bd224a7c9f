package batch

import "tidewater.example/sealed/internal/base/wire"

// A PublicPart is enough of a batch for a dealer to vote on the block and to keep its column, and has no key share.
// The dealer answers it with a [Stored]. It is a third the size of a [Delivery] without spares.
type PublicPart struct {
	Manifest Manifest
	Column   Column
}

func (p *PublicPart) Code(c *wire.Codec) {
	c.Version(1)
	p.Manifest.Code(c)
	p.Column.Code(c)
}

// PublicPart returns the encoded [PublicPart] of a seat.
func (b *Batch) PublicPart(seat int) []byte {
	p := PublicPart{*b.Manifest, b.Columns[seat]}
	return wire.Append(make([]byte, 0, len(p.Manifest.Commitments)+len(p.Column.Pieces)+4<<10), &p)
}
