package digest

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func FuzzSumEach(f *testing.F) {
	for size := range uint16(200) {
		f.Add(uint8(size%50), size, uint8(0))
		f.Add(uint8(33), size, uint8(size))
	}
	f.Fuzz(func(t *testing.T, count uint8, size uint16, spread uint8) {
		src := rand.NewChaCha8(Sum("seed", []byte{count, byte(size), spread}))
		messages := make([][]byte, count)
		for i := range messages {
			messages[i] = make([]byte, int(size%4096)+int(src.Uint64()%(uint64(spread)+1)))
			src.Read(messages[i])
		}
		out := make([]Hash, int(count)+lanes)
		SumEach("test", out[:count], func(buf []byte, i int) []byte { return append(buf, messages[i]...) })
		for i, got := range out {
			var want Hash
			if i < len(messages) {
				want = Sum("test", messages[i])
			}
			if got != want {
				t.Fatalf("hash %d of %d is wrong", i, count)
			}
		}
	})
}

func TestSumEqualAgreesWithSum(t *testing.T) {
	for size := range 200 {
		for _, count := range []int{0, 1, 2, 6, 7, 16, 17, 43} {
			messages, out := make([]byte, count*size), make([]Hash, count+lanes)
			rand.NewChaCha8([32]byte{byte(size)}).Read(messages)
			SumEqual("test", out[:count], size, func(message []byte, i int) { copy(message, messages[i*size:]) })
			for i, got := range out {
				var want Hash
				if i < count {
					want = Sum("test", messages[i*size:][:size])
				}
				if got != want {
					t.Fatalf("hash %d of %d, of %d bytes each, is wrong", i, count, size)
				}
			}
		}
	}
}

func BenchmarkSum(b *testing.B) {
	for _, size := range []int{33, 64, 145, 900} {
		for _, count := range []int{4, 6, 8, 64} {
			message, out := make([]byte, size), make([]Hash, count)
			b.Run(fmt.Sprintf("%dx%dB/apart", count, size), func(b *testing.B) {
				for b.Loop() {
					for i := range out {
						out[i] = Sum(TreeNode, message)
					}
				}
			})
			b.Run(fmt.Sprintf("%dx%dB/together", count, size), func(b *testing.B) {
				for b.Loop() {
					SumEach(TreeNode, out, func(buf []byte, _ int) []byte { return append(buf, message...) })
				}
			})
		}
	}
}
