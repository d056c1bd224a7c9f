//go:build !purego

package lanes

import (
	"encoding/binary"
	"slices"
	"sync"

	"filippo.io/edwards25519"
)

// A Scalar is a number below the group's order, in little-endian.
type Scalar = [32]byte

// signs writes a scalar as the sum of ±2^i for i below 256, with a set bit for
// plus (Hamburg, "Fast and compact elliptic-curve cryptography", 2012). Any four
// of its terms are then one of eight sums or its negative, and never zero.
type signs [32]byte

// A digit names an entry of a table of eight, and a sign.
type digit struct {
	index    uint8
	negative mask
}

var oneHalf, quarter = inverseOf(2), inverseOf(4)

func scalarOf(littleEndian ...byte) *edwards25519.Scalar {
	s, _ := new(edwards25519.Scalar).SetUniformBytes(append(littleEndian, make([]byte, 64-len(littleEndian))...))
	return s
}

func inverseOf(small byte) *edwards25519.Scalar {
	return new(edwards25519.Scalar).Invert(scalarOf(small))
}

// offsetOf returns (2^terms - 1)/2.
func offsetOf(terms int) *edwards25519.Scalar {
	ones := append(slices.Repeat([]byte{0xff}, terms/8), 1<<(terms%8)-1)
	return new(edwards25519.Scalar).Multiply(scalarOf(ones...), oneHalf)
}

var signsOffset = offsetOf(256)

// signsOf recodes s. The bits b stand for 2b - (2^256 - 1), so b = s/2 + (2^256 - 1)/2.
func signsOf(s Scalar) signs { return recode(s, oneHalf, signsOffset) }

// signsOfHalf recodes s/2, for products that go through the encoder, which doubles.
func signsOfHalf(s Scalar) signs { return recode(s, quarter, signsOffset) }

func recode(s Scalar, factor, offset *edwards25519.Scalar) signs {
	var b edwards25519.Scalar
	if _, err := b.SetCanonicalBytes(s[:]); err != nil {
		panic(err)
	}
	return signs(b.MultiplyAdd(&b, factor, offset).Bytes())
}

// digit reads four terms, step apart, that lie in one 64-bit word. Tables hold the sums whose top term is plus.
func (s *signs) digit(first, step int) digit {
	word, gap := binary.LittleEndian.Uint64(s[first>>6*8:])>>(first&63), uint(step-1)&15
	bits := uint8(word&1 | word>>gap&2 | word>>(2*gap)&4 | word>>(3*gap)&8)
	negative := bits>>3 - 1
	return digit{(bits ^ negative) & 7, mask(negative)}
}

// A workspace lives on the heap, where its size aligns it to cache lines.
type workspace struct {
	sum, p point
	q      addend
	enc    encoder
}

var (
	workspaces = sync.Pool{New: func() any { return new(workspace) }}
	oddTables  = sync.Pool{New: func() any { return new([][8]addend) }}
)

// release wipes w, which has held secret multiples.
func (w *workspace) release() {
	*w = workspace{}
	workspaces.Put(w)
}

// Combine sets out[i] to the encoding of the sum of scalar(j)·at(j, i) over the rows j.
func Combine[E ~[32]byte](rows int, scalar func(j int) Scalar, at func(j, i int) *Point, out []E) {
	w, pooled := workspaces.Get().(*workspace), oddTables.Get().(*[][8]addend)
	defer w.release()
	defer oddTables.Put(pooled)
	*pooled = slices.Grow((*pooled)[:0], rows)
	tables := (*pooled)[:rows]
	recoded := make([]signs, rows)
	defer clear(recoded)
	for j := range recoded {
		recoded[j] = signsOfHalf(scalar(j))
	}
	encodeDoubles(&w.enc, out, func(first int) *point {
		idle := omitIdle(first, len(out))
		for j := range tables {
			w.p.load(func(i int) *Point { return at(j, i) }, first, len(out))
			w.oddMultiples(&tables[j], idle)
		}
		w.sum = identity
		for bit := 252; bit >= 0; bit -= 4 {
			for j := range tables {
				skip := idle
				if j == len(tables)-1 {
					skip |= omitT
				}
				w.q.pickAddend(&tables[j], recoded[j].digit(bit, 1))
				addPoint(&w.sum, &w.q, skip)
			}
			if bit > 0 {
				doubleOmitting(&w.sum, 4, idle)
			}
		}
		return &w.sum
	})
}

