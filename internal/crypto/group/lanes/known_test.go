//go:build amd64 && !purego

package lanes

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func TestSumKnownMatchesTheReference(t *testing.T) {
	onEachPath(t, func(t *testing.T) {
		rng := rand.NewChaCha8([32]byte{5})
		scalar := func(b []byte) (s edwards25519.Scalar) {
			s.SetUniformBytes(append(b, make([]byte, 64-len(b))...))
			return s
		}
		random := func(size int) edwards25519.Scalar {
			b := make([]byte, size)
			rng.Read(b)
			return scalar(b)
		}
		one := scalar([]byte{1})
		edgeWeights := []edwards25519.Scalar{{}, one, scalar(bytes.Repeat([]byte{0xff}, 16)), scalar(bytes.Repeat([]byte{0x88}, 16)), scalar(bytes.Repeat([]byte{0x77}, 16))}
		edgeScalars := []edwards25519.Scalar{{}, one, *new(edwards25519.Scalar).Negate(&one), knownOffset, *oneHalf}
		for _, size := range [][2]int{{0, 0}, {0, 9}, {9, 0}, {1, 1}, {8, 8}, {43, 44}, {maxStraus, 65}, {maxStraus + 1, 65}} {
			var scalars []edwards25519.Scalar
			var encoded [][32]byte
			want := edwards25519.NewIdentityPoint()
			for i := range size[0] + size[1] {
				s, edges, place := random(16), edgeWeights, i
				if i >= size[0] {
					s, edges, place = random(64), edgeScalars, i-size[0]
				}
				if 0 < place && place <= len(edges) {
					s = edges[place-1]
				}
				p := new(edwards25519.Point).ScalarBaseMult(new(random(64)))
				scalars, encoded = append(scalars, s), append(encoded, [32]byte(p.Bytes()))
				want.Add(want, p.ScalarMult(&s, p))
			}
			// One more known term takes the reference's sum away again.
			scalars, encoded = append(scalars, edgeScalars[2]), append(encoded, [32]byte(want.Bytes()))
			points := make([]Point, len(encoded))
			if !DecodeEdwards(encoded, points) {
				t.Fatal("a point does not decode")
			}
			n, known := size[0], NewKnown(points[size[0]:])
			if sum := SumKnown(scalars[:n], points[:n], scalars[n:], known); !sum.HasSmallOrder() {
				t.Errorf("%v: the sum is not the reference's", size)
			}
			wrong := append(slices.Clone(scalars[n:len(scalars)-1]), one)
			if sum := SumKnown(scalars[:n], points[:n], wrong, known); size != [2]int{} && sum.HasSmallOrder() {
				t.Errorf("%v: any sum has small order", size)
			}
		}
	})
}
