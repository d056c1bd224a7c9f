package volume

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortTradesAgreesWithAComparisonSort(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for _, count := range []int{0, 1, smallRun, smallRun + 1, 1000, 30_000} {
		for _, mask := range []byte{0, 1, 7, 255} {
			trades := make([]packedTrade, count)
			for i := range trades {
				source.Read(trades[i].id[:])
				for j := range 12 {
					trades[i].id[j] &= mask
				}
				trades[i].offset = uint32(i)
			}
			want := slices.SortedFunc(slices.Values(trades), func(a, b packedTrade) int { return bytes.Compare(a.id[:], b.id[:]) })
			var got []packedTrade
			sortTrades(trades, 0, func(run []packedTrade) { got = append(got, run...) })
			if !slices.Equal(got, want) {
				t.Errorf("%d trades under the mask %d are out of order", count, mask)
			}
		}
	}
}
