package group

import (
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// DecodeEach decodes in[i] into out[i]. Where that fails, ok[i] is false and
// out[i] is the identity.
func DecodeEach(in []Encoded, out []Point, ok []bool) {
	for i := range in {
		p, err := in[i].Decode()
		out[i], ok[i] = p, err == nil
	}
}

// MulEach sets out[i] to the encoding of s·points[i].
func MulEach(s *Scalar, points []Point, out []Encoded) {
	var p Point
	for i := range points {
		out[i] = p.Mul(s, &points[i]).Encode()
	}
}

// MultiMul returns the sum of scalars[i]·points[i]. Its time depends on the scalars.
func MultiMul(scalars []Scalar, points []Point) Point {
	ss, ps := make([]*scalar.Scalar, len(points)), make([]*curve.RistrettoPoint, len(points))
	for i := range points {
		ss[i], ps[i] = scalars[i].multiplier(), points[i].get()
	}
	p := Point{set: true}
	p.v.MultiscalarMulVartime(ss, ps)
	return p
}

// CombineEach sets out[i] to the encoding of the sum of scalars[j]·rows[j][i].
// Its time depends on the scalars.
func CombineEach(scalars []Scalar, rows [][]Point, out []Encoded) {
	column := make([]Point, len(rows))
	for i := range out {
		for j := range rows {
			column[j] = rows[j][i]
		}
		p := MultiMul(scalars, column)
		out[i] = p.Encode()
	}
}

// Bases are points with tables that make multiplying them faster. They are safe
// for concurrent use.
type Bases struct {
	tables []*curve.RistrettoBasepointTable
}

// NewBases builds the tables.
func NewBases(points []Point) *Bases {
	b := &Bases{make([]*curve.RistrettoBasepointTable, len(points))}
	for i := range points {
		b.tables[i] = curve.NewRistrettoBasepointTable(points[i].get())
	}
	return b
}

// MulEach sets out[i] to the encoding of s times the i-th base.
func (b *Bases) MulEach(s *Scalar, out []Encoded) {
	p, m := Point{set: true}, s.multiplier()
	for i, table := range b.tables {
		p.v.MulBasepoint(table, m)
		out[i] = p.Encode()
	}
}
