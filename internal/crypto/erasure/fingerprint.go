package erasure

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// FingerprintSize is 192 bits: a liar may pick which 23 of 64 rows shall seem to
// agree, in under 2⁵⁸ ways, and that comes off the margin.
const FingerprintSize = 24

const (
	lines     = FingerprintSize
	diagonals = 2*lines - 1
)

// scratches holds room for the two halves of a row, which would otherwise double the garbage of every column.
var scratches = sync.Pool{New: func() any { return new([]byte) }}

// Fingerprints maps rows of one length to FingerprintSize bytes each, and joins
// the results. The map is linear over GF(2⁸), so the fingerprints of a codeword's
// rows are a codeword too (Hendricks, Ganger and Reiter, PODC 2007). The seed
// must be drawn after the rows are fixed.
//
// Each round views a row as two halves of 24 lines, and replaces it with
// low + M·high for a fresh random Toeplitz matrix M. A row that is not zero
// becomes zero with probability at most 2⁻¹⁹² a round.
func Fingerprints(seed [32]byte, rows ...[]byte) []byte {
	first, rounds := ceilDiv(len(rows[0]), 2*lines), 1
	for width := first; width > 1; width = ceilDiv(width, 2) {
		rounds++
	}
	block, err := aes.NewCipher(seed[:])
	must(err)
	matrices := make([]byte, rounds*diagonals)
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(matrices, matrices)

	prints := make([]byte, 0, len(rows)*lines)
	scratch, size := scratches.Get().(*[]byte), lines*first+vector
	defer scratches.Put(scratch)
	*scratch = slices.Grow((*scratch)[:0], 2*size)
	low, high := (*scratch)[:size], (*scratch)[size:2*size]
	for _, row := range rows {
		for round, width := 0, first; round < rounds; round, width = round+1, ceilDiv(width, 2) {
			half := lines * width
			cut := min(half, len(row))
			clear(high[copy(high, row[cut:]) : half+vector])
			clear(low[copy(low, row[:cut]):half])
			fold(low, high, width, matrices[round*diagonals:])
			row = low[:half]
		}
		prints = append(prints, row...)
	}
	return prints
}

// foldByDiagonals adds M·high to low. A diagonal of M meets consecutive lines, so it takes
// one long multiplication. Rounding that up to whole vectors reads zeros from past
// the end of high, or spills past the end of low.
func foldByDiagonals(low, high []byte, width int, matrix []byte) {
	var field reedsolomon.LowLevel
	for shift := 1 - lines; shift < lines; shift++ {
		from, to := max(shift, 0)*width, max(-shift, 0)*width
		size := padded(lines*width - from - to)
		field.GalMulSliceXor(matrix[shift+lines-1], high[from:][:size], low[to:][:size])
	}
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }
