//go:build amd64 && !purego

package lanes

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"golang.org/x/sys/cpu"
)

// These tests compare both sets of kernels with math/big and filippo.io/edwards25519.

// onEachPath runs a test on each set of kernels, and reports one that the processor lacks as skipped.
func onEachPath(t *testing.T, test func(*testing.T)) {
	hasIFMA := ifma
	defer func() { ifma = hasIFMA }()
	for _, path := range []struct {
		name    string
		present bool
	}{{"IFMA", hasIFMA}, {"AVX2", cpu.X86.HasAVX2}} {
		t.Run(path.name, func(t *testing.T) {
			if !path.present {
				t.Skip("this processor lacks it, or GODEBUG has turned it off")
			}
			ifma = path.name == "IFMA"
			test(t)
		})
	}
}

// corner returns limbs of at most the given bits, most of them within 2 of a place
// where one of the multipliers splits or carries a limb.
func corner(rng *rand.Rand, bits int) (e element) {
	top := uint64(1)<<bits - 1
	for i := range e {
		for lane := range width {
			centres := [...]uint64{0, 1 << 25, 1 << 26, 1 << 51, 1 << 52, 1<<51 - 19, 1<<52 - 1<<26, top, rng.Uint64(), 1 << rng.IntN(bits)}
			limb := centres[rng.IntN(len(centres))]
			if rng.IntN(2) == 0 {
				limb += rng.Uint64N(5) - 2
			}
			e[i][lane] = limb & top
		}
	}
	return e
}

func TestFieldAtCorners(t *testing.T) {
	onEachPath(t, func(t *testing.T) {
		rng := rand.New(rand.NewPCG(1, 1))
		for n := 0; n < 3000 && !t.Failed(); n++ {
			a, b, looseA, looseB := corner(rng, 52), corner(rng, 52), corner(rng, 61), corner(rng, 61)
			sum, diff, product, squared := looseA, looseB, b, a // each result overwrites an operand
			add(&sum, &sum, &looseB)
			sub(&diff, &looseA, &diff)
			mul(&product, &a, &product)
			square(&squared, &squared, 1)
			for lane := range width {
				expect(t, "add", &sum, lane, 52, plus(looseA.number(lane), looseB.number(lane)))
				expect(t, "sub", &diff, lane, 52, minus(looseA.number(lane), looseB.number(lane)))
				expect(t, "mul", &product, lane, 52, times(a.number(lane), b.number(lane)))
				expect(t, "square", &squared, lane, 52, times(a.number(lane), a.number(lane)))
			}
		}
	})
}

// spellings returns n in every lane. Lane 0 has it fully carried, and the others with
// random amounts moved from each limb to the one below.
func spellings(rng *rand.Rand, n *big.Int) (e element) {
	const last = len(e) - 1
	for i := range e {
		limb := new(big.Int).Rsh(n, uint(51*i))
		if i < last {
			limb.And(limb, big.NewInt(1<<51-1))
		}
		for lane := range width {
			e[i][lane] = limb.Uint64()
		}
	}
	for lane := 1; lane < width; lane++ {
		for i := last; i > 0; i-- {
			moved := min(e[i][lane], rng.Uint64N(1<<rng.IntN(10)+1))
			e[i][lane] -= moved
			e[i-1][lane] += moved << 51
		}
	}
	return e
}

func TestReduceNearMultiplesOfThePrimeAndPowersOfTwo(t *testing.T) {
	var centres []*big.Int
	for k := range int64(40) {
		centres = append(centres, times(big.NewInt(k), prime))
	}
	for bit := range uint(262) {
		centres = append(centres, new(big.Int).Lsh(big.NewInt(1), bit))
	}
	onEachPath(t, func(t *testing.T) {
		rng := rand.New(rand.NewPCG(2, 2))
		for _, centre := range centres {
			for d := int64(-40); d <= 40; d++ {
				n := new(big.Int).Abs(plus(centre, big.NewInt(d)))
				a, least := spellings(rng, n), element{}
				zeros, odds := reduce(&least, &a)
				n.Mod(n, prime)
				wantZeros, wantOdds := allLanesIf(n.Sign() == 0), allLanesIf(n.Bit(0) == 1)
				want := spellings(rng, n)
				if least != splat(want[0][0], want[1][0], want[2][0], want[3][0], want[4][0]) || zeros != wantZeros || odds != wantOdds {
					t.Fatalf("%x is reduced to %x, with zeros %08b and odds %08b", n, least, zeros, odds)
				}
			}
		}
	})
}

func allLanesIf(condition bool) mask {
	if condition {
		return 1<<width - 1
	}
	return 0
}

// toReference converts a point, and fails if it is not on the curve.
func toReference(t *testing.T, from *Point) *edwards25519.Point {
	t.Helper()
	var p point
	p.load(func(int) *Point { return from }, 0, 1)
	var xyzt [4]*field.Element
	for i, e := range []*element{&p.x, &p.y, &p.z, &p.t} {
		reduce(e, e)
		b := e.bytes(0)
		xyzt[i], _ = new(field.Element).SetBytes(b[:])
	}
	converted, err := new(edwards25519.Point).SetExtendedCoordinates(xyzt[0], xyzt[1], xyzt[2], xyzt[3])
	if err != nil || xyzt[2].Equal(new(field.Element)) == 1 {
		t.Fatalf("%x is not a point", *from)
	}
	return converted
}

