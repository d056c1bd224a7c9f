package erasure

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
)

func random(size int, seed byte) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

// mul is the product modulo x⁸ + x⁴ + x³ + x² + 1, bit by bit.
func mul(a, b byte) (product byte) {
	for ; b != 0; b >>= 1 {
		product ^= a * (b & 1)
		a = a<<1 ^ 0x1d*(a>>7)
	}
	return product
}

func inverse(a byte) (b byte) {
	for mul(a, b) != 1 {
		b++
	}
	return b
}

// The spec defines the code by Lagrange's formula, not by the library's matrix.
func TestEncodeIsPolynomialEvaluation(t *testing.T) {
	for _, n := range []quorum.Size{4, 5, 7, 16, 64} {
		const width = 70
		data := random(n.Threshold()*width, 1)
		for x, got := range Encode(n, data) {
			want := make([]byte, width)
			for j := range n.Threshold() {
				above, below := byte(1), byte(1)
				for m := range n.Threshold() {
					if m != j {
						above, below = mul(above, byte(x^m)), mul(below, byte(j^m))
					}
				}
				weight := mul(above, inverse(below))
				for k := range want {
					want[k] ^= mul(weight, data[j*width+k])
				}
			}
			if !bytes.Equal(got, want) {
				t.Fatalf("n=%d: row %d is not the value at %d", n, x, x)
			}
		}
	}
}

func TestDataThatIsEncodedTogetherHasItsRowsEndToEnd(t *testing.T) {
	for _, n := range []quorum.Size{4, 7, 64} {
		var each [][]byte
		want := make([][]byte, n)
		for i, width := range []int{112, 8, 384, 65, 112} {
			each = append(each, random(n.Threshold()*width, byte(i)))
			for seat, row := range Encode(n, each[i]) {
				want[seat] = append(want[seat], row...)
			}
		}
		if !slices.EqualFunc(new(Room).Encode(n, each...), want, bytes.Equal) {
			t.Errorf("n=%d: the rows differ", n)
		}
	}
}

func TestLongRowsAreRecoveredAndLeftAsTheyWere(t *testing.T) {
	const n = quorum.Size(64)
	for _, width := range []int{longRow - 1, longRow, longRow + 1, longRow + 63} {
		want := Encode(n, random(n.Threshold()*width, 1))
		for _, first := range []int{0, 5, 42} {
			given := make([][]byte, n)
			for seat := first; seat < first+n.Threshold(); seat++ {
				given[seat] = bytes.Clone(want[seat])
			}
			got, err := Recover(n, given, n.All())
			if err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
				t.Fatalf("rows of %d bytes from seat %d on gave other rows (%v)", width, first, err)
			}
			if !slices.EqualFunc(given[first:][:n.Threshold()], want[first:][:n.Threshold()], bytes.Equal) {
				t.Fatalf("rows of %d bytes from seat %d on were changed", width, first)
			}
		}
	}
}

func TestAUsedRoomGivesTheSameRows(t *testing.T) {
	var room Room
	for i, width := range []int{128, 70, 1, 3000, 64, 65, 8} {
		for _, n := range []quorum.Size{64, 64, 4, 16} {
			data := random(n.Threshold()*width, byte(i))
			if !slices.EqualFunc(room.Encode(n, data), Encode(n, data), bytes.Equal) {
				t.Fatalf("n=%d: the rows of %d bytes differ", n, width)
			}
		}
	}
}

func TestRecover(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		n := quorum.Size(4 + rng.IntN(61))
		rows := Encode(n, random(n.Threshold()*(1+rng.IntN(200)), byte(n)))
		given := make([][]byte, n)
		seats := rng.Perm(int(n))[:n.Threshold()+rng.IntN(3)]
		for _, seat := range seats {
			given[seat] = rows[seat]
		}
		wanted := quorum.Seats(rng.Uint64()) & n.All()
		if rng.IntN(2) == 0 {
			wanted = 1 << rng.IntN(int(n))
		}
		got, err := Recover(n, given, wanted)
		if err != nil {
			t.Fatal(err)
		}
		for seat := range wanted.Each() {
			if !bytes.Equal(got[seat], rows[seat]) {
				t.Fatalf("n=%d: wrong row %d from %v", n, seat, seats)
			}
		}
	}
}

func TestRecoverRefuses(t *testing.T) {
	for name, given := range map[string][][]byte{
		"nothing":          nil,
		"too few":          {{1}, nil, {}, nil},
		"uneven":           {{1}, {1, 2}, nil, nil},
		"beyond the seats": {{1}, nil, nil, nil, {1}},
	} {
		if _, err := Data(4, given); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

// slowFingerprint follows the spec word for word.
func slowFingerprint(seed [32]byte, s []byte) []byte {
	block, _ := aes.NewCipher(seed[:])
	stream := cipher.NewCTR(block, make([]byte, 16))
	for {
		m := make([]byte, 47)
		stream.XORKeyStream(m, m)
		w := (len(s) + 47) / 48
		s = append(bytes.Clone(s), make([]byte, 48*w-len(s))...)
		for i := range 24 {
			for j := range 24 {
				for k := range w {
					s[i*w+k] ^= mul(m[23+j-i], s[(24+j)*w+k])
				}
			}
		}
		if s = s[:24*w]; w == 1 {
			return s
		}
	}
}

func TestFingerprintsMatchTheSlowTwin(t *testing.T) {
	seed := [32]byte{9}
	for _, size := range []int{1, 23, 24, 25, 48, 49, 104, 832, 3072, 3073, 10_000} {
		a, b := random(size, 1), random(size, 2)
		want := append(slowFingerprint(seed, a), slowFingerprint(seed, b)...)
		if got := Fingerprints(seed, a, b); !bytes.Equal(got, want) {
			t.Errorf("%d bytes:\n got %x\nwant %x", size, got, want)
		}
		if !bytes.Equal(a, random(size, 1)) {
			t.Errorf("%d bytes: the row was changed", size)
		}
	}
}

func TestFingerprintsCommuteWithTheCode(t *testing.T) {
	const n quorum.Size = 64
	seed, rows := [32]byte{7}, Encode(n, random(22*5000, 3))
	for seat, want := range Encode(n, Fingerprints(seed, rows[:22]...)) {
		if !bytes.Equal(Fingerprints(seed, rows[seat]), want) {
			t.Errorf("seat %d disagrees", seat)
		}
	}
}

func TestFingerprintSeesEveryByte(t *testing.T) {
	row := make([]byte, 1000)
	for i := range row {
		row[i] = 1
		if bytes.Equal(Fingerprints([32]byte{}, row), make([]byte, FingerprintSize)) {
			t.Errorf("byte %d is ignored", i)
		}
		row[i] = 0
	}
}

func BenchmarkEncode(b *testing.B) {
	data := random(22*104, 1)
	b.Run("padded", func(b *testing.B) {
		for b.Loop() {
			Encode(64, data)
		}
	})
	b.Run("unpadded", func(b *testing.B) {
		rows := Encode(64, data)
		for b.Loop() {
			must(coders[64]().Encode(rows))
		}
	})
}

func BenchmarkFingerprints(b *testing.B) {
	for _, columns := range []int{1, 22} {
		for _, trades := range []int{1, 32, 1000} {
			b.Run(fmt.Sprintf("columns=%d/trades=%d", columns, trades), func(b *testing.B) {
				rows := Encode(64, random(22*104*trades, 1))[:columns]
				for b.Loop() {
					Fingerprints([32]byte{}, rows...)
				}
			})
		}
	}
}
