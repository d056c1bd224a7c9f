//go:build !purego

package lanes

import "golang.org/x/sys/cpu"

// Every operation exists twice, on the same limbs: for AVX-512 IFMA, and for AVX2,
// which takes four lanes at a time and three to four times as long.
var ifma = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ

// Supported reports whether this processor can run the package.
func Supported() bool { return ifma || cpu.X86.HasAVX2 }

// Wide reports whether it runs on AVX-512, where even a few points gain by it.
func Wide() bool { return ifma }

func add(out, a, b *element) {
	if ifma {
		addIFMA(out, a, b)
	} else {
		addAVX2(out, a, b)
	}
}

func sub(out, a, b *element) {
	if ifma {
		subIFMA(out, a, b)
	} else {
		subAVX2(out, a, b)
	}
}

func mul(out, a, b *element) {
	if ifma {
		mulIFMA(out, a, b)
	} else {
		mulAVX2(out, a, b)
	}
}

// square squares a at least once.
func square(out, a *element, times int) {
	if ifma {
		squareIFMA(out, a, times)
	} else {
		squareAVX2(out, a, times)
	}
}

// reduce gives the least residues. The odd ones are what RFC 9496 calls negative.
func reduce(out, a *element) (zero, odd mask) {
	if ifma {
		return reduceIFMA(out, a)
	}
	return reduceAVX2(out, a)
}

// replace copies some lanes of a to out.
func replace(out, a *element, where mask) {
	if ifma {
		replaceIFMA(out, a, where)
	} else {
		replaceAVX2(out, a, where)
	}
}

// double doubles p at least once.
func double(p *point, times int) { doubleOmitting(p, times, 0) }

// doubleOmitting is double, and heeds omitUpper.
func doubleOmitting(p *point, times int, skip omit) {
	if ifma {
		doubleIFMA(p, times)
	} else {
		doubleAVX2(p, times, skip)
	}
}

func addPoint(p *point, q *addend, skip omit) {
	if ifma {
		addPointIFMA(p, q, skip)
	} else {
		addPointAVX2(p, q, skip)
	}
}

// pick reads all of eight affines or addends, stride bytes apart, and keeps the
// one that d names.
func pick(out *addend, table *affine, stride uintptr, d digit) {
	if ifma {
		pickIFMA(out, table, stride, 0xff<<(8*d.index&63), d.negative)
	} else {
		pickAVX2(out, table, stride, d)
	}
}

// spread copies one lane of q to all of out, and negates some.
func spread(out, q *addend, lane int, negative mask) {
	if ifma {
		spreadIFMA(out, q, lane, negative)
	} else {
		spreadAVX2(out, q, lane, negative)
	}
}

func gather(p *point, from *[8]*Point) {
	if ifma {
		gatherIFMA(p, from)
	} else {
		gatherAVX2(p, from)
	}
}

func scatter(p *point, to *[8]*Point) {
	if ifma {
		scatterIFMA(p, to)
	} else {
		scatterAVX2(p, to)
	}
}

//go:noescape
func addIFMA(out, a, b *element)

//go:noescape
func addAVX2(out, a, b *element)

//go:noescape
func subIFMA(out, a, b *element)

//go:noescape
func subAVX2(out, a, b *element)

//go:noescape
func mulIFMA(out, a, b *element)

//go:noescape
func mulAVX2(out, a, b *element)

//go:noescape
func squareIFMA(out, a *element, times int)

//go:noescape
func squareAVX2(out, a *element, times int)

//go:noescape
func reduceIFMA(out, a *element) (zero, odd mask)

//go:noescape
func reduceAVX2(out, a *element) (zero, odd mask)

//go:noescape
func replaceIFMA(out, a *element, where mask)

//go:noescape
func replaceAVX2(out, a *element, where mask)

//go:noescape
func doubleIFMA(p *point, times int)

//go:noescape
func doubleAVX2(p *point, times int, skip omit)

//go:noescape
func addPointIFMA(p *point, q *addend, skip omit)

//go:noescape
func addPointAVX2(p *point, q *addend, skip omit)

//go:noescape
func pickIFMA(out *addend, table *affine, stride uintptr, wanted uint64, negative mask)

//go:noescape
func pickAVX2(out *addend, table *affine, stride uintptr, d digit)

//go:noescape
func spreadIFMA(out, q *addend, lane int, negative mask)

//go:noescape
func spreadAVX2(out, q *addend, lane int, negative mask)

//go:noescape
func gatherIFMA(p *point, from *[8]*Point)

//go:noescape
func gatherAVX2(p *point, from *[8]*Point)

//go:noescape
func scatterIFMA(p *point, to *[8]*Point)

//go:noescape
func scatterAVX2(p *point, to *[8]*Point)
