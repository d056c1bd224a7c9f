//go:build !purego

package lanes

// This file multiplies by a different secret scalar in each lane.

// laneSigns are the recoded scalars of eight lanes.
type laneSigns [width]signs

// load recodes scalars first to first+7 of count. Lanes past the end keep what they held.
func (s *laneSigns) load(scalar func(i int) Scalar, first, count int) {
	for lane := range min(width, count-first) {
		s[lane] = signsOfHalf(scalar(first + lane))
	}
}

// digits returns, for each entry of a table, the lanes whose digit names it, and
// the lanes whose digit is negative.
func (s *laneSigns) digits(first, step int) (wanted [8]mask, negative mask) {
	var all uint64 // a byte for each entry
	for lane := range s {
		d := s[lane].digit(first, step)
		all |= 1 << ((8*uint(d.index) + uint(lane)) & 63)
		negative |= d.negative & (1 << lane)
	}
	for entry := range wanted {
		wanted[entry] = mask(all >> (8 * entry))
	}
	return wanted, negative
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
		w.oddMultiples(table)
		w.sum = identity
		for bit := 252; bit >= 0; bit -= 4 {
			wanted, negative := recoded.digits(bit, 1)
			for entry := range table {
				w.q.take(&table[entry].affine, wanted[entry])
				replace(&w.q.z, &table[entry].z, wanted[entry])
			}
			w.q.negate(negative)
			addPoint(&w.sum, &w.q, omitT)
			if bit > 0 {
				double(&w.sum, 4)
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
		w.sum = identity
		for shift := spacing - 1; shift >= 0; shift-- {
			for c := range table {
				wanted, negative := recoded.digits(4*spacing*c+shift, spacing)
				for entry := range table[c] {
					w.q.take(&table[c][entry], wanted[entry])
				}
				w.q.negate(negative)
				skip := omitZ
				if c == combs-1 {
					skip |= omitT
				}
				addPoint(&w.sum, &w.q, skip)
			}
			if shift > 0 {
				double(&w.sum, 1)
			}
		}
		return &w.sum
	})
}
