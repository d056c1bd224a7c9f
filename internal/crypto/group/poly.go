package group

import (
	"math/bits"
	"slices"
	"sync"

	"tidewater.example/sealed/internal/base/quorum"
)

// A Poly is a polynomial's coefficients, the constant first. Seat i's share is
// its value at i+1.
type Poly []Scalar

// At returns the value at x, which must not be negative.
func (f Poly) At(x int) (y Scalar) {
	at := ScalarOf(uint64(x))
	for i := range slices.Backward(f) {
		y.MulAdd(&y, &at, &f[i])
	}
	return y
}

// Within these limits a value is below 2^252 · 64^21 · 1.02 < 2^379, so it can be
// summed in six words and reduced once.
const (
	maxSmallTerms = 22
	maxSmallX     = 64
)

// AtSeats sets out[i] to the value at i+1.
func (f Poly) AtSeats(out []Scalar) {
	if len(f) > maxSmallTerms || len(out) > maxSmallX {
		for i := range out {
			out[i] = f.At(i + 1)
		}
		return
	}
	var values [maxSmallX][6]uint64
	if !f.evaluateInLanes(values[:len(out)]) {
		for i := range out {
			values[i] = horner(f, uint64(i+1))
		}
	}
	for i := range out {
		out[i].reduce(&values[i])
	}
}

// EncodedAtSeats sets out[i] to the encoding of the value at i+1.
func (f Poly) EncodedAtSeats(out [][32]byte) {
	values := slices.Grow(make([]Scalar, 0, maxSmallX), len(out))[:len(out)]
	f.AtSeats(values)
	for i := range out {
		out[i] = values[i].Bytes()
	}
}

// horner evaluates over the integers.
func horner(terms Poly, x uint64) [6]uint64 {
	var w0, w1, w2, w3, w4, w5, carry uint64
	for i := len(terms) - 1; i >= 0; i-- {
		c := &terms[i].w
		carry, w0 = mulAdd(w0, x, c[0], 0)
		carry, w1 = mulAdd(w1, x, c[1], carry)
		carry, w2 = mulAdd(w2, x, c[2], carry)
		carry, w3 = mulAdd(w3, x, c[3], carry)
		carry, w4 = mulAdd(w4, x, 0, carry)
		w5 = w5*x + carry
	}
	return [6]uint64{w0, w1, w2, w3, w4, w5}
}

// mulAdd returns a·b + c + d, which always fits.
func mulAdd(a, b, c, d uint64) (hi, lo uint64) {
	hi, lo = bits.Mul64(a, b)
	lo, c = bits.Add64(lo, c, 0)
	hi, _ = bits.Add64(hi, 0, c)
	lo, d = bits.Add64(lo, d, 0)
	hi, _ = bits.Add64(hi, 0, d)
	return hi, lo
}

// inverses holds 1/k for k up to the last seat's x.
var inverses = sync.OnceValue(func() (table [quorum.MaxSeats + 1]Scalar) {
	for k := range table {
		table[k].Invert(new(ScalarOf(uint64(k))))
	}
	return table
})

// Lagrange returns the weights, in seat order, that take the seats' shares to
// the value at 0. Its time depends on the seats.
func Lagrange(seats quorum.Seats) []Scalar {
	over, product := inverses(), ScalarOf(1)
	for i := range seats.Each() {
		product.Mul(&product, new(ScalarOf(uint64(i+1))))
	}
	weights := make([]Scalar, 0, seats.Len())
	for i := range seats.Each() {
		var w Scalar
		w.Mul(&product, &over[i+1])
		for j := range seats.Each() {
			switch {
			case j > i:
				w.Mul(&w, &over[j-i])
			case j < i:
				w.Mul(w.Neg(&w), &over[i-j])
			}
		}
		weights = append(weights, w)
	}
	return weights
}

// Dot returns the sum of a[i]·b[i].
func Dot(a, b []Scalar) (sum Scalar) {
	for i := range a {
		sum.MulAdd(&a[i], &b[i], &sum)
	}
	return sum
}
