//go:build !purego

package group

import (
	"sync"
	"unsafe"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"tidewater.example/sealed/internal/crypto/group/lanes"
)

var wide = lanes.Wide()

// spreads says that even one product is quicker in the lanes, spread across them.
var spreads = wide && sameLayout()

var fastest = func() engine {
	if lanes.Supported() && sameLayout() {
		return eightLanes{}
	}
	return library{}
}()

// coordinates looks inside the library's point, which offers no other way to them
// than an encoding, at the price of a square root each way.
func coordinates(p *curve.RistrettoPoint) *lanes.Point { return (*lanes.Point)(unsafe.Pointer(p)) }

// sameLayout guards coordinates against another version or build of the library.
func sameLayout() bool {
	if unsafe.Sizeof(curve.RistrettoPoint{}) != unsafe.Sizeof(lanes.Point{}) {
		return false
	}
	generator := coordinates(curve.RISTRETTO_BASEPOINT_POINT)
	return generator[0][0] == 0x62d608f25d51a && generator[1][0] == 0x6666666666658 && generator[2] == [5]uint64{1}
}

// eightLanes is the engine for processors with AVX-512 IFMA or AVX2.
type eightLanes struct{}

func (eightLanes) decodeEach(in []Encoded, out []Point, ok []bool) {
	lanes.Decode(in, func(i int) *lanes.Point {
		out[i].set = true
		return coordinates(&out[i].v)
	}, ok)
}

func (e eightLanes) mulEach(s *Scalar, points []Point, out []Encoded) {
	e.combineEach([]Scalar{*s}, [][]Point{points}, out)
}

func (eightLanes) multiMul(scalars []Scalar, points []Point) Point {
	p := Point{set: true}
	*coordinates(&p.v) = lanes.MultiMul(len(points),
		func(i int) lanes.Scalar { return scalars[i].Bytes() },
		func(i int) *lanes.Point { return coordinates(points[i].get()) })
	return p
}

func (eightLanes) combineEach(scalars []Scalar, rows [][]Point, out []Encoded) {
	lanes.Combine(len(rows),
		func(j int) lanes.Scalar { return scalars[j].Bytes() },
		func(j, i int) *lanes.Point { return coordinates(rows[j][i].get()) }, out)
}

func (e eightLanes) newBases(points []Point) *Bases {
	count := len(points)
	if count == 1 {
		base := e.newBase(&points[0])
		return &Bases{func(s *Scalar, out []Encoded) { base.mulEach([]Scalar{*s}, out[:1]) }}
	}
	tables := lanes.NewTables(count, func(i int) *lanes.Point { return coordinates(points[i].get()) })
	return &Bases{func(s *Scalar, out []Encoded) { lanes.MulTables(s.Bytes(), tables, out[:count]) }}
}

func (eightLanes) mulPairs(scalars []Scalar, points []Point, out []Encoded) {
	lanes.MulPairs(
		func(i int) lanes.Scalar { return scalars[i].Bytes() },
		func(i int) *lanes.Point { return coordinates(points[i].get()) }, out)
}

func (eightLanes) mulTwice(scalars [2][]Scalar, points []Point, out [2][]Encoded) {
	lanes.MulTwice(
		func(k, i int) lanes.Scalar { return scalars[k][i].Bytes() },
		func(i int) *lanes.Point { return coordinates(points[i].get()) }, out)
}

// fewScalars is the most that take less time one by one than together. One trade never has more for a base.
const fewScalars = 2

// newBase builds each of two tables when it is first needed. Most callers always have few scalars, or always many.
func (eightLanes) newBase(p *Point) *Base {
	base := *coordinates(p.get())
	table := sync.OnceValue(func() mulTable { return newTable(&base) })
	comb := sync.OnceValue(func() *lanes.Comb { return lanes.NewComb(&base) })
	return &Base{func(scalars []Scalar, out []Encoded) {
		if len(out) > fewScalars {
			table()(func(i int) lanes.Scalar { return scalars[i].Bytes() }, out)
			return
		}
		for i := range out {
			product := Point{set: true}
			*coordinates(&product.v) = comb().Mul(scalars[i].Bytes())
			out[i] = product.Encode()
		}
	}}
}

// A mulTable sets out[i] to the encoding of scalar(i) times one base.
type mulTable func(scalar func(i int) lanes.Scalar, out []Encoded)

func newTable(base *lanes.Point) mulTable {
	if wide {
		table := lanes.NewWideTable(base)
		return func(scalar func(int) lanes.Scalar, out []Encoded) { lanes.MulWideTable(scalar, table, out) }
	}
	table := lanes.NewTable(base)
	return func(scalar func(int) lanes.Scalar, out []Encoded) { lanes.MulTable(scalar, table, out) }
}

// evaluateInLanes sets out[i] to a small polynomial's unreduced value at i+1, and reports whether the processor could.
func (f Poly) evaluateInLanes(out [][6]uint64) bool {
	if wide {
		lanes.Evaluate(len(f), func(k int) *[4]uint64 { return &f[k].w }, out)
	}
	return wide
}

var generatorComb = sync.OnceValue(func() *lanes.Comb { return lanes.NewComb(coordinates(curve.RISTRETTO_BASEPOINT_POINT)) })

// baseMulInLanes sets p's coordinates to those of s·G, and reports whether the processor could.
func (p *Point) baseMulInLanes(s *Scalar) bool {
	if spreads {
		*coordinates(&p.v) = generatorComb().Mul(s.Bytes())
	}
	return spreads
}

// mulInLanes sets p's coordinates to those of s·q, and reports whether the processor could.
func (p *Point) mulInLanes(s *Scalar, q *Point) bool {
	if spreads {
		*coordinates(&p.v) = coordinates(q.get()).Mul(s.Bytes())
	}
	return spreads
}
