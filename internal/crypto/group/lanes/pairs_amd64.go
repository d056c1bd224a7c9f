//go:build !purego

package lanes

import "unsafe"

// This file multiplies by a different secret scalar in each lane.

// laneSigns are the recoded scalars of eight lanes.
type laneSigns [width]signs

// load recodes scalars first to first+7 of count. Lanes past the end keep what they held.
func (s *laneSigns) load(scalar func(i int) Scalar, first, count int) {
	for lane := range min(width, count-first) {
		s[lane] = signsOfHalf(scalar(first + lane))
	}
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

func (s *laneSigns) digits(first, step int) (c choices) {
	for lane := range s {
		c.add(lane, s[lane].digit(first, step))
	}
	return c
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
