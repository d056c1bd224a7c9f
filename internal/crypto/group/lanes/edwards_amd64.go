//go:build !purego

package lanes

// DecodeEdwards decodes points of the whole curve into out, and reports whether
// all are points. As ZIP-215 demands, it takes a y that is not reduced, and a
// negative zero for x.
func DecodeEdwards(in [][32]byte, out []Point) bool {
	for first := 0; first < len(in); first += width {
		some := in[first:min(first+width, len(in))]
		p, negative := point{y: one, z: one}, mask(0)
		for lane := range some {
			p.y.set(lane, &some[lane])
			negative |= mask(some[lane][31]>>7) << lane
		}
		if ^p.recoverX(negative) != 0 {
			return false
		}
		p.store(func(i int) *Point { return &out[i] }, first, len(in))
	}
	return true
}

// recoverX solves x² = (y² - 1) / (d·y² + 1), as RFC 8032 does in section 5.1.3.
func (p *point) recoverX(negative mask) (valid mask) {
	var u, v, t element
	square(&t, &p.y, 1)
	sub(&u, &t, &one)
	mul(&v, &t, &curveD)
	add(&v, &v, &one)

	// The candidate u·(uv)^((p-5)/8) is right, or off by the root of -1, or there is no root.
	mul(&t, &u, &v)
	rootPower(&p.x, &t)
	mul(&p.x, &p.x, &u)
	square(&t, &p.x, 1)
	mul(&v, &v, &t)
	sub(&t, &v, &u)
	plus := isZero(&t)
	add(&t, &v, &u)
	minus := isZero(&t)
	mul(&t, &p.x, &sqrtMinusOne)
	replace(&p.x, &t, minus)

	negate(&p.x, isNegative(&p.x)^negative)
	mul(&p.t, &p.x, &p.y)
	return plus | minus
}

// HasSmallOrder reports whether eight times p is the identity.
func (p *Point) HasSmallOrder() bool {
	var q point
	q.load(func(int) *Point { return p }, 0, 1)
	double(&q, 3)
	return isZero(&q.x)&1 == 1 // the other such point has order 2, and is no multiple of 8
}
