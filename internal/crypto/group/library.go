package group

import (
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// library is the engine that runs anywhere: one point at a time.
type library struct{}

func (library) decodeEach(in []Encoded, out []Point, ok []bool) {
	for i := range in {
		p, err := in[i].Decode()
		out[i], ok[i] = p, err == nil
	}
}

func (library) mulEach(s *Scalar, points []Point, out []Encoded) {
	var p Point
	for i := range points {
		out[i] = p.Mul(s, &points[i]).Encode()
	}
}

func (library) multiMul(scalars []Scalar, points []Point) Point {
	ss, ps := make([]*scalar.Scalar, len(points)), make([]*curve.RistrettoPoint, len(points))
	for i := range points {
		ss[i], ps[i] = scalars[i].multiplier(), points[i].get()
	}
	p := Point{set: true}
	p.v.MultiscalarMulVartime(ss, ps)
	return p
}

func (l library) combineEach(scalars []Scalar, rows [][]Point, out []Encoded) {
	column := make([]Point, len(rows))
	for i := range out {
		for j := range rows {
			column[j] = rows[j][i]
		}
		p := l.multiMul(scalars, column)
		out[i] = p.Encode()
	}
}

func (library) newBases(points []Point) *Bases {
	tables := make([]*curve.RistrettoBasepointTable, len(points))
	for i := range points {
		tables[i] = curve.NewRistrettoBasepointTable(points[i].get())
	}
	return &Bases{func(s *Scalar, out []Encoded) {
		p, m := Point{set: true}, s.multiplier()
		for i, table := range tables {
			p.v.MulBasepoint(table, m)
			out[i] = p.Encode()
		}
	}}
}

func (library) mulPairs(scalars []Scalar, points []Point, out []Encoded) {
	var p Point
	for i := range points {
		out[i] = p.Mul(&scalars[i], &points[i]).Encode()
	}
}

func (l library) mulTwice(scalars [2][]Scalar, points []Point, out [2][]Encoded) {
	for k := range out {
		l.mulPairs(scalars[k], points, out[k])
	}
}

func (library) newBase(base *Point) *Base {
	table := curve.NewRistrettoBasepointTable(base.get())
	return &Base{func(scalars []Scalar, out []Encoded) {
		p := Point{set: true}
		for i := range scalars {
			p.v.MulBasepoint(table, scalars[i].multiplier())
			out[i] = p.Encode()
		}
	}}
}
