package sign

import (
	"fmt"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/crypto/digest"
)

// spoiledBatch returns n signatures of different keys, with a bad one in each period, and their verdicts.
func spoiledBatch(n, period int) (b *Batch, want []bool) {
	b = NewBatch(n)
	for i := range n {
		key, good := NewKey(), i%period != period/3
		signature := key.Sign(digest.Hash{1})
		if !good {
			signature = key.Sign(digest.Hash{2})
		}
		b.AddStranger(key.Public(), digest.Hash{1}, signature)
		want = append(want, good)
	}
	return b, want
}

func TestVerifyEachFindsExactlyTheBadSignatures(t *testing.T) {
	for _, n := range []int{0, 1, 7, 8, 9, 65, 201} {
		for _, period := range []int{1, 2, 17, 200, 1000} {
			b, want := spoiledBatch(n, period)
			if got := b.VerifyEach(); !slices.Equal(got, want) {
				t.Errorf("%d signatures, with one bad in %d: %v", n, period, got)
			}
		}
	}
}

func TestOneBadSignatureHasFewOthersCheckedSingly(t *testing.T) {
	if !fitsLanes(32) {
		t.Skip("without the vector unit, checking parts costs as much as checking singly")
	}
	b, want := spoiledBatch(1024, 1024)
	singly := 0
	got := verifyByParts(b.claims, func(claims []claim) (bool, []bool) {
		singly += len(claims)
		return verifyByLibrary(claims)
	})
	if !slices.Equal(got, want) || singly > 32 {
		t.Errorf("%d signatures were checked singly", singly)
	}
}

func BenchmarkSpoiledBatch(b *testing.B) {
	for _, n := range []int{64, 1024} {
		for _, period := range []int{1 << 20, n, 16, 1} {
			batch, _ := spoiledBatch(n, period)
			for name, verify := range map[string]func(){"Verify": func() { batch.Verify() }, "VerifyEach": func() { batch.VerifyEach() }} {
				b.Run(fmt.Sprintf("%d/one bad in %d/%s", n, period, name), func(b *testing.B) {
					for b.Loop() {
						verify()
					}
					b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*n), "µs/signature")
				})
			}
		}
	}
}
