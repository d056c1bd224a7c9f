// Package lanes computes on eight ristretto255 elements at once, with the 52-bit
// multiply-add of AVX-512 IFMA, or failing that with AVX2. It is the fast path of
// packages group and sign, and is empty on other architectures and under the
// purego build tag. GODEBUG=cpu.avx512ifma=off selects AVX2 where both exist.
//
// Each lane holds its own number and every formula is the ordinary one, except in
// single_amd64.go, which spreads one product over the lanes. Assembly supplies field
// arithmetic, point addition and doubling, table look-ups and steps of Horner's rule;
// algorithms are in Go. No branch or address
// depends on a secret, except in MultiMul and SumKnown, which must be given none.
package lanes
