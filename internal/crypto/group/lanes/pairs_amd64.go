//go:build !purego

package lanes

import "unsafe"

// This file multiplies by a different secret scalar in each lane.

// laneSigns are the recoded scalars of eight lanes. For each bit, a mask has the lanes in which it is set.
type laneSigns [256]mask

// load recodes scalars first to first+7 of count. Lanes past the end get no bits.
func (s *laneSigns) load(scalar func(i int) Scalar, first, count int) {
	var recoded [width]signs
	for lane := range min(width, count-first) {
		recoded[lane] = signsOfHalf(scalar(first + lane))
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
		recoded.load(scalar, first, len(out))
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
		recoded.load(scalar, first, len(out))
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
