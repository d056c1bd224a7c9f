//go:build !amd64 || purego

package erasure

// fold adds M·high to low.
func fold(low, high []byte, width int, matrix []byte) { foldByDiagonals(low, high, width, matrix) }
