package group

import (
	"encoding/binary"
	"io"
	"math/bits"

	"filippo.io/edwards25519"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
)

// A Scalar is a number modulo the group's order. The zero value is 0.
//
// It holds the least residue, and not Montgomery's form: most scalars are decoded, multiplied
// once at most and encoded again, and the two conversions would cost more than the product.
type Scalar struct{ w [4]uint64 }

// The order is 2^252 + δ, and these are the words of δ.
const delta0, delta1 = 0x5812631a5cf5d3ed, 0x14def9dea2f79cd6

var errScalar = code.Malformed.Errorf("scalar is not canonical")

func words(b *[32]byte) [4]uint64 {
	le := binary.LittleEndian
	return [4]uint64{le.Uint64(b[0:]), le.Uint64(b[8:]), le.Uint64(b[16:]), le.Uint64(b[24:])}
}

// ScalarOf returns x as a Scalar.
func ScalarOf(x uint64) Scalar { return Scalar{w: [4]uint64{x}} }

// ScalarFromDigest returns the low 252 bits of h, read as little-endian.
func ScalarFromDigest(h digest.Hash) (s Scalar) {
	s.w = words((*[32]byte)(&h))
	s.w[3] &= 1<<60 - 1
	return s
}

// RandomScalar returns a uniform Scalar. It panics if rand fails.
func RandomScalar(rand io.Reader) Scalar {
	var b [64]byte
	must(io.ReadFull(rand, b[:]))
	return fromLibrary(must(new(edwards25519.Scalar).SetUniformBytes(b[:])))
}

func fromLibrary(m *edwards25519.Scalar) Scalar { return Scalar{w: words((*[32]byte)(m.Bytes()))} }

// HashToScalar returns a Scalar that is within 2^-127 of uniform, because the
// group's order is that close to 2^252.
func HashToScalar(label digest.Label, parts ...[]byte) Scalar {
	return ScalarFromDigest(digest.Sum(label, parts...))
}

func (s *Scalar) Mul(a, b *Scalar) *Scalar { return s.MulAdd(a, b, &Scalar{}) }
func (s *Scalar) Neg(a *Scalar) *Scalar    { return s.Sub(&Scalar{}, a) }
func (s *Scalar) Add(a, b *Scalar) *Scalar { return s.Sub(a, new(Scalar).Neg(b)) }
func (s *Scalar) IsZero() bool             { return s.Equal(&Scalar{}) }

func (s *Scalar) Equal(t *Scalar) bool {
	return (s.w[0]^t.w[0])|(s.w[1]^t.w[1])|(s.w[2]^t.w[2])|(s.w[3]^t.w[3]) == 0
}

// Sub sets s to a - b. A borrow becomes a mask, under which the order is added back.
func (s *Scalar) Sub(a, b *Scalar) *Scalar {
	w0, c := bits.Sub64(a.w[0], b.w[0], 0)
	w1, c := bits.Sub64(a.w[1], b.w[1], c)
	w2, c := bits.Sub64(a.w[2], b.w[2], c)
	w3, c := bits.Sub64(a.w[3], b.w[3], c)
	o0, o1, o3 := delta0&-c, delta1&-c, 1<<60&-c
	s.w[0], c = bits.Add64(w0, o0, 0)
	s.w[1], c = bits.Add64(w1, o1, c)
	s.w[2], c = bits.Add64(w2, 0, c)
	s.w[3], _ = bits.Add64(w3, o3, c)
	return s
}

// MulAdd sets s to a·b + c.
func (s *Scalar) MulAdd(a, b, c *Scalar) *Scalar {
	p0, p1, p2, p3, p4 := mulRow(a.w[0], b.w[0], b.w[1], b.w[2], b.w[3], c.w[0], c.w[1], c.w[2], c.w[3])
	p1, p2, p3, p4, p5 := mulRow(a.w[1], b.w[0], b.w[1], b.w[2], b.w[3], p1, p2, p3, p4)
	p2, p3, p4, p5, p6 := mulRow(a.w[2], b.w[0], b.w[1], b.w[2], b.w[3], p2, p3, p4, p5)
	p3, p4, p5, p6, p7 := mulRow(a.w[3], b.w[0], b.w[1], b.w[2], b.w[3], p3, p4, p5, p6)

	// The product is high·2^252 + low with high < 2^253, and is congruent to low - high·δ.
	h0, h1, h2, h3 := p3>>60|p4<<4, p4>>60|p5<<4, p5>>60|p6<<4, p6>>60|p7<<4
	e0, e1, e2, e3, e4 := mulRow(delta0, h0, h1, h2, h3, 0, 0, 0, 0)
	e1, e2, e3, e4, e5 := mulRow(delta1, h0, h1, h2, h3, e1, e2, e3, e4)
	excess := new(Scalar).reduce(&[6]uint64{e0, e1, e2, e3, e4, e5})
	return s.Sub(&Scalar{w: [4]uint64{p0, p1, p2, p3 & (1<<60 - 1)}}, excess)
}

