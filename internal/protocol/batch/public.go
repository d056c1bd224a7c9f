package batch

import (
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
)

// A PublicPart is enough of a batch for a dealer to vote on the block and to keep its column, and has no key share.
// The dealer answers it with a [Stored].
type PublicPart struct {
	Manifest Manifest
	Column   Column
}

func (p *PublicPart) Code(c *wire.Codec) {
	c.Version(1)
	p.Manifest.Code(c)
	p.Column.Code(c)
}

// Check verifies the manifest, and that the column passes and is that of a seat.
func (p *PublicPart) Check(scope share.Scope, seat int) error {
	if err := p.Manifest.Check(scope); err != nil {
		return err
	}
	if p.Column.Seat != seat {
		return code.BadBatch.Errorf("the column is of seat %d, not %d", p.Column.Seat, seat)
	}
	return p.Manifest.CheckColumn(scope.Ledger, &p.Column)
}

// PublicPart returns the encoded [PublicPart] of a seat.
func (b *Batch) PublicPart(seat int) []byte {
	p := PublicPart{*b.Manifest, b.Columns[seat]}
	return wire.Append(make([]byte, 0, len(p.Manifest.Commitments)+len(p.Column.Pieces)+4<<10), &p)
}
