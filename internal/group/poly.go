package group

import "tidewater.example/sealed/internal/quorum"

// A Poly is a polynomial's coefficients, the constant first. Seat i's share is
// its value at i+1.
type Poly []Scalar

// At returns the value at x, which must not be negative.
func (f Poly) At(x int) (y Scalar) {
	at := ScalarOf(uint64(x))
	for i := len(f) - 1; i >= 0; i-- {
		y.MulAdd(&y, &at, &f[i])
	}
	return y
}

// AtSeats sets out[i] to the value at i+1.
func (f Poly) AtSeats(out []Scalar) {
	for i := range out {
		out[i] = f.At(i + 1)
	}
}

// Lagrange returns the weights, in seat order, that take the seats' shares to
// the value at 0.
func Lagrange(seats quorum.Seats) []Scalar {
	weights := make([]Scalar, 0, seats.Len())
	for i := range seats.Each() {
		xi, num, den := ScalarOf(uint64(i+1)), ScalarOf(1), ScalarOf(1)
		for j := range seats.Each() {
			if xj := ScalarOf(uint64(j + 1)); j != i {
				num.Mul(&num, &xj)
				den.Mul(&den, xj.Sub(&xj, &xi))
			}
		}
		weights = append(weights, *num.Mul(&num, den.Invert(&den)))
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
