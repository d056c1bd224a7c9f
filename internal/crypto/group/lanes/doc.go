// Package lanes computes on eight ristretto255 elements at once, with the 52-bit
// multiply-add of AVX-512 IFMA, or failing that with AVX2. It is the fast path of
// packages group and sign, and is empty on other architectures and under the
// purego build tag. GODEBUG=cpu.avx512ifma=off selects AVX2 where both exist.
//
// The eight lanes never mix: each holds its own number, and every formula is the
// ordinary one. Assembly supplies field arithmetic, one point addition, one
// doubling and table look-ups; algorithms are in Go. No branch or address
// depends on a secret, except in MultiMul, which must be given none.
package lanes