// edgeYs returns the 256 values of y at each end of the range, with either sign of x,
// and some random ones. Those at the top include all that are not reduced.
func edgeYs() (all [][32]byte) {
	for low := range 256 {
		for _, sign := range []byte{0, 0x80} {
			bottom, top := [32]byte{}, [32]byte(slices.Repeat([]byte{0xff}, 32))
			bottom[0], bottom[31] = byte(low), sign
			top[0], top[31] = byte(low), 0x7f|sign
			all = append(all, bottom, top)
		}
	}
	src := rand.NewChaCha8([32]byte{4})
	for range 1000 {
		var y [32]byte
		src.Read(y[:])
		all = append(all, y)
	}
	return all
}

func TestDecodeEdwardsMatchesTheReference(t *testing.T) {
	const count = width + 1
	good := [32]byte(edwards25519.NewGeneratorPoint().Bytes())
	onEachPath(t, func(t *testing.T) {
		for n, y := range edgeYs() {
			in, out, lane := slices.Repeat([][32]byte{good}, count), make([]Point, count), n%count
			in[lane] = y
			want, err := new(edwards25519.Point).SetBytes(y[:])
			if accepted := DecodeEdwards(in, out); accepted != (err == nil) {
				t.Fatalf("%x in lane %d: accepted is %v, but the reference says %v", y, lane, accepted, err)
			}
			if err != nil {
				continue
			}
			if toReference(t, &out[lane]).Equal(want) != 1 {
				t.Fatalf("%x in lane %d gives the wrong point", y, lane)
			}
			small := want.MultByCofactor(want).Equal(edwards25519.NewIdentityPoint()) == 1
			if out[lane].HasSmallOrder() != small {
				t.Fatalf("%x: HasSmallOrder should be %v", y, small)
			}
		}
	})
}

// yWithProduct returns the y of a point whose 2·d·x·y is the given number, or nil if it
// finds none. With t = x·y, the curve's equation is y⁴ - (1 + d·t²)·y² - t² = 0.
func yWithProduct(twoDT *big.Int) *big.Int {
	mod := func(n *big.Int) *big.Int { return n.Mod(n, prime) }
	over := func(a, b *big.Int) *big.Int { return mod(times(a, new(big.Int).ModInverse(b, prime))) }
	d := curveD.number(0)
	t := over(twoDT, plus(d, d))
	tt := mod(times(t, t))
	c := mod(plus(big.NewInt(1), times(d, tt)))
	root := new(big.Int).ModSqrt(mod(plus(times(c, c), times(big.NewInt(4), tt))), prime)
	if root == nil {
		return nil
	}
	return new(big.Int).ModSqrt(over(plus(c, root), big.NewInt(2)), prime)
}

// A sender chooses its points, and with them their limbs. These have corners in y, or in
// the 2·d·x·y that an addend holds and that a negative digit negates.
func TestChosenPointsMatchTheReference(t *testing.T) {
	rng := rand.New(rand.NewPCG(6, 6))
	var encoded [][32]byte
	var theirs []*edwards25519.Point
	for len(encoded) < 512 {
		e := corner(rng, 51)
		y := new(big.Int).Mod(e.number(0), prime)
		if len(encoded)%2 == 1 {
			y = yWithProduct(y)
		}
		if y == nil {
			continue
		}
		var b [32]byte
		slices.Reverse(y.FillBytes(b[:]))
		b[31] |= byte(rng.IntN(2) << 7)
		if p, err := new(edwards25519.Point).SetBytes(b[:]); err == nil {
			encoded, theirs = append(encoded, b), append(theirs, p)
		}
	}
	onEachPath(t, func(t *testing.T) {
		src, points := rand.NewChaCha8([32]byte{6}), make([]Point, len(encoded))
		if !DecodeEdwards(encoded, points) {
			t.Fatal("a point is refused")
		}
		for i := range points {
			var uniform [64]byte
			src.Read(uniform[:])
			s, _ := new(edwards25519.Scalar).SetUniformBytes(uniform[:])
			// The first point fills the buckets, since a sum with the identity ignores 2·d·x·y.
			terms := []*Point{&points[0], &points[i]}
			sum := MultiMul(len(terms), func(int) Scalar { return Scalar(s.Bytes()) }, func(k int) *Point { return terms[k] })
			want := new(edwards25519.Point).Add(theirs[0], theirs[i])
			if toReference(t, &sum).Equal(want.ScalarMult(s, want)) != 1 {
				t.Fatalf("a multiple of %x is wrong", encoded[i])
			}
			// These points have parts of small order, of which a single product may hold any multiple.
			want.ScalarMult(s, theirs[i]).MultByCofactor(want)
			singles := []Point{NewComb(&points[i]).Mul(Scalar(s.Bytes()))}
			if ifma {
				singles = append(singles, points[i].Mul(Scalar(s.Bytes())))
			}
			for _, product := range singles {
				if want.Equal(new(edwards25519.Point).MultByCofactor(toReference(t, &product))) != 1 {
					t.Fatalf("a single product of %x is wrong", encoded[i])
				}
			}
		}
	})
}
