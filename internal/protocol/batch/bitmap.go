package batch

import (
	"bytes"
	"iter"
	"math/bits"

	"tidewater.example/sealed/internal/base/wire"
)

// A Bitmap is a set of a batch's trades: trade i is bit i%8 of byte i/8. Nil is
// the empty set, and trailing zero bytes are never encoded.
type Bitmap []byte

// Full returns the set of the first count trades.
func Full(count int) Bitmap {
	b := bytes.Repeat([]byte{0xff}, count/8)
	if count%8 != 0 {
		b = append(b, 1<<(count%8)-1)
	}
	return b
}

// Has reports whether trade i is in the set.
func (b Bitmap) Has(i int) bool { return uint(i)/8 < uint(len(b)) && b[i/8]>>(i%8)&1 == 1 }

// Set adds trade i.
func (b *Bitmap) Set(i int) {
	for len(*b) <= i/8 {
		*b = append(*b, 0)
	}
	(*b)[i/8] |= 1 << (i % 8)
}

// SetAll adds the trades of another set.
func (b *Bitmap) SetAll(other Bitmap) {
	other = other.trimmed()
	*b = append(*b, make(Bitmap, max(0, len(other)-len(*b)))...)
	for k, x := range other {
		(*b)[k] |= x
	}
}

// Clear removes trade i.
func (b Bitmap) Clear(i int) {
	if b.Has(i) {
		b[i/8] &^= 1 << (i % 8)
	}
}

// Len is the number of trades in the set.
func (b Bitmap) Len() int { return b.Rank(8 * len(b)) }

// Rank is the number of trades in the set that come before trade i.
func (b Bitmap) Rank(i int) (rank int) {
	for _, x := range b[:min(i/8, len(b))] {
		rank += bits.OnesCount8(x)
	}
	if i/8 < len(b) {
		rank += bits.OnesCount8(b[i/8] & (1<<(i%8) - 1))
	}
	return rank
}

// Each yields the trades in rising order.
func (b Bitmap) Each() iter.Seq[int] {
	return func(yield func(int) bool) {
		for k, x := range b {
			for ; x != 0; x &= x - 1 {
				if !yield(8*k + bits.TrailingZeros8(x)) {
					return
				}
			}
		}
	}
}

// Fits reports whether the set lies within a batch of count trades.
func (b Bitmap) Fits(count int) bool { return b.Rank(count) == b.Len() }

// Equal reports whether two sets are the same.
func (b Bitmap) Equal(other Bitmap) bool { return bytes.Equal(b.trimmed(), other.trimmed()) }

func (b Bitmap) trimmed() []byte {
	for len(b) > 0 && b[len(b)-1] == 0 {
		b = b[:len(b)-1]
	}
	return b
}

func (b *Bitmap) Code(c *wire.Codec) {
	var raw []byte
	if !c.Decoding() {
		raw = b.trimmed()
	}
	if c.Bytes(&raw, MaxTrades/8); !c.Decoding() {
		return
	}
	if *b = nil; len(raw) > 0 {
		*b = raw
	}
	if len(b.trimmed()) != len(raw) {
		c.Fail("a bitmap with trailing zeros")
	}
}
