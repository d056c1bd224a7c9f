//go:build !purego

package erasure

import (
	"github.com/klauspost/reedsolomon"
	"golang.org/x/sys/cpu"
)

// multipliers holds, for each element of the field, the matrix of bits by which GF2P8AFFINEQB multiplies by it.
var multipliers = func() (all [256]uint64) {
	var field reedsolomon.LowLevel
	powers, products := []byte{1, 2, 4, 8, 16, 32, 64, 128}, make([]byte, 8)
	for c := range all {
		field.GalMulSlice(byte(c), powers, products)
		for in, product := range products {
			for out := range 8 {
				all[c] |= uint64(product>>out&1) << (8*(7-out) + in)
			}
		}
	}
	return all
}()

// fold adds M·high to low. With GFNI a slice of all the lines stays in registers, so each byte is read once and not 24 times.
func fold(low, high []byte, width int, matrix []byte) {
	if !cpu.X86.HasAVX512GFNI || !cpu.X86.HasAVX512BW || !cpu.X86.HasBMI2 || width == 0 {
		foldByDiagonals(low, high, width, matrix)
		return
	}
	var factors [diagonals]uint64
	for i := range factors {
		factors[i] = multipliers[matrix[i]]
	}
	_, _ = low[lines*width-1], high[lines*width-1]
	foldGFNI(&low[0], &high[0], width, &factors)
}

//go:noescape
func foldGFNI(low, high *byte, width int, factors *[diagonals]uint64)
