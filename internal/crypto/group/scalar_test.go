package group

import (
	"math/big"
	"testing"
)

// cornerNumbers returns residues whose runs of ones and zeros end at the edges of words and limbs, their negatives, and random ones.
func cornerNumbers() (all []*big.Int) {
	src := source([]byte("corners"))
	for _, bit := range []uint{0, 1, 42, 63, 64, 84, 125, 126, 128, 168, 192, 210, 251, 252} {
		var noise [32]byte
		src.Read(noise[:])
		power, ones := powerOfTwo(bit), offset(powerOfTwo(bit), -1)
		for _, n := range []*big.Int{power, ones, new(big.Int).Neg(power), new(big.Int).Neg(ones), new(big.Int).SetBytes(noise[:])} {
			all = append(all, n.Mod(n, groupOrder))
		}
	}
	return all
}

func TestScalarsMatchBigNumbers(t *testing.T) {
	t.Parallel()
	all := cornerNumbers()
	for _, a := range all {
		for _, b := range all {
			expect := func(operation string, got *Scalar, want *big.Int) {
				if got.Bytes() != littleEndian(want.Mod(want, groupOrder)) {
					t.Fatalf("%s of %#x and %#x is not %#x", operation, a, b, want)
				}
			}
			x, y, product := scalarOfBig(a), scalarOfBig(b), new(big.Int).Mul(a, b)
			sum, difference, times := x, y, x // each result overwrites an operand
			expect("Add", sum.Add(&sum, &y), new(big.Int).Add(a, b))
			expect("Sub", difference.Sub(&x, &difference), new(big.Int).Sub(a, b))
			expect("Mul", times.Mul(&times, &y), product)
			for _, c := range all {
				z := scalarOfBig(c)
				expect("MulAdd", z.MulAdd(&x, &y, &z), new(big.Int).Add(product, c))
			}
			if x.Equal(&y) != (a.Cmp(b) == 0) {
				t.Fatalf("Equal is wrong about %#x and %#x", a, b)
			}
		}
	}
}

func TestOnlyScalarsBelowTheOrderAreDecoded(t *testing.T) {
	for _, n := range cornerNumbers() {
		for ; n.BitLen() <= 256; n.Add(n, groupOrder) {
			s := ScalarOf(7)
			err := s.SetBytes(littleEndian(n))
			if (err == nil) != (n.Cmp(groupOrder) < 0) || err != nil && s != ScalarOf(7) {
				t.Fatalf("%#x is decoded to %x, with the error %v", n, s.Bytes(), err)
			}
		}
	}
}

func TestSeatsOfCornerPolynomials(t *testing.T) {
	t.Parallel()
	all := cornerNumbers()
	for terms := range maxSmallTerms + 2 {
		for first := range all {
			for _, stride := range []int{0, 7} {
				f, got := make(Poly, terms), make([]Scalar, maxSmallX-first%9)
				for k := range f {
					f[k] = scalarOfBig(all[(first+k*stride)%len(all)])
				}
				f.AtSeats(got)
				for i := range got {
					if got[i] != f.At(i+1) {
						t.Fatalf("%x is wrong at %d", f, i+1)
					}
				}
			}
		}
	}
}
