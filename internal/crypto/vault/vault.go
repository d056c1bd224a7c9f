// Package vault is a key that exists only as shares.
//
// A secret x is the constant of a polynomial, and seat i holds its value x_i at
// i+1. The polynomial's coefficients times G are public (Feldman, FOCS 1987), so
// anyone can compute x_i·G. To get x·R without x, each of a threshold of seats
// gives its partial x_i·R with a proof, and Combine interpolates them.
package vault

import (
	"math/bits"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/group"
)

// A Share is one seat's part of a shared key.
type Share struct {
	Seat   int
	Secret group.Scalar
}

// Apply returns the share's partial of each point.
func (s *Share) Apply(points []group.Point) []group.Encoded {
	partials := make([]group.Encoded, len(points))
	group.MulEach(&s.Secret, points, partials)
	return partials
}

// Combine returns x·R from the partials of R of at least a threshold of seats,
// given in seat order.
func Combine(seats quorum.Seats, partials []group.Point) group.Point {
	return group.MultiMul(group.Lagrange(seats), partials)
}

// Commitments are a polynomial's coefficients times G. The first is the public key.
type Commitments []group.Point

// Commit returns the encoded commitments to f.
func Commit(f group.Poly) []group.Encoded {
	encoded := make([]group.Encoded, len(f))
	for i := range f {
		encoded[i] = new(group.Point).BaseMul(&f[i]).Encode()
	}
	return encoded
}

// Decode checks and decodes commitments.
func Decode(encoded []group.Encoded) (Commitments, error) {
	if len(encoded) == 0 {
		return nil, code.Malformed.Errorf("no commitments")
	}
	return decodePoints(encoded)
}

func decodePoints(encoded []group.Encoded) ([]group.Point, error) {
	points, ok := make([]group.Point, len(encoded)), make([]bool, len(encoded))
	group.DecodeEach(encoded, points, ok)
	for i := range ok {
		if !ok[i] {
			return nil, code.Malformed.Errorf("point %d is not in the group", i)
		}
	}
	return points, nil
}

// At returns a seat's public share, x_i·G.
//
// Horner's rule multiplies only by the seat's number, which has at most seven
// bits. That beats a multi-scalar product with its full-width powers.
func (c Commitments) At(seat int) group.Point {
	x := uint(seat + 1)
	sum := c[len(c)-1]
	for k := len(c) - 2; k >= 0; k-- {
		base := sum
		for bit := bits.Len(x) - 2; bit >= 0; bit-- {
			if sum.Add(&sum, &sum); x>>bit&1 == 1 {
				sum.Add(&sum, &base)
			}
		}
		sum.Add(&sum, &c[k])
	}
	return sum
}

// Hold reports whether s lies on the committed polynomial.
func (c Commitments) Hold(s *Share) bool {
	public := c.At(s.Seat)
	return new(group.Point).BaseMul(&s.Secret).Equal(&public)
}

// Weights returns the weights, in seat order, that take the shares of a
// threshold of seats to the share of another seat.
func Weights(seats quorum.Seats, to int) []group.Scalar {
	gap := func(a, b int) *group.Scalar {
		x, y := group.ScalarOf(uint64(a)), group.ScalarOf(uint64(b))
		return x.Sub(&x, &y)
	}
	weights := make([]group.Scalar, 0, seats.Len())
	for i := range seats.Each() {
		above, below := group.ScalarOf(1), group.ScalarOf(1)
		for j := range (seats &^ (1 << i)).Each() {
			above.Mul(&above, gap(to, j))
			below.Mul(&below, gap(i, j))
		}
		weights = append(weights, *above.Mul(&above, below.Invert(&below)))
	}
	return weights
}
