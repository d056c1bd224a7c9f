//go:build !purego

package lanes

import (
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	"filippo.io/edwards25519"
)

// This file sums products of points that recur, such as a committee's keys, with a few new points whose scalars are
// short. It is Straus's method with a point in each lane, and all terms share 128 doublings. Its time and its
// addresses depend on its input, so it must be given no secret.

// A Known point's comb has six teeth. Eight would save a quarter of its additions, and take 20 KB in place of 5.
const (
	knownTeeth   = 6
	knownSpacing = 43
)

// New points are multiplied by signed digits of four bits. The last digit takes the carry.
const (
	newWindow = 4
	newDigits = 128/newWindow + 1
)

// An entry is one lane of an addend, laid out as a Point so that gather and scatter can move it.
type entry = Point

var identityEntry = entry{0: {1}, 1: {1}, 3: {1}}

// A Known is the precomputed multiples of a point: each sum of its teeth, with either sign, in which the top one is plus.
type Known [1 << (knownTeeth - 1)]entry

// multiples are 1 to 8 times a new point.
type multiples [1 << (newWindow - 1)]entry

func (q *addend) asPoint() *point { return (*point)(unsafe.Pointer(q)) }

// storeEntries writes the lanes of p, as addends, to entries first to first+7 of count.
func (q *addend) storeEntries(p *point, at func(i int) *entry, first, count int) {
	q.set(p)
	var spare entry
	var to [width]*entry
	for lane := range to {
		to[lane] = &spare
		if first+lane < count {
			to[lane] = at(first + lane)
		}
	}
	scatter(q.asPoint(), &to)
}

// NewKnown builds the tables of some points. Each is an allocation of its own, so that it can be dropped alone.
func NewKnown(points []Point) []*Known {
	tables := make([]*Known, len(points))
	for i := range tables {
		tables[i] = new(Known)
	}
	w := new(struct {
		sums  [len(Known{})]point
		twice [knownTeeth]addend
		tooth point
		q     addend
	})
	for first := 0; first < len(points); first += width {
		w.tooth.load(func(i int) *Point { return &points[i] }, first, len(points))
		w.sums[0] = identity
		for k := range knownTeeth {
			w.q.set(&w.tooth)
			if k == knownTeeth-1 {
				addPoint(&w.sums[0], &w.q, 0)
				break
			}
			w.q.negate(0xff)
			addPoint(&w.sums[0], &w.q, 0)
			double(&w.tooth, 1)
			w.twice[k].set(&w.tooth)
			double(&w.tooth, knownSpacing-1)
		}
		// Adding twice a tooth turns its minus into a plus.
		for k := range knownTeeth - 1 {
			for index := range 1 << k {
				w.sums[1<<k|index] = w.sums[index]
				addPoint(&w.sums[1<<k|index], &w.twice[k], 0)
			}
		}
		for index := range w.sums {
			w.q.storeEntries(&w.sums[index], func(i int) *entry { return &tables[i][index] }, first, len(points))
		}
	}
	return tables
}

// knownOffset is (2^258 - 1)/2: see signsOf, whose scalars have two terms fewer.
var knownOffset = func() (offset edwards25519.Scalar) {
	ones := [64]byte{32: 3}
	copy(ones[:], slices.Repeat([]byte{0xff}, 32))
	offset.SetUniformBytes(ones[:])
	return *offset.Multiply(&offset, oneHalf)
}()

// toothSigns are a scalar as the sum of ±2^i for i below 258, with a set bit for plus and a word for each tooth.
type toothSigns [knownTeeth]uint64

func (t *toothSigns) set(s *edwards25519.Scalar) {
	var b [40]byte
	copy(b[:], new(edwards25519.Scalar).MultiplyAdd(s, oneHalf, &knownOffset).Bytes())
	for k := range t {
		t[k] = binary.LittleEndian.Uint64(b[k*knownSpacing/8:]) >> (k * knownSpacing % 8)
	}
}

// digit returns the entry for one term of each tooth, and 1 if it is to be subtracted.
func (t *toothSigns) digit(bit uint) (index uint64, negative mask) {
	bit &= 63
	index = t[0]>>bit&1 | t[1]>>bit&1<<1 | t[2]>>bit&1<<2 | t[3]>>bit&1<<3 | t[4]>>bit&1<<4
	minus := t[5]>>bit&1 - 1
	return (index ^ minus) % uint64(len(Known{})), mask(minus & 1)
}

