//go:build !purego

package lanes

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
)

// maxWindow is the widest window, in bits. Its buckets take 165 KB.
const maxWindow = 8

// pippenger is the bucket method with a window of the scalars in each lane. A
// point goes to eight buckets in one addition, and lanes never want the same one.
type pippenger struct {
	sum, running, p point
	q               addend
	buckets         [1<<(maxWindow-1) + 1][width]Point
}

// terms are the input, laid out for pippenger.
type terms struct {
	points  []addend
	scalars []shifted
}

// shifted is twice a scalar, with room to read past its end.
type shifted [48]byte

var (
	pippengers = sync.Pool{New: func() any { return new(pippenger) }}
	termLists  = sync.Pool{New: func() any { return new(terms) }}
)

// MultiMul returns the sum of scalar(i)·at(i). Its time depends on both.
func MultiMul(count int, scalar func(i int) Scalar, at func(i int) *Point) (sum Point) {
	w, in := pippengers.Get().(*pippenger), termLists.Get().(*terms)
	defer pippengers.Put(w)
	defer termLists.Put(in)
	vectors := (count + width - 1) / width
	in.points = slices.Grow(in.points[:0], vectors)[:vectors]
	in.scalars = slices.Grow(in.scalars[:0], count)[:count]
	for v := range in.points {
		w.p.load(at, v*width, count)
		in.points[v].set(&w.p)
	}
	short, skip := 0, omitZ
	for i := range in.scalars {
		if in.scalars[i].set(scalar(i)); [16]byte(in.scalars[i][17:]) == [16]byte{} {
			short++
		}
		if at(i)[2] != identityOne[2] { // only points that were just decoded have Z = 1
			skip = 0
		}
	}

	window := bestWindow(count-short, short)
	w.sum = identity
	for pass := passes(253, window) - 1; pass >= 0; pass-- {
		w.fillBuckets(in, pass*width*window, window, skip)
		w.addBuckets(window)
		if pass > 0 {
			double(&w.sum, width*window)
		}
	}

	// Lane k now counts 2^(k·window) times.
	var parts addend
	parts.set(&w.sum)
	w.sum = identity
	for lane := width - 1; lane >= 0; lane-- {
		spread(&w.q, &parts, lane, 0)
		addPoint(&w.sum, &w.q, 0)
		if lane > 0 {
			double(&w.sum, window)
		}
	}
	w.sum.store(func(int) *Point { return &sum }, 0, 1)
	return sum
}

// passes is how many vectors of windows cover a scalar and its sign.
func passes(bits, window int) int { return bits/(width*window) + 1 }

// bestWindow counts additions, for scalars of full and of half length.
func bestWindow(long, short int) (best int) {
	least := math.MaxInt
	for window := 3; window <= maxWindow; window++ {
		if cost := passes(253, window)*(long+1<<window) + passes(127, window)*short; cost < least {
			best, least = window, cost
		}
	}
	return best
}

func (s *shifted) set(b Scalar) {
	carry := uint64(0)
	for i := 0; i < len(b); i += 8 {
		word := binary.LittleEndian.Uint64(b[i:])
		binary.LittleEndian.PutUint64(s[i:], word<<1|carry)
		carry = word >> 63
	}
}

// digit is Booth's signed digit for the window at a bit: its top bit counts as
// negative, and the next window makes up for that.
func (s *shifted) digit(bit, window uint) int {
	bits := int32(binary.LittleEndian.Uint32(s[bit/8:]) >> (bit % 8))
	return int(bits<<(31-window)>>(31-window)+1) >> 1
}

// fillBuckets sorts the points by the eight windows that start at a bit.
func (w *pippenger) fillBuckets(in *terms, bit, window int, skip omit) {
	for b := range 1<<(window-1) + 1 {
		for lane := range width {
			w.buckets[b][lane] = identityOne
		}
	}
	var chosen [width]*Point
	for i := range in.scalars {
		negative, nonzero := mask(0), 0
		for lane := range chosen {
			d := in.scalars[i].digit(uint(bit+lane*window), uint(window))
			sign := d >> 63
			chosen[lane] = &w.buckets[(d^sign)-sign][lane] // bucket 0 is never read
			negative |= mask(sign) & (1 << lane)
			nonzero |= d
		}
		if nonzero != 0 {
			spread(&w.q, &in.points[i/width], i%width, negative)
			gather(&w.p, &chosen)
			addPoint(&w.p, &w.q, skip)
			scatter(&w.p, &chosen)
		}
	}
}

// addBuckets adds b times each bucket b to the sum.
func (w *pippenger) addBuckets(window int) {
	w.running = identity
	for b := 1 << (window - 1); b > 0; b-- {
		w.p.load(func(lane int) *Point { return &w.buckets[b][lane] }, 0, width)
		w.q.set(&w.p)
		addPoint(&w.running, &w.q, 0)
		w.q.set(&w.running)
		addPoint(&w.sum, &w.q, 0)
	}
}
