//go:build !purego

package lanes

import (
	"unsafe"

	"filippo.io/edwards25519"
)

// This file multiplies by a different secret scalar in each lane.

// laneSigns are the recoded scalars of eight lanes. For each bit, a mask has the lanes in which it is set.
// The last few are never set, and are for a WideTable.
type laneSigns [wideTerms]mask

// load recodes the halves of scalars first to first+7 of count, given the offsetOf their terms. Lanes past the end get no bits.
func (s *laneSigns) load(scalar func(i int) Scalar, first, count int, offset *edwards25519.Scalar) {
	var recoded [width]signs
	for lane := range min(width, count-first) {
		recoded[lane] = recode(scalar(first+lane), quarter, offset)
	}
	for at := range len(signs{}) {
		var rows uint64
		for lane := range recoded {
			rows |= uint64(recoded[lane][at]) << (8 * lane)
		}
		rows = transposed(rows)
		for bit := range 8 {
			s[8*at+bit] = mask(rows >> (8 * bit))
		}
	}
	clear(recoded[:])
}

// transposed moves bit j of byte i to bit i of byte j, by exchanging ever larger squares across the diagonal.
func transposed(x uint64) uint64 {
	exchange := func(apart uint, where uint64) {
		differ := (x ^ x>>apart) & where
		x ^= differ | differ<<apart
	}
	exchange(7, 0x00aa00aa00aa00aa)
	exchange(14, 0x0000cccc0000cccc)
	exchange(28, 0x00000000f0f0f0f0)
	return x
}

// choices are a digit for each lane.
type choices struct {
	wanted   uint64 // for each entry of a table, a byte with the lanes that name it
	negative mask
}

func (c *choices) add(lane int, d digit) {
	c.wanted |= 1 << ((8*uint(d.index) + uint(lane)) & 63)
	c.negative |= d.negative & (1 << (lane & 7))
}

// digits is signs.digit for all lanes at once.
func (s *laneSigns) digits(first, step int) choices {
	negative := ^s[first+3*step]
	// agreeing has, for each entry, the lanes whose index has the same bit as that entry's. The entries that lack the bit are given.
	agreeing := func(bit int, lacking uint64) uint64 {
		return uint64(s[first+bit*step]^negative)*0x0101010101010101 ^ lacking
	}
	return choices{agreeing(0, 0x00ff00ff00ff00ff) & agreeing(1, 0x0000ffff0000ffff) & agreeing(2, 0x00000000ffffffff), negative}
}

// chooseAffine is pickAffine with a digit for each lane.
func (q *addend) chooseAffine(table *[8]affine, c choices) {
	if ifma {
		pickIFMA(q, &table[0], unsafe.Sizeof(table[0]), c.wanted, c.negative)
		return
	}
	for entry := range table {
		q.take(&table[entry], mask(c.wanted>>(8*entry)))
	}
	q.negate(c.negative)
}

// chooseAddend is pickAddend with a digit for each lane.
func (q *addend) chooseAddend(table *[8]addend, c choices) {
	if ifma {
		pickIFMA(q, &table[0].affine, unsafe.Sizeof(table[0]), c.wanted, c.negative)
		return
	}
	for entry := range table {
		q.take(&table[entry].affine, mask(c.wanted>>(8*entry)))
		replace(&q.z, &table[entry].z, mask(c.wanted>>(8*entry)))
	}
	q.negate(c.negative)
}

// take copies some lanes of from.
func (a *affine) take(from *affine, where mask) {
	replace(&a.sum, &from.sum, where)
	replace(&a.diff, &from.diff, where)
	replace(&a.t, &from.t, where)
}

// negate negates some lanes.
func (a *affine) negate(where mask) {
	sum := a.sum
	replace(&a.sum, &a.diff, where)
	replace(&a.diff, &sum, where)
	negate(&a.t, where)
}