// straus is the memory of one call of SumKnown.
type straus struct {
	sum, p point
	q, one addend
}

type strausTerms struct {
	multiples []multiples
	weights   []shifted
	signs     []toothSigns
}

var (
	strauses        = sync.Pool{New: func() any { return new(straus) }}
	strausTermLists = sync.Pool{New: func() any { return new(strausTerms) }}
)

// maxStraus is the most new points for which a table each costs less than buckets do.
const maxStraus = 96

// SumKnown returns Σ weights[i]·points[i] + Σ scalars[j]·known[j], but for a point of small order.
// Each weight must be below 2^128.
func SumKnown(weights []edwards25519.Scalar, points []Point, scalars []edwards25519.Scalar, known []*Known) (sum Point) {
	w, in := strauses.Get().(*straus), strausTermLists.Get().(*strausTerms)
	defer strauses.Put(w)
	defer strausTermLists.Put(in)
	rest := identityOne
	if len(points) > maxStraus {
		rest = MultiMul(len(points), func(i int) Scalar { return Scalar(weights[i].Bytes()) }, func(i int) *Point { return &points[i] })
		points = nil
	}
	in.multiples = slices.Grow(in.multiples[:0], len(points))[:len(points)]
	in.weights = slices.Grow(in.weights[:0], len(points))[:len(points)]
	in.signs = slices.Grow(in.signs[:0], len(known))[:len(known)]
	for i := range points {
		in.weights[i].set(Scalar(weights[i].Bytes()))
	}
	for j := range known {
		in.signs[j].set(&scalars[j])
	}
	w.fillMultiples(in.multiples, points)

	w.sum = identity
	top := knownSpacing - 1
	if len(points) > 0 {
		top = (newDigits - 1) * newWindow
	}
	for bit := top; bit >= 0; {
		if bit%newWindow == 0 {
			w.addNew(in, uint(bit))
		}
		step := newWindow
		if bit < knownSpacing {
			w.addKnown(in, known, uint(bit))
		}
		if bit < knownSpacing+newWindow {
			step = 1
		}
		if bit -= step; bit >= 0 {
			double(&w.sum, step)
		}
	}

	w.one.set(&w.sum)
	w.sum.load(func(int) *Point { return &rest }, 0, 1)
	for lane := range width {
		spread(&w.q, &w.one, lane, 0)
		addPoint(&w.sum, &w.q, 0)
	}
	w.sum.store(func(int) *Point { return &sum }, 0, 1)
	return sum
}

func (w *straus) fillMultiples(out []multiples, points []Point) {
	for first := 0; first < len(points); first += width {
		w.p.load(func(i int) *Point { return &points[i] }, first, len(points))
		w.one.set(&w.p)
		for m := range len(multiples{}) {
			if m > 0 {
				addPoint(&w.p, &w.one, 0)
			}
			w.q.storeEntries(&w.p, func(i int) *entry { return &out[i][m] }, first, len(points))
		}
	}
}

// addNew adds each new point times its weight's digit at a bit.
func (w *straus) addNew(in *strausTerms, bit uint) {
	for first := 0; first < len(in.weights); first += width {
		from, negative := noEntries, mask(0)
		for lane := range min(width, len(in.weights)-first) {
			d := in.weights[first+lane].digit(bit, newWindow)
			sign := d >> 63
			if d != 0 {
				from[lane] = &in.multiples[first+lane][(d^sign)-sign-1]
			}
			negative |= mask(sign) & (1 << lane)
		}
		w.addEntries(&from, negative)
	}
}

// addKnown adds each known point's entry for a bit of each tooth.
func (w *straus) addKnown(in *strausTerms, known []*Known, bit uint) {
	for first := 0; first < len(known); first += width {
		from, negative := noEntries, mask(0)
		for lane := range min(width, len(known)-first) {
			index, minus := in.signs[first+lane].digit(bit)
			from[lane] = &known[first+lane][index]
			negative |= minus << lane
		}
		w.addEntries(&from, negative)
	}
}

var noEntries = [width]*entry(slices.Repeat([]*entry{&identityEntry}, width))

func (w *straus) addEntries(from *[width]*entry, negative mask) {
	gather(w.q.asPoint(), from)
	w.q.negate(negative)
	addPoint(&w.sum, &w.q, 0)
}
