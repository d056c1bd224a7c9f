//go:build !amd64 || purego

package group

// The build tag purego leaves out the hand-written assembly, here and in digest and sign, so that only Go and the
// libraries need be trusted. It is off for speed: with AVX-512 IFMA a dealer opens a share in 14 µs, where it took 57
// before the assembly. Turn it on to test the plain path, or if the assembly is in doubt. See journal/simd.md and
// journal/arithmetic.md.
var fastest engine = library{}

const wide = false

func (Poly) evaluateInLanes([][6]uint64) bool  { return false }
func (*Point) baseMulInLanes(*Scalar) bool     { return false }
func (*Point) mulInLanes(*Scalar, *Point) bool { return false }
