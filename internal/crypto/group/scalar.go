package group

import (
	"encoding/binary"
	"io"

	"filippo.io/edwards25519"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
)

// A Scalar is a number modulo the group's order. The zero value is 0.
type Scalar struct{ v edwards25519.Scalar }

var errScalar = code.Malformed.Errorf("scalar is not canonical")

// ScalarOf returns x as a Scalar.
func ScalarOf(x uint64) Scalar {
	var b digest.Hash
	binary.LittleEndian.PutUint64(b[:], x)
	return ScalarFromDigest(b)
}

// ScalarFromDigest returns the low 252 bits of h, read as little-endian.
func ScalarFromDigest(h digest.Hash) (s Scalar) {
	h[31] &= 0x0f
	must(s.v.SetCanonicalBytes(h[:]))
	return s
}

// RandomScalar returns a uniform Scalar. It panics if rand fails.
func RandomScalar(rand io.Reader) (s Scalar) {
	var b [64]byte
	must(io.ReadFull(rand, b[:]))
	must(s.v.SetUniformBytes(b[:]))
	return s
}

// HashToScalar returns a Scalar that is within 2^-127 of uniform, because the
// group's order is that close to 2^252.
func HashToScalar(label digest.Label, parts ...[]byte) Scalar {
	return ScalarFromDigest(digest.Sum(label, parts...))
}

func (s *Scalar) Add(a, b *Scalar) *Scalar { s.v.Add(&a.v, &b.v); return s }
func (s *Scalar) Sub(a, b *Scalar) *Scalar { s.v.Subtract(&a.v, &b.v); return s }
func (s *Scalar) Mul(a, b *Scalar) *Scalar { s.v.Multiply(&a.v, &b.v); return s }
func (s *Scalar) Neg(a *Scalar) *Scalar    { s.v.Negate(&a.v); return s }
func (s *Scalar) Equal(t *Scalar) bool     { return s.v.Equal(&t.v) == 1 }
func (s *Scalar) IsZero() bool             { return s.Equal(&Scalar{}) }

// MulAdd sets s to a·b + c.
func (s *Scalar) MulAdd(a, b, c *Scalar) *Scalar { s.v.MultiplyAdd(&a.v, &b.v, &c.v); return s }

// Invert sets s to 1/a, or to 0 if a is 0.
func (s *Scalar) Invert(a *Scalar) *Scalar { s.v.Invert(&a.v); return s }

// Bytes returns the canonical little-endian encoding.
func (s *Scalar) Bytes() [32]byte { return [32]byte(s.v.Bytes()) }

// SetBytes accepts only a canonical encoding, and otherwise leaves s alone.
func (s *Scalar) SetBytes(b [32]byte) error {
	if _, err := s.v.SetCanonicalBytes(b[:]); err != nil {
		return errScalar
	}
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
