//go:build !purego

package lanes

// This file evaluates a polynomial over the integers, at a different point in each lane.

const (
	maxTerms     = 22
	termsPerStep = 3 // between carries: a point is at most 2^6, so limbs stay below 2^62
)

type (
	// integers are eight numbers, in nine limbs of weight 2^42.
	integers [9][width]uint64
	// A hornerStep is some coefficients in such limbs, the highest first.
	hornerStep [termsPerStep][6]uint64
)

// Evaluate sets out[i] to a polynomial's value at i+1, unreduced. It needs Wide, at most 64 values, and at
// most 22 coefficients below the group's order, the constant first. Numbers are in little-endian words.
func Evaluate(terms int, coefficient func(k int) *[4]uint64, out [][6]uint64) {
	const low = 1<<42 - 1
	var steps [(maxTerms + termsPerStep - 1) / termsPerStep]hornerStep
	count := max(1, (terms+termsPerStep-1)/termsPerStep)
	for k := range terms {
		w, at := coefficient(k), count*termsPerStep-1-k
		l := &steps[at/termsPerStep][at%termsPerStep]
		l[0], l[1], l[2] = w[0]&low, (w[0]>>42|w[1]<<22)&low, w[1]>>20&low
		l[3], l[4], l[5] = (w[1]>>62|w[2]<<2)&low, (w[2]>>40|w[3]<<24)&low, w[3]>>18
	}
	for first := 0; first < len(out); first += width {
		var sum integers
		var x [width]uint64
		for lane := range x {
			x[lane] = uint64(first + lane + 1)
		}
		hornerIFMA(&sum, &steps[0], count, &x)
		for lane := range min(width, len(out)-first) {
			sum.words(lane, &out[first+lane])
		}
	}
}

// words packs a lane whose limbs have been carried.
func (n *integers) words(lane int, w *[6]uint64) {
	w[0] = n[0][lane] | n[1][lane]<<42
	w[1] = n[1][lane]>>22 | n[2][lane]<<20 | n[3][lane]<<62
	w[2] = n[3][lane]>>2 | n[4][lane]<<40
	w[3] = n[4][lane]>>24 | n[5][lane]<<18 | n[6][lane]<<60
	w[4] = n[6][lane]>>4 | n[7][lane]<<38
	w[5] = n[7][lane]>>26 | n[8][lane]<<16
}

//go:noescape
func hornerIFMA(sum *integers, steps *hornerStep, count int, x *[width]uint64)
