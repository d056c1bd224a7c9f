//go:build !purego

package lanes

import "encoding/binary"

const width = 8

// An element is eight numbers modulo 2^255 - 19, limb by limb. ifma_amd64.h
// says how large a limb may be. Operations return tight limbs, and only
// mul and square need them.
type element [5][width]uint64

// A mask has one bit for each lane.
type mask uint8

// The constants of RFC 9496, section 4.1.
var (
	zero           = element{}
	one            = splat(1, 0, 0, 0, 0)
	curveD         = splat(0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff)
	twiceD         = splat(0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff)
	sqrtMinusOne   = splat(0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d)
	invSqrtAMinusD = splat(0xfdaa805d40ea, 0x2eb482e57d339, 0x7610274bc58, 0x6510b613dc8ff, 0x786c8905cfaff)
)

func splat(limbs ...uint64) (e element) {
	for i := range e {
		for lane := range width {
			e[i][lane] = limbs[i]
		}
	}
	return e
}

// set reads the low 255 bits of b into a lane.
func (e *element) set(lane int, b *[32]byte) {
	const low51 = 1<<51 - 1
	le := binary.LittleEndian
	e[0][lane] = le.Uint64(b[0:]) & low51
	e[1][lane] = le.Uint64(b[6:]) >> 3 & low51
	e[2][lane] = le.Uint64(b[12:]) >> 6 & low51
	e[3][lane] = le.Uint64(b[19:]) >> 1 & low51
	e[4][lane] = le.Uint64(b[24:]) >> 12 & low51
}

// bytes encodes a lane of a reduced element.
func (e *element) bytes(lane int) (b [32]byte) {
	le := binary.LittleEndian
	le.PutUint64(b[0:], e[0][lane]|e[1][lane]<<51)
	le.PutUint64(b[8:], e[1][lane]>>13|e[2][lane]<<38)
	le.PutUint64(b[16:], e[2][lane]>>26|e[3][lane]<<25)
	le.PutUint64(b[24:], e[3][lane]>>39|e[4][lane]<<12)
	return b
}

func isZero(a *element) mask {
	var r element
	m, _ := reduce(&r, a)
	return m
}

func isNegative(a *element) mask {
	var r element
	_, m := reduce(&r, a)
	return m
}

func negate(a *element, where mask) {
	var minus element
	sub(&minus, &zero, a)
	replace(a, &minus, where)
}

// rootPower raises a to (p-5)/8 = 2^252 - 3, the heart of both square roots and
// inverses. Each onesN below is a to the power of N ones in binary.
func rootPower(out, a *element) {
	var ones5, ones10, ones50, t element
	extend := func(out, high *element, by int, low *element) {
		var shifted element
		square(&shifted, high, by)
		mul(out, &shifted, low)
	}
	extend(&t, a, 1, a)
	extend(&t, &t, 2, &t)
	extend(&ones5, &t, 1, a)
	extend(&ones10, &ones5, 5, &ones5)
	extend(&t, &ones10, 10, &ones10)
	extend(&t, &t, 20, &t)
	extend(&ones50, &t, 10, &ones10)
	extend(&t, &ones50, 50, &ones50)
	extend(&t, &t, 100, &t)
	extend(&t, &t, 50, &ones50)
	extend(out, &t, 2, a)
}

// invert raises a to p - 2 = 8·(2^252 - 3) + 3.
func invert(out, a *element) {
	var cube element
	square(&cube, a, 1)
	mul(&cube, &cube, a)
	rootPower(out, a)
	square(out, out, 3)
	mul(out, out, &cube)
}