// mulRow returns x·b + c. Words are passed singly so that they stay in registers.
func mulRow(x, b0, b1, b2, b3, c0, c1, c2, c3 uint64) (r0, r1, r2, r3, r4 uint64) {
	h0, r0 := bits.Mul64(x, b0)
	h1, r1 := bits.Mul64(x, b1)
	h2, r2 := bits.Mul64(x, b2)
	r4, r3 = bits.Mul64(x, b3)
	r1, carry := bits.Add64(r1, h0, 0)
	r2, carry = bits.Add64(r2, h1, carry)
	r3, carry = bits.Add64(r3, h2, carry)
	r4, _ = bits.Add64(r4, 0, carry)
	r0, carry = bits.Add64(r0, c0, 0)
	r1, carry = bits.Add64(r1, c1, carry)
	r2, carry = bits.Add64(r2, c2, carry)
	r3, carry = bits.Add64(r3, c3, carry)
	r4, _ = bits.Add64(r4, 0, carry)
	return r0, r1, r2, r3, r4
}

// reduce sets s to the residue of w, which must be below 2^379. If w is high·2^252 + low, that is
// low - high·δ. Both terms are below the order, since δ < 2^125.
func (s *Scalar) reduce(w *[6]uint64) *Scalar {
	high0, high1 := w[3]>>60|w[4]<<4, w[4]>>60|w[5]<<4
	var e Scalar
	var carry uint64
	carry, e.w[0] = bits.Mul64(high0, delta0)
	e.w[2], e.w[1] = mulAdd(high0, delta1, 0, carry)
	carry, e.w[1] = mulAdd(high1, delta0, e.w[1], 0)
	e.w[3], e.w[2] = mulAdd(high1, delta1, e.w[2], carry)
	return s.Sub(&Scalar{w: [4]uint64{w[0], w[1], w[2], w[3] & (1<<60 - 1)}}, &e)
}

// Invert sets s to 1/a, or to 0 if a is 0.
func (s *Scalar) Invert(a *Scalar) *Scalar {
	b := a.Bytes()
	m := must(new(edwards25519.Scalar).SetCanonicalBytes(b[:]))
	*s = fromLibrary(m.Invert(m))
	return s
}

// Bytes returns the canonical little-endian encoding.
func (s *Scalar) Bytes() (b [32]byte) {
	s.Put(&b)
	return b
}

// Put is Bytes for a caller that has the room.
func (s *Scalar) Put(b *[32]byte) {
	le := binary.LittleEndian
	le.PutUint64(b[0:], s.w[0])
	le.PutUint64(b[8:], s.w[1])
	le.PutUint64(b[16:], s.w[2])
	le.PutUint64(b[24:], s.w[3])
}

// SetBytes accepts only a canonical encoding, and otherwise leaves s alone.
func (s *Scalar) SetBytes(b [32]byte) error {
	w := words(&b)
	_, below := bits.Sub64(w[0], delta0, 0)
	_, below = bits.Sub64(w[1], delta1, below)
	_, below = bits.Sub64(w[2], 0, below)
	_, below = bits.Sub64(w[3], 1<<60, below)
	if below == 0 {
		return errScalar
	}
	s.w = w
	return nil
}

func (s *Scalar) Code(c *wire.Codec) {
	b := s.Bytes()
	c.Fixed(b[:])
	if c.Decoding() && s.SetBytes(b) != nil {
		c.Fail("scalar is not canonical")
	}
}

// must guards calls whose input we made ourselves.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (s Scalar) MarshalText() ([]byte, error) { return Encoded(s.Bytes()).MarshalText() }

func (s *Scalar) UnmarshalText(text []byte) error {
	var b [32]byte
	if err := wire.FromHex(b[:], text); err != nil {
		return err
	}
	return s.SetBytes(b)
}
