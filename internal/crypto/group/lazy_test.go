package group

import (
	"crypto/rand"
	"slices"
	"testing"
)

func dealersKeys(count int) []Point {
	points := make([]Point, count)
	for i := range points {
		points[i].BaseMul(new(RandomScalar(rand.Reader)))
	}
	return points
}

func TestLazyBasesAgreeBeforeAndAfterTheirTables(t *testing.T) {
	for _, count := range []int{0, 1, 3, 43, 64} {
		points := dealersKeys(count)
		lazy, eager := NewLazyBases(points), NewBases(points)
		for use := range usesBeforeTables + 2 {
			s, got, want := RandomScalar(rand.Reader), make([]Encoded, 64), make([]Encoded, 64)
			lazy.MulEach(&s, got)
			eager.MulEach(&s, want)
			if !slices.Equal(got, want) {
				t.Errorf("use %d of %d points gave other products", use, count)
			}
		}
	}
}

func BenchmarkFirstUseOfBases(b *testing.B) {
	points, s, out := dealersKeys(64), RandomScalar(rand.Reader), make([]Encoded, 64)
	for name, newBases := range map[string]func([]Point) *Bases{"eager": NewBases, "lazy": NewLazyBases} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				newBases(points).MulEach(&s, out)
			}
		})
	}
}