// MulPairs sets out[i] to the encoding of scalar(i)·at(i).
func MulPairs[E ~[32]byte](scalar func(i int) Scalar, at func(i int) *Point, out []E) {
	w := workspaces.Get().(*workspace)
	defer w.release()
	table, recoded := new([8]addend), new(laneSigns)
	defer clear(recoded[:])
	encodeDoubles(&w.enc, out, func(first int) *point {
		recoded.load(scalar, first, len(out), signsOffset)
		w.p.load(at, first, len(out))
		idle := omitIdle(first, len(out))
		w.oddMultiples(table, idle)
		w.sum = identity
		for bit := 252; bit >= 0; bit -= 4 {
			w.q.chooseAddend(table, recoded.digits(bit, 1))
			addPoint(&w.sum, &w.q, omitT|idle)
			if bit > 0 {
				doubleOmitting(&w.sum, 4, idle)
			}
		}
		return &w.sum
	})
}

// MulTwice sets out[k][i] to the encoding of scalar(k, i)·at(i). Each point gets one comb, whose doublings both
// of its products share. That takes 318 doublings, where MulPairs would take 504.
func MulTwice[E ~[32]byte](scalar func(k, i int) Scalar, at func(i int) *Point, out [2][]E) {
	w := workspaces.Get().(*workspace)
	defer w.release()
	comb, recoded, count := new([8]addend), new(laneSigns), len(out[0])
	defer clear(recoded[:])
	products := make([]E, (count+width-1)/width*2*width) // a vector of first ones, and then the second ones of the same points
	defer clear(products)
	encodeDoubles(&w.enc, products, func(place int) *point {
		k, first := place/width%2, place/(2*width)*width
		if k == 0 {
			w.p.load(at, first, count)
			w.fillComb(comb)
		}
		recoded.load(func(i int) Scalar { return scalar(k, i) }, first, count, signsOffset)
		w.sum = identity
		for shift := singleSpacing - 1; shift >= 0; shift-- {
			w.q.chooseAddend(comb, recoded.digits(shift, singleSpacing))
			addPoint(&w.sum, &w.q, omitT)
			if shift > 0 {
				double(&w.sum, 1)
			}
		}
		return &w.sum
	})
	for i := range count {
		place := i/width*2*width + i%width
		out[0][i], out[1][i] = products[place], products[place+width]
	}
}

// singleSpacing is that of a comb which covers a whole scalar.
const singleSpacing = 256 / 4

// fillComb builds such a comb of w.p, which it spoils. It visits the entries so that each differs from the last in the sign of one tooth.
func (w *workspace) fillComb(comb *[8]addend) {
	var twice [3]addend // each of the lower teeth
	w.sum = identity
	for k := range twice {
		w.q.set(&w.p)
		w.q.negate(^mask(0))
		addPoint(&w.sum, &w.q, 0)
		double(&w.p, 1)
		twice[k].set(&w.p)
		double(&w.p, singleSpacing-1)
	}
	w.q.set(&w.p)
	addPoint(&w.sum, &w.q, 0)
	comb[0].set(&w.sum)
	index := 0
	for _, k := range [...]int{0, 1, 0, 2, 0, 1, 0} {
		addPoint(&w.sum, &twice[k], 0)
		twice[k].negate(^mask(0))
		index ^= 1 << k
		comb[index].set(&w.sum)
	}
}

// A Table is the precomputed multiples of one base, the same in every lane.
type Table [combs][8]affine

// NewTable builds the table of a base.
func NewTable(base *Point) *Table {
	return (*Table)(&NewTables(width, func(int) *Point { return base })[0])
}

// MulTable sets out[i] to the encoding of scalar(i) times the table's base.
func MulTable[E ~[32]byte](scalar func(i int) Scalar, table *Table, out []E) {
	w := workspaces.Get().(*workspace)
	defer w.release()
	recoded := new(laneSigns)
	defer clear(recoded[:])
	encodeDoubles(&w.enc, out, func(first int) *point {
		recoded.load(scalar, first, len(out), signsOffset)
		idle := omitIdle(first, len(out))
		w.sum = identity
		for shift := spacing - 1; shift >= 0; shift-- {
			for c := range table {
				w.q.chooseAffine(&table[c], recoded.digits(4*spacing*c+shift, spacing))
				skip := omitZ | idle
				if c == combs-1 {
					skip |= omitT
				}
				addPoint(&w.sum, &w.q, skip)
			}
			if shift > 0 {
				doubleOmitting(&w.sum, 1, idle)
			}
		}
		return &w.sum
	})
}
