package group

import (
	"crypto/rand"
	"slices"
	"testing"
)

// someScalars returns count scalars, of which the first are at the edges of the group's order.
func someScalars(count int) []Scalar {
	scalars := []Scalar{{}, ScalarOf(1), *new(Scalar).Neg(new(ScalarOf(1))), {w: [4]uint64{3: 1 << 60}}, ScalarOf(2)}
	for len(scalars) < count {
		scalars = append(scalars, RandomScalar(rand.Reader))
	}
	return scalars[:count]
}

func TestBothProductsOfEachPointAreTheLibrarys(t *testing.T) {
	for _, count := range []int{0, 1, fewPoints, fewPoints + 1, 8, 9, 64, 65, 131} {
		points, scalars := dealersKeys(count), [2][]Scalar{someScalars(count), someScalars(count)}
		slices.Reverse(scalars[1])
		if count > 6 {
			points[6] = Point{}
		}
		for k, got := range MulTwice(scalars, points) {
			want := make([]Encoded, count)
			library{}.mulPairs(scalars[k], points, want)
			if !slices.Equal(got, want) {
				t.Errorf("product %d of some of %d points is wrong", k, count)
			}
		}
	}
}

func TestABasesProductsAreTheLibrarys(t *testing.T) {
	for _, p := range append(dealersKeys(2), Point{}) {
		base, reference := NewBase(&p), library{}.newBase(&p)
		for _, count := range []int{0, 1, 3, 8, 9, 131} {
			if scalars := someScalars(count); !slices.Equal(base.MulEach(scalars), reference.MulEach(scalars)) {
				t.Errorf("some of %d products is wrong", count)
			}
		}
	}
}

// BenchmarkProducts times 512 products: of one base, of 512 points, and of 256 points by two scalars each.
func BenchmarkProducts(b *testing.B) {
	scalars, points, out := someScalars(512), dealersKeys(512), make([]Encoded, 512)
	base := NewBase(&points[0])
	b.Run("base", func(b *testing.B) {
		for b.Loop() {
			base.MulEach(scalars)
		}
	})
	b.Run("pairs", func(b *testing.B) {
		for b.Loop() {
			MulPairs(scalars, points, out)
		}
	})
	b.Run("twice", func(b *testing.B) {
		for b.Loop() {
			MulTwice([2][]Scalar{scalars[:256], scalars[256:]}, points[:256])
		}
	})
}
