package digest

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSumEachMatchesTheStandardLibrary(t *testing.T) {
	rng, noise := rand.New(rand.NewPCG(1, 1)), make([]byte, 1<<21)
	rand.NewChaCha8([32]byte{}).Read(noise)
	check := func(sizes []int) {
		count := len(sizes)
		messages, out := make([][]byte, count), make([]Hash, count+lanes)
		for i, size := range sizes {
			messages[i] = noise[rng.IntN(4096):][:size]
		}
		SumEach("x", out[:count], func(buf []byte, i int) []byte { return append(buf, messages[i]...) })
		for i, message := range messages {
			want := sha256.Sum256(slices.Concat([]byte{1, 'x'}, message))
			if out[i] != want || Sum("x", message) != want {
				t.Fatalf("hash %d is wrong among messages of %v bytes", i, sizes)
			}
		}
		if [lanes]Hash(out[count:]) != [lanes]Hash{} {
			t.Fatalf("it wrote past the end of %d hashes", count)
		}
	}
	for size := range 520 {
		for _, count := range []int{size % 35, lanes - 1, lanes, 2*lanes + 1} {
			check(slices.Repeat([]int{size}, count))
		}
		oneDiffers := slices.Repeat([]int{250}, lanes)
		oneDiffers[rng.IntN(lanes)] = size
		check(oneDiffers)
	}
	// These reach the higher bytes of the length in the padding.
	for _, size := range []int{8191, 1 << 14, 1 << 16, 1 << 20} {
		sizes := make([]int, lanes)
		for i := range sizes {
			sizes[i] = size - i
		}
		check(sizes)
	}
}
