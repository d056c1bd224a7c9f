//go:build !purego

package lanes

// Decode decodes in[i] into out(i) as RFC 9496 does in section 4.3.1, or stores
// the identity and clears ok[i].
func Decode[E ~[32]byte](in []E, out func(i int) *Point, ok []bool) {
	for first := 0; first < len(in); first += width {
		some := in[first:min(first+width, len(in))]
		var s element
		for lane := range some {
			b := [32]byte(some[lane])
			s.set(lane, &b)
		}
		var p point
		_, negative := reduce(&s, &s)
		valid := p.decode(&s) &^ negative
		p.store(out, first, len(in))
		for lane := range some {
			canonical := s.bytes(lane) == some[lane]
			if ok[first+lane] = canonical && valid>>lane&1 == 1; !ok[first+lane] {
				*out(first + lane) = identityOne
			}
		}
	}
}

func (p *point) decode(s *element) (valid mask) {
	var u1, u2, v, w, root, t element
	square(&t, s, 1)
	sub(&u1, &one, &t)
	add(&u2, &one, &t)
	square(&w, &u2, 1)
	square(&v, &u1, 1)
	mul(&v, &v, &curveD)
	add(&v, &v, &w)
	sub(&v, &zero, &v)
	mul(&w, &w, &v)

	// If w is a square, w·root² is 1 or -1. The root's sign cancels out below.
	rootPower(&root, &w)
	square(&t, &root, 1)
	mul(&w, &w, &t)
	sub(&t, &w, &one)
	plus := isZero(&t)
	add(&t, &w, &one)
	minus := isZero(&t)
	mul(&t, &root, &sqrtMinusOne)
	replace(&root, &t, minus)

	mul(&t, &root, &u2)
	add(&p.x, s, s)
	mul(&p.x, &p.x, &t)
	negate(&p.x, isNegative(&p.x))
	mul(&t, &t, &root)
	mul(&t, &t, &v)
	mul(&p.y, &u1, &t)
	mul(&p.t, &p.x, &p.y)
	p.z = one
	return (plus | minus) &^ isNegative(&p.t) &^ isZero(&p.y)
}

// encoderSize is how many vectors share one inversion.
const encoderSize = 16

// An encoder encodes the doubles of points. The square root that an encoding
// needs is a rational function of the point's half (Hamburg, "Decaf", 2015),
// which leaves an inversion, and many inversions cost little more than one.
type encoder [encoderSize]doubled

// doubled is the point (e/f, g/h).
type doubled struct {
	e, f, g, h element
	eg, fh     element
	all        element // efgh, or 1 for the identity
	upTo       element // the product of all so far
}

func (d *doubled) set(half *point) {
	var x, y, z element
	add(&x, &half.x, &zero)
	add(&y, &half.y, &zero)
	add(&z, &half.z, &zero)
	mul(&d.e, &x, &y)
	square(&x, &x, 1)
	square(&y, &y, 1)
	square(&z, &z, 1)
	add(&d.e, &d.e, &d.e)
	sub(&d.f, &y, &x)
	add(&d.g, &y, &x)
	add(&z, &z, &z)
	sub(&d.h, &z, &d.f)
	mul(&d.eg, &d.e, &d.g)
	mul(&d.fh, &d.f, &d.h)
	mul(&d.all, &d.eg, &d.fh)

	// A zero would spoil the shared inversion. Clearing fh makes the encoding 0.
	isIdentity := isZero(&d.all)
	replace(&d.all, &one, isIdentity)
	replace(&d.fh, &zero, isIdentity)
}

// encode sets s to the encoding, given the inverse of d.all. It spoils d.
func (d *doubled) encode(s, inverse *element) {
	var overZ, overT, t element
	mul(&overZ, &d.eg, inverse)
	mul(&overT, &d.fh, inverse)

	mul(&t, &d.eg, &overZ)
	rotate := isNegative(&t)
	sub(&t, &zero, &d.e)
	replace(&d.e, &d.g, rotate)
	replace(&d.g, &t, rotate)
	mul(&t, &d.f, &sqrtMinusOne)
	replace(&d.h, &t, rotate)
	*s = invSqrtAMinusD
	replace(s, &sqrtMinusOne, rotate)

	mul(&t, &d.h, &d.e)
	mul(&t, &t, &overZ)
	mul(s, s, &overT)
	negate(&d.g, isNegative(&t))
	sub(&t, &d.h, &d.g)
	mul(s, s, &d.g)
	mul(s, s, &t)
	negate(s, isNegative(s))
	reduce(s, s)
}

// encodeDoubles fills out. half(first) yields half of points first to first+7.
func encodeDoubles[E ~[32]byte](enc *encoder, out []E, half func(first int) *point) {
	for start := 0; start < len(out); start += encoderSize * width {
		some := out[start:min(start+encoderSize*width, len(out))]
		pending := enc[:(len(some)+width-1)/width]
		product := &one
		for i := range pending {
			d := &pending[i]
			d.set(half(start + i*width))
			mul(&d.upTo, product, &d.all)
			product = &d.upTo
		}
		var rest, inverse, s element
		invert(&rest, product)
		for i := len(pending) - 1; i >= 0; i-- {
			if inverse = rest; i > 0 {
				mul(&inverse, &rest, &pending[i-1].upTo)
				mul(&rest, &rest, &pending[i].all)
			}
			pending[i].encode(&s, &inverse)
			for lane := range min(width, len(some)-i*width) {
				some[i*width+lane] = s.bytes(lane)
			}
		}
	}
}
