package group

import (
	"slices"
	"sync"
	"sync/atomic"
)

// An engine works on many points at once. All engines give the same answers.
type engine interface {
	decodeEach(in []Encoded, out []Point, ok []bool)
	mulEach(s *Scalar, points []Point, out []Encoded)
	multiMul(scalars []Scalar, points []Point) Point
	combineEach(scalars []Scalar, rows [][]Point, out []Encoded)
	mulPairs(scalars []Scalar, points []Point, out []Encoded)
	mulTwice(scalars [2][]Scalar, points []Point, out [2][]Encoded)
	newBases(points []Point) *Bases
	newBase(p *Point) *Base
}

// engineFor returns the library for so few points that it is faster. The least
// number for the lanes depends on whether they are wide.
func engineFor(points, leastWide, leastNarrow int) engine {
	if points < leastWide || points < leastNarrow && !wide {
		return library{}
	}
	return fastest
}

// DecodeEach decodes in[i] into out[i]. Where that fails, ok[i] is false and
// out[i] is the identity. Its time depends on the input.
func DecodeEach(in []Encoded, out []Point, ok []bool) {
	engineFor(len(in), 2, 3).decodeEach(in, out, ok)
}

// MulEach sets out[i] to the encoding of s·points[i].
func MulEach(s *Scalar, points []Point, out []Encoded) {
	engineFor(len(points), 2, 3).mulEach(s, points, out[:len(points)])
}

// MulPairs sets out[i] to the encoding of scalars[i]·points[i].
func MulPairs(scalars []Scalar, points []Point, out []Encoded) {
	engineFor(len(points), 2, 4).mulPairs(scalars[:len(points)], points, out[:len(points)])
}

// fewPoints is the most whose two products each are quicker side by side, as they fill one vector of lanes.
const fewPoints = 4

// MulTwice returns the encodings of scalars[k][i]·points[i].
func MulTwice(scalars [2][]Scalar, points []Point) [2][]Encoded {
	n := len(points)
	all := make([]Encoded, 2*n)
	out := [2][]Encoded{all[:n:n], all[n:]}
	if n <= fewPoints {
		MulPairs(slices.Concat(scalars[0][:n], scalars[1][:n]), slices.Concat(points, points), all)
	} else {
		fastest.mulTwice(scalars, points, out)
	}
	return out
}

// MultiMul returns the sum of scalars[i]·points[i]. Its time depends on both.
func MultiMul(scalars []Scalar, points []Point) Point {
	return engineFor(len(points), 6, 80).multiMul(scalars[:len(points)], points)
}

// CombineEach sets out[i] to the encoding of the sum of scalars[j]·rows[j][i].
// Its time depends on the scalars, but not on the points.
func CombineEach(scalars []Scalar, rows [][]Point, out []Encoded) {
	engineFor(len(out), 3, 8).combineEach(scalars[:len(rows)], rows, out)
}

// Bases are points with tables that make multiplying them faster. They are safe
// for concurrent use.
type Bases struct {
	mulEach func(s *Scalar, out []Encoded)
}

// NewBases builds the tables.
func NewBases(points []Point) *Bases { return engineFor(len(points), 1, 4).newBases(points) }

// usesBeforeTables is about how many products without tables cost as much as the tables do.
const usesBeforeTables = 6

// NewLazyBases is NewBases for points that may be used seldom. It keeps them, and builds the tables only once they would have paid.
func NewLazyBases(points []Point) *Bases {
	var uses atomic.Int64
	tables := sync.OnceValue(func() *Bases { return NewBases(points) })
	return &Bases{func(s *Scalar, out []Encoded) {
		if uses.Add(1) > usesBeforeTables {
			tables().MulEach(s, out)
		} else {
			MulEach(s, points, out[:len(points)])
		}
	}}
}

// MulEach sets out[i] to the encoding of s times the i-th base.
func (b *Bases) MulEach(s *Scalar, out []Encoded) { b.mulEach(s, out) }

// A Base is one point with a table for multiplying it by many scalars. It is safe
// for concurrent use.
type Base struct {
	mulEach func(scalars []Scalar, out []Encoded)
}

// NewBase builds the table.
func NewBase(p *Point) *Base { return fastest.newBase(p) }

// MulEach returns the encoding of each scalar times the base.
func (b *Base) MulEach(scalars []Scalar) []Encoded {
	out := make([]Encoded, len(scalars))
	b.mulEach(scalars, out)
	return out
}
