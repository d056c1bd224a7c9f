//go:build !purego

package lanes

// This file multiplies one base by a different secret scalar in each lane, as MulTable does, in about half the time. It needs Wide.
//
// A Table repeats each entry in all lanes, and reads 7.5 KB to choose among eight. Here each lane holds
// another entry, and one permutation of registers chooses among sixteen for all lanes, in constant time.

const (
	wideCombs, wideTeeth, wideSpacing = 13, 5, 4

	wideTerms = wideCombs * wideTeeth * wideSpacing
)

var wideOffset = offsetOf(wideTerms)

// A WideTable is the precomputed multiples of one base. Each comb has the sixteen sums whose top tooth is plus.
type WideTable [wideCombs][2]affine

// NewWideTable builds the table of a base.
func NewWideTable(base *Point) *WideTable {
	// For each half of a comb and each tooth, these are the entries in which it is minus.
	minus := [2][wideTeeth]mask{{0x55, 0x33, 0x0f, 0xff}, {0x55, 0x33, 0x0f}}
	table := new(WideTable)
	var denominators [2 * wideCombs]denominator
	var p point
	var q addend
	p.fill(base)
	for c := range table {
		sums := [2]point{identity, identity}
		for k := range wideTeeth {
			for half := range sums {
				q.set(&p)
				q.negate(minus[half][k])
				addPoint(&sums[half], &q, 0)
			}
			double(&p, wideSpacing)
		}
		for half := range sums {
			q.set(&sums[half])
			table[c][half], denominators[2*c+half].z = q.affine, q.z
		}
	}
	divide(denominators[:], func(i int) *affine { return &table[i/2][i%2] })
	return table
}

// MulWideTable sets out[i] to the encoding of scalar(i) times the table's base.
func MulWideTable[E ~[32]byte](scalar func(i int) Scalar, table *WideTable, out []E) {
	w := workspaces.Get().(*workspace)
	defer w.release()
	recoded := new(laneSigns)
	defer clear(recoded[:])
	encodeDoubles(&w.enc, out, func(first int) *point {
		recoded.load(scalar, first, len(out), wideOffset)
		w.sum = identity
		for shift := wideSpacing - 1; shift >= 0; shift-- {
			for c := range table {
				indexes, negative := recoded.wideDigits(wideTeeth*wideSpacing*c + shift)
				lookUpIFMA(&w.q.affine, &table[c], indexes, negative)
				skip := omitZ
				if c == wideCombs-1 {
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

// wideDigits reads the terms of one comb in all lanes, as lookUpIFMA takes them.
func (s *laneSigns) wideDigits(first int) (indexes uint32, negative mask) {
	negative = ^s[first+(wideTeeth-1)*wideSpacing]
	for k := range wideTeeth - 1 {
		indexes = indexes<<8 | uint32(s[first+k*wideSpacing]^negative)
	}
	return indexes, negative
}

// lookUpIFMA gives each lane of out one of the table's sixteen lanes, and negates some. Each byte of indexes
// is a mask with one bit of every lane's index, and the lowest byte has their highest bits.
//
//go:noescape
func lookUpIFMA(out *affine, table *[2]affine, indexes uint32, negative mask)
