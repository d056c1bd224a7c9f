package erasure

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"

	"github.com/klauspost/reedsolomon"
)

// FingerprintSize is 192 bits: a liar may pick which 23 of 64 rows shall seem to
// agree, in under 2⁵⁸ ways, and that comes off the margin.
const FingerprintSize = 24

// Fingerprints maps rows of one length to FingerprintSize bytes each, and joins
// the results. The map is linear over GF(2⁸), so the fingerprints of a codeword's
// rows are a codeword too (Hendricks, Ganger and Reiter, PODC 2007). The seed
// must be drawn after the rows are fixed.
//
// Each round views a row as two halves of 24 lines, and replaces it with
// low + M·high for a fresh random 24×24 matrix M. A row that is not zero becomes
// zero with probability at most 2⁻¹⁹² a round.
func Fingerprints(seed [32]byte, rows ...[]byte) []byte {
	const lines = FingerprintSize
	block, err := aes.NewCipher(seed[:])
	must(err)
	stream := cipher.NewCTR(block, make([]byte, aes.BlockSize))

	// One product serves all rows, with their lines laid side by side.
	width := ceilDiv(len(rows[0]), 2*lines)
	folded := make([]byte, len(rows)*lines*width)
	scratch := make([]byte, 2*lines*padded(len(rows)*width))
	rows = append([][]byte(nil), rows...)
	entries := make([]byte, lines*lines)
	matrix, shards := make([][]byte, lines), make([][]byte, 2*lines)
	layRows(matrix, entries, lines)
	high, product := shards[:lines], shards[lines:]

	for stride := lines * width; ; width = ceilDiv(width, 2) {
		clear(entries)
		stream.XORKeyStream(entries, entries)
		layRows(shards, scratch, padded(len(rows)*width))
		for r, row := range rows {
			for l := range lines {
				copyLine(high[l][r*width:][:width], row, lines+l)
			}
		}
		must(newCoder(lines, lines, reedsolomon.WithCustomMatrix(matrix)).Encode(shards))
		for r, row := range rows {
			next := folded[r*stride:][:lines*width]
			copyLine(next, row, 0)
			for l := range lines {
				line := next[l*width:][:width]
				subtle.XORBytes(line, line, product[l][r*width:])
			}
			rows[r] = next
		}
		if width == 1 {
			break
		}
	}
	prints := make([]byte, 0, len(rows)*lines)
	for _, row := range rows {
		prints = append(prints, row...)
	}
	return prints
}

// copyLine fills dst with the index-th stretch of its length in row, which is
// taken to go on with zeros.
func copyLine(dst, row []byte, index int) {
	clear(dst[copy(dst, row[min(len(row), index*len(dst)):]):])
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }
