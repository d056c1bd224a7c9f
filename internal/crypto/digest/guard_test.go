//go:build linux && amd64 && !purego

package digest

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"unsafe"

	"golang.org/x/sys/cpu"

	"tidewater.example/sealed/internal/base/testkit/guardtest"
)

// One lane ends at a page that cannot be read, while longer ones go on. The results end at another.
func TestAVX512StaysInItsOperands(t *testing.T) {
	if !cpu.X86.HasAVX512BW {
		t.Skip("this processor lacks AVX-512, or GODEBUG has turned it off")
	}
	in, results := guardtest.Bytes(t, 2048*lanes), guardtest.Bytes(t, lanes*sha256.Size)
	src := rand.NewChaCha8([32]byte{})
	rng := rand.New(src)
	for n := range 2000 {
		count := 1 + n%lanes
		var start, blockCounts [lanes]uint32
		var want [lanes]Hash
		for lane := range start {
			start[lane] = uint32(len(in)) // an idle lane points at the guard page
		}
		atGuard, stride := rng.IntN(count), 1024+rng.IntN(64) // every alignment comes up
		for lane := range count {
			size := rng.IntN(600)
			length, at := blocks(size)*sha256.BlockSize, lane*stride
			if lane == atGuard {
				at = len(in) - length
			}
			padded := in[at:][:length]
			clear(padded)
			src.Read(padded[:size])
			padded[size] = 0x80
			binary.BigEndian.PutUint64(padded[length-8:], 8*uint64(size))
			start[lane], blockCounts[lane], want[lane] = uint32(at), uint32(blocks(size)), sha256.Sum256(padded[:size])
		}
		out := unsafe.Slice((*Hash)(results[len(results)-count*sha256.Size:]), count)
		sumLanes(&out[0], &in[0], &start, &blockCounts, &sumTables)
		for lane := range out {
			if out[lane] != want[lane] {
				t.Fatalf("case %d: lane %d is wrong", n, lane)
			}
		}
	}
}

// Each message, and each result, lies against a page that cannot be touched.
func TestPairsStayInTheirOperands(t *testing.T) {
	if !hasSHA {
		t.Skip("this processor lacks the SHA extensions")
	}
	src := rand.NewChaCha8([32]byte{1})
	for _, side := range []guardtest.Side{guardtest.Start, guardtest.End} {
		const most = 4 * sha256.BlockSize
		in, out := [2]*[most]byte{guardtest.New[[most]byte](t, side), guardtest.New[[most]byte](t, side)}, [2]*Hash{guardtest.New[Hash](t, side), guardtest.New[Hash](t, side)}
		for size := range most - 8 {
			var padded [2][]byte
			for i, length := 0, blocks(size)*sha256.BlockSize; i < 2; i++ {
				if padded[i] = in[i][:length]; side == guardtest.End {
					padded[i] = in[i][most-length:]
				}
				clear(padded[i])
				src.Read(padded[i][:size])
				padded[i][size] = 0x80
				binary.BigEndian.PutUint64(padded[i][length-8:], 8*uint64(size))
			}
			sumPair(out[0], out[1], &padded[0][0], &padded[1][0], blocks(size), &sumTables)
			if *out[0] != sha256.Sum256(padded[0][:size]) || *out[1] != sha256.Sum256(padded[1][:size]) {
				t.Fatalf("a hash of %d bytes is wrong", size)
			}
		}
	}
}
