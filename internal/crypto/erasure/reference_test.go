package erasure

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/klauspost/cpuid/v2"
	"github.com/klauspost/reedsolomon"

	"tidewater.example/sealed/internal/base/quorum"
)

var products = sync.OnceValue(func() *[256][256]byte {
	table := new([256][256]byte)
	for i := range 1 << 16 {
		table[i>>8][i&255] = mul(byte(i>>8), byte(i))
	}
	return table
})

// lagrangeRows computes every seat's row by Lagrange's formula, one byte at a time.
func lagrangeRows(n quorum.Size, data []byte) (rows [][]byte) {
	times, width := products(), len(data)/n.Threshold()
	for x := range int(n) {
		row := make([]byte, width)
		for j := range n.Threshold() {
			numerator, denominator := byte(1), byte(1)
			for m := range n.Threshold() {
				if m != j {
					numerator, denominator = times[numerator][x^m], times[denominator][j^m]
				}
			}
			weight := bytes.IndexByte(times[denominator][:], numerator)
			for k := range row {
				row[k] ^= times[weight][data[j*width+k]]
			}
		}
		rows = append(rows, row)
	}
	return rows
}

// The library picks its kernels by the processor, and GODEBUG does not reach that choice.
// So each subtest takes away the instructions that the one before it used.
func TestEveryKernelMatchesLagrange(t *testing.T) {
	type example struct {
		n    quorum.Size
		data []byte
		rows [][]byte
	}
	rng := rand.New(rand.NewPCG(1, 1))
	var examples []example
	for n := quorum.Size(quorum.MinSeats); n <= quorum.MaxSeats; n++ {
		widths := []int{1 + rng.IntN(3*vector)}
		if n == quorum.MinSeats || n == quorum.MaxSeats {
			widths = append(widths, 1, vector-1, vector, vector+1, 2*vector, 2*vector+1, 4096, 33_000) // the library cuts long rows up
		}
		for _, width := range widths {
			data := random(n.Threshold()*width+vector, byte(width))[rng.IntN(vector):][:n.Threshold()*width]
			examples = append(examples, example{n, data, lagrangeRows(n, data)})
		}
	}

	shipped := coders
	defer func() { coders = shipped }()
	options := []reedsolomon.Option{reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false)}
	for _, kernel := range []struct {
		name    string
		needs   []cpuid.FeatureID
		without []reedsolomon.Option
	}{
		{"AVX-512 GFNI", []cpuid.FeatureID{cpuid.AVX512F, cpuid.AVX512DQ, cpuid.GFNI}, nil},
		{"AVX GFNI", []cpuid.FeatureID{cpuid.AVX, cpuid.GFNI}, []reedsolomon.Option{reedsolomon.WithGFNI(false)}},
		{"AVX-512", []cpuid.FeatureID{cpuid.AVX512F, cpuid.AVX512BW, cpuid.AVX512VL}, []reedsolomon.Option{reedsolomon.WithAVXGFNI(false)}},
		{"AVX2", []cpuid.FeatureID{cpuid.AVX2}, []reedsolomon.Option{reedsolomon.WithAVX512(false)}},
		{"SSSE3", []cpuid.FeatureID{cpuid.SSSE3}, []reedsolomon.Option{reedsolomon.WithAVX2(false)}},
		{"no x86 vectors", nil, []reedsolomon.Option{reedsolomon.WithSSSE3(false), reedsolomon.WithSSE2(false)}},
	} {
		options = slices.Concat(options, kernel.without)
		t.Run(kernel.name, func(t *testing.T) {
			if len(kernel.needs) > 0 && (runtime.GOARCH != "amd64" || !cpuid.CPU.Supports(kernel.needs...)) {
				t.Skip("this processor or build lacks it")
			}
			for _, e := range examples {
				coder, err := reedsolomon.New(e.n.Threshold(), int(e.n)-e.n.Threshold(), options...)
				must(err)
				coders[e.n] = func() reedsolomon.Encoder { return coder }
				if !slices.EqualFunc(Encode(e.n, e.data), e.rows, bytes.Equal) {
					t.Fatalf("%d bytes are encoded wrongly for %d seats", len(e.data), e.n)
				}
				expectRecovery(t, rng, e.n, e.rows)
			}
		})
	}
}

// expectRecovery recovers all rows from parity alone, and some rows from a random few.
func expectRecovery(t *testing.T, rng *rand.Rand, n quorum.Size, rows [][]byte) {
	t.Helper()
	parity, scattered := make([][]byte, n), make([][]byte, n)
	for i, seat := range rng.Perm(int(n))[:n.Threshold()] {
		parity[int(n)-1-i], scattered[seat] = rows[int(n)-1-i], rows[seat]
	}
	for _, c := range []struct {
		given  [][]byte
		wanted quorum.Seats
	}{
		{parity, n.All()},
		{scattered, n.All() & quorum.Seats(rng.Uint64())},
		{scattered, 1 << rng.IntN(int(n))},
	} {
		got, err := Recover(n, c.given, c.wanted)
		must(err)
		for seat := range c.wanted.Each() {
			if !bytes.Equal(got[seat], rows[seat]) {
				t.Fatalf("row %d of %d, of %d bytes, is recovered wrongly", seat, n, len(rows[seat]))
			}
		}
	}
}

func TestFingerprintsOfEveryShortLength(t *testing.T) {
	for size := 1; size <= 400; size++ {
		seed := [32]byte{byte(size), byte(size >> 8)}
		ones, unaligned := bytes.Repeat([]byte{0xff}, size), random(size+vector, 1)[size%vector:][:size]
		if !bytes.Equal(Fingerprints(seed, ones, unaligned), append(slowFingerprint(seed, ones), slowFingerprint(seed, unaligned)...)) {
			t.Fatalf("the fingerprint of %d bytes is wrong", size)
		}
	}
}