// oddMultiples fills the table with 1, 3, ... 15 times w.p.
func (w *workspace) oddMultiples(table *[8]addend, idle omit) {
	w.sum = w.p
	doubleOmitting(&w.sum, 1, idle)
	w.q.set(&w.sum)
	table[0].set(&w.p)
	for i := 1; i < len(table); i++ {
		addPoint(&w.p, &w.q, idle)
		table[i].set(&w.p)
	}
}

// A comb has four teeth, spacing bits apart. More combs save doublings, but each
// is 7.5 KB for eight bases, and all of it is read at every use.
const (
	combs   = 4
	spacing = 256 / 4 / combs
)

// Tables are the precomputed multiples of some fixed bases.
type Tables [][combs][8]affine

// NewTables builds the tables of count bases.
func NewTables(count int, at func(i int) *Point) Tables {
	tables := make(Tables, (count+width-1)/width)
	for v := range tables {
		var p point
		p.load(at, v*width, count)
		fillCombs(tables[v][:], &p, spacing)
	}
	return tables
}

// fillCombs builds combs whose teeth are so many doublings of p apart. It spoils p.
func fillCombs(out [][8]affine, p *point, apart int) {
	var denominators [combs * 8]denominator
	for c := range out {
		var teeth [4]addend
		for k := range teeth {
			teeth[k].set(p)
			double(p, apart)
		}
		for index := range out[c] {
			var q addend
			q.setSum(&teeth, 8|index)
			out[c][index], denominators[8*c+index].z = q.affine, q.z
		}
	}
	divide(denominators[:8*len(out)], func(i int) *affine { return &out[i/8][i%8] })
}

// A denominator is the Z of an entry of a table, with room for the product of those before it.
type denominator struct{ z, before element }

// divide divides each entry by its Z. All share one inversion, which would otherwise be three quarters of the work on a table.
func divide(denominators []denominator, entry func(i int) *affine) {
	product := one
	for i := range denominators {
		d := &denominators[i]
		d.before = product
		mul(&product, &product, &d.z)
	}
	var rest, inverse element
	invert(&rest, &product)
	for i := range slices.Backward(denominators) {
		a, d := entry(i), &denominators[i]
		mul(&inverse, &rest, &d.before)
		mul(&rest, &rest, &d.z)
		mul(&a.sum, &a.sum, &inverse)
		mul(&a.diff, &a.diff, &inverse)
		mul(&a.t, &a.t, &inverse)
	}
}

// setSum adds the teeth whose bit is set in plus, and subtracts the others.
func (q *addend) setSum(teeth *[4]addend, plus int) {
	sum := identity
	for k, tooth := range teeth {
		if plus>>k&1 == 0 {
			tooth.sum, tooth.diff = tooth.diff, tooth.sum
			sub(&tooth.t, &zero, &tooth.t)
		}
		addPoint(&sum, &tooth, 0)
	}
	q.set(&sum)
}

// MulTables sets out[i] to the encoding of s times the i-th base.
func MulTables[E ~[32]byte](s Scalar, tables Tables, out []E) {
	w := workspaces.Get().(*workspace)
	defer w.release()
	recoded := signsOfHalf(s)
	var digits [spacing][combs]digit
	for shift := range digits {
		for c := range combs {
			digits[shift][c] = recoded.digit(4*spacing*c+shift, spacing)
		}
	}
	encodeDoubles(&w.enc, out, func(first int) *point {
		w.sum = identity
		for shift := spacing - 1; shift >= 0; shift-- {
			for c, d := range digits[shift] {
				skip := omitZ
				if c == combs-1 {
					skip |= omitT
				}
				w.q.pickAffine(&tables[first/width][c], d)
				addPoint(&w.sum, &w.q, skip)
			}
			if shift > 0 {
				double(&w.sum, 1)
			}
		}
		return &w.sum
	})
}
