package erasure

import (
	"bytes"
	"crypto/rand"
	"testing"
)

func TestFoldsAgreeAtEveryWidth(t *testing.T) {
	for width := 1; width < 4*vector; width++ {
		size := lines * width
		low, high, matrix := make([]byte, size+vector), make([]byte, size+vector), make([]byte, diagonals)
		rand.Read(low[:size])
		rand.Read(high[:size])
		rand.Read(matrix)
		want := bytes.Clone(low)
		foldByDiagonals(want, high, width, matrix)
		fold(low, high, width, matrix)
		if !bytes.Equal(low[:size], want[:size]) {
			t.Fatalf("the folds differ at a width of %d", width)
		}
	}
}

func BenchmarkFingerprintOfAFullColumn(b *testing.B) {
	row := make([]byte, 104<<10)
	rand.Read(row)
	b.SetBytes(int64(len(row)))
	for b.Loop() {
		Fingerprints([32]byte{}, row)
	}
}
