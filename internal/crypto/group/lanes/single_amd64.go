//go:build !purego

package lanes

import "sync"

// This file spreads one product over the lanes, for callers that have only one, as a controller
// does. With a table, each lane takes an eighth of the scalar. Without one, each takes a coordinate.

const (
	laneTerms   = 256 / width
	laneCombs   = 2
	laneSpacing = laneTerms / 4 / laneCombs
)

// A Comb is the precomputed multiples of one base. Lane k has those of 2^(32k) times the base.
type Comb [laneCombs][8]affine

type (
	// A quad is one point, with X, Y, Z and T in lanes 0 to 3. Its limbs are tight.
	quad element
	// A quadAddend has a point's Y-X, Y+X, 2Z and 2dT in lanes 0 to 3, and its negative's in the rest. Its limbs are tight.
	quadAddend element
)

// A singleWorkspace is a workspace without the encoder, which would take longer to wipe than a product takes.
type singleWorkspace struct {
	sum, p  point
	q       addend
	table   [8]quadAddend
	product quad
	picked  quadAddend
	recoded signs
}

var singleWorkspaces = sync.Pool{New: func() any { return new(singleWorkspace) }}

func newSingleWorkspace() *singleWorkspace { return singleWorkspaces.Get().(*singleWorkspace) }

// release wipes w, which has held secret multiples.
func (w *singleWorkspace) release() {
	*w = singleWorkspace{}
	singleWorkspaces.Put(w)
}

// take copies some lanes of from.
func (p *point) take(from *point, where mask) {
	replace(&p.x, &from.x, where)
	replace(&p.y, &from.y, where)
	replace(&p.z, &from.z, where)
	replace(&p.t, &from.t, where)
}

// fill puts one point in every lane.
func (p *point) fill(with *Point) {
	gather(p, &[width]*Point{with, with, with, with, with, with, with, with})
}

// NewComb builds the table of a base.
func NewComb(base *Point) *Comb {
	var p point
	p.fill(base)
	further := p
	for lane := 1; lane < width; lane++ {
		double(&further, laneTerms)
		p.take(&further, 1<<lane)
	}
	comb := new(Comb)
	fillCombs(comb[:], &p, laneSpacing)
	return comb
}

// Mul returns s times the base, but for a multiple of any part of the base that has small order.
func (comb *Comb) Mul(s Scalar) Point {
	w := newSingleWorkspace()
	defer w.release()
	w.sum, w.recoded = identity, signsOf(s)
	for shift := laneSpacing - 1; shift >= 0; shift-- {
		for c := range comb {
			var chosen choices
			for lane := range width {
				chosen.add(lane, w.recoded.digit(laneTerms*lane+4*laneSpacing*c+shift, laneSpacing))
			}
			w.q.chooseAffine(&comb[c], chosen)
			addPoint(&w.sum, &w.q, omitZ)
		}
		if shift > 0 {
			double(&w.sum, 1)
		}
	}
	return w.total()
}

// total adds up the lanes of w.sum.
func (w *singleWorkspace) total() Point {
	var parts [width]Point
	at := [width]*Point{&parts[0], &parts[1], &parts[2], &parts[3], &parts[4], &parts[5], &parts[6], &parts[7]}
	for half := width / 2; half > 0; half /= 2 {
		scatter(&w.sum, &at)
		var opposite [width]*Point
		for lane := range opposite {
			opposite[lane] = at[lane^half]
		}
		gather(&w.p, &opposite)
		w.q.set(&w.p)
		addPoint(&w.sum, &w.q, 0)
	}
	w.sum.tighten()
	scatter(&w.sum, &at)
	return parts[0]
}

// Mul returns s·p, but for a multiple of any part of p that has small order. It needs Wide.
func (p *Point) Mul(s Scalar) (product Point) {
	w := newSingleWorkspace()
	defer w.release()
	w.oddMultiples(p)
	w.product, w.recoded = quad{{1: 1, 2: 1}}, signsOf(s)
	for bit := 252; bit >= 0; bit -= 4 {
		quadPickIFMA(&w.picked, &w.table, w.recoded.digit(bit, 1))
		quadAddIFMA(&w.product, &w.picked)
		if bit > 0 {
			quadDoubleIFMA(&w.product, 4)
		}
	}
	for coordinate := range product {
		for i := range w.product {
			product[coordinate][i] = w.product[i][coordinate]
		}
	}
	return product
}

// oddMultiples fills the table with 1, 3, ... 15 times p. It makes 2k+1 times p in lane k, a bit of k at a time.
func (w *singleWorkspace) oddMultiples(p *Point) {
	w.sum.fill(p)
	w.p = w.sum
	for _, hasBit := range [...]mask{0xaa, 0xcc, 0xf0} {
		before := w.sum
		double(&w.p, 1)
		w.q.set(&w.p)
		addPoint(&w.sum, &w.q, 0)
		w.sum.take(&before, ^hasBit)
	}
	q, minusT := &w.q, &w.p.t
	q.set(&w.sum)
	add(&q.z, &q.z, &q.z)
	sub(minusT, &zero, &q.t)
	for k := range w.table {
		for i := range w.table[k] {
			sum, diff, z := q.sum[i][k], q.diff[i][k], q.z[i][k]
			w.table[k][i] = [width]uint64{diff, sum, z, q.t[i][k], sum, diff, z, minusT[i][k]}
		}
	}
}

//go:noescape
func quadDoubleIFMA(p *quad, times int)

//go:noescape
func quadAddIFMA(p *quad, q *quadAddend)

//go:noescape
func quadPickIFMA(out *quadAddend, table *[8]quadAddend, d digit)
