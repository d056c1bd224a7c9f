package batch

import (
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/share"
)

// An Excerpt is what a batch's manifest and one of its columns say of one trade.
type Excerpt struct {
	Epoch uint64
	Size  quorum.Size
	Count int // of the batch's trades

	Commitment share.Commitment
	Seat       int
	Piece      []byte
}

// Excerpt returns that of the i-th trade, given a checked column. It shares no memory with either.
func (m *Manifest) Excerpt(col *Column, i int) *Excerpt {
	return &Excerpt{m.Epoch, m.Size(), m.Count, m.At(i), col.Seat, slices.Clone(m.Piece(col, i))}
}
