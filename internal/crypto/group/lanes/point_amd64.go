//go:build !purego

package lanes

import "unsafe"

// A Point is one curve point: the extended coordinates X, Y, Z and T, each in
// five limbs of weight 2^51. Limbs may come in at up to 2^61, and go out below 2^52.
type Point [4][5]uint64

// A point is eight Points. Its limbs are loose.
type point struct{ x, y, z, t element }

// An affine is the second operand of an addition, if Z = 1: Y+X, Y-X and 2dT.
type affine struct{ sum, diff, t element }

// An addend is the second operand of an addition. Its limbs are tight.
type addend struct {
	affine
	z element
}

// omit names multiplications that an addition can do without.
type omit uint8

const (
	omitZ     omit = 1 << iota // the addend is affine
	omitT                      // a doubling comes next, which does not read T
	omitUpper                  // nobody reads lanes 4 to 7, so AVX2 leaves them as they are, in half the time
)

// omitIdle returns omitUpper if the vector that begins at point first of count has no more than four.
func omitIdle(first, count int) omit {
	if count-first <= width/2 {
		return omitUpper
	}
	return 0
}

var (
	identity    = point{y: one, z: one}
	identityOne = Point{1: {1}, 2: {1}}
)

func (q *addend) pickAddend(table *[8]addend, d digit) {
	pick(q, &table[0].affine, unsafe.Sizeof(table[0]), d)
}

func (q *addend) pickAffine(table *[8]affine, d digit) {
	pick(q, &table[0], unsafe.Sizeof(table[0]), d)
}

func (q *addend) set(p *point) {
	add(&q.sum, &p.y, &p.x)
	sub(&q.diff, &p.y, &p.x)
	add(&q.z, &p.z, &zero)
	add(&q.t, &p.t, &zero)
	mul(&q.t, &q.t, &twiceD)
}

// load fills p with points first to first+7 of count, then with the identity.
func (p *point) load(at func(int) *Point, first, count int) {
	var from [width]*Point
	for lane := range from {
		from[lane] = &identityOne
		if first+lane < count {
			from[lane] = at(first + lane)
		}
	}
	gather(p, &from)
}

// tighten carries every coordinate.
func (p *point) tighten() {
	for _, e := range []*element{&p.x, &p.y, &p.z, &p.t} {
		add(e, e, &zero)
	}
}

// store is the reverse of load. Other code needs tight limbs.
func (p *point) store(at func(int) *Point, first, count int) {
	p.tighten()
	var spare Point
	var to [width]*Point
	for lane := range to {
		to[lane] = &spare
		if first+lane < count {
			to[lane] = at(first + lane)
		}
	}
	scatter(p, &to)
}
