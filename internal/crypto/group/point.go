// Package group is the prime-order group ristretto255 (RFC 9496), its scalars,
// and polynomials over them.
//
// Methods set their receiver and return it, and arguments may alias it.
// Everything takes constant time unless its comment says otherwise.
package group

import (
	"encoding/hex"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
)

// A Point is an element of the group. The zero value is the identity.
type Point struct {
	_   [0]func() // one element has many representations, so forbid ==
	v   curve.RistrettoPoint
	set bool
}

// Encoded is a Point's canonical encoding, not yet checked. The zero value
// encodes the identity.
type Encoded [32]byte

var (
	errPoint = code.Malformed.Errorf("not a group element")
	identity = curve.NewRistrettoPoint()
)

// HashToPoint returns a Point whose logarithm nobody knows.
func HashToPoint(label digest.Label, parts ...[]byte) Point {
	seed := digest.Sum(label, parts...)
	low, high := digest.Sum(digest.PointHalf, []byte{0}, seed[:]), digest.Sum(digest.PointHalf, []byte{1}, seed[:])
	p := Point{set: true}
	must(p.v.SetUniformBytes(append(low[:], high[:]...)))
	return p
}

func (p *Point) get() *curve.RistrettoPoint {
	if !p.set {
		return identity
	}
	return &p.v
}

func (s *Scalar) multiplier() *scalar.Scalar {
	b := s.Bytes()
	return must(scalar.NewFromBits(b[:]))
}

func (p *Point) Add(a, b *Point) *Point { p.v.Add(a.get(), b.get()); p.set = true; return p }
func (p *Point) Sub(a, b *Point) *Point { p.v.Sub(a.get(), b.get()); p.set = true; return p }
func (p *Point) Neg(a *Point) *Point    { p.v.Neg(a.get()); p.set = true; return p }
func (p *Point) Equal(q *Point) bool    { return p.get().Equal(q.get()) == 1 }
func (p *Point) IsIdentity() bool       { return p.Equal(&Point{}) }

// Mul sets p to s·q.
func (p *Point) Mul(s *Scalar, q *Point) *Point {
	if !p.mulInLanes(s, q) {
		p.v.Mul(q.get(), s.multiplier())
	}
	p.set = true
	return p
}

// BaseMul sets p to s·G.
func (p *Point) BaseMul(s *Scalar) *Point {
	if !p.baseMulInLanes(s) {
		p.v.MulBasepoint(curve.RISTRETTO_BASEPOINT_TABLE, s.multiplier())
	}
	p.set = true
	return p
}

// Encode returns the canonical encoding of p.
func (p *Point) Encode() Encoded {
	var c curve.CompressedRistretto
	return Encoded(*c.SetRistrettoPoint(p.get()))
}

// Decode accepts only canonical encodings, the identity's among them.
func (e Encoded) Decode() (Point, error) {
	p := Point{set: true}
	if _, err := p.v.SetCompressed((*curve.CompressedRistretto)(&e)); err != nil {
		return Point{}, errPoint
	}
	return p, nil
}

func (e *Encoded) Code(c *wire.Codec)              { c.Fixed(e[:]) }
func (e Encoded) String() string                   { return hex.EncodeToString(e[:]) }
func (e Encoded) MarshalText() ([]byte, error)     { return []byte(e.String()), nil }
func (e *Encoded) UnmarshalText(text []byte) error { return wire.FromHex(e[:], text) }
