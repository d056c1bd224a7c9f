package group

import (
	"flag"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gtank/ristretto255"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/digest"
)

// These tests compare each engine with gtank/ristretto255, which the product does not use.

var effort = flag.Int("effort", 1, "multiplies the random part of the checks against the reference")

var (
	fieldPrime    = offset(powerOfTwo(255), -19)
	groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
)

func powerOfTwo(bit uint) *big.Int        { return new(big.Int).Lsh(big.NewInt(1), bit) }
func offset(n *big.Int, d int64) *big.Int { return new(big.Int).Add(n, big.NewInt(d)) }

func littleEndian(n *big.Int) (b [32]byte) {
	slices.Reverse(n.FillBytes(b[:]))
	return b
}

func scalarOfBig(n *big.Int) (s Scalar) {
	if err := s.SetBytes(littleEndian(new(big.Int).Mod(n, groupOrder))); err != nil {
		panic(err)
	}
	return s
}

func referenceScalar(s Scalar) *ristretto255.Scalar {
	b := s.Bytes()
	return must(ristretto255.NewScalar().SetCanonicalBytes(b[:]))
}

func pick[T any](src *rand.ChaCha8, from []T) T { return from[src.Uint64()%uint64(len(from))] }

// onEachEngine runs a test on each engine, as a subtest. A process has only one of the
// two vector engines, so the other is reported as skipped. `make test-arithmetic` runs both.
func onEachEngine(t *testing.T, test func(*testing.T, engine)) {
	t.Parallel()
	vector := fastest != engine(library{})
	for _, path := range []struct {
		name   string
		engine engine
		inUse  bool
	}{
		{"library", library{}, true},
		{"IFMA", fastest, vector && wide},
		{"AVX2", fastest, vector && !wide},
	} {
		t.Run(path.name, func(t *testing.T) {
			if !path.inUse {
				t.Skip("this processor, build or GODEBUG selects another engine")
			}
			t.Parallel()
			test(t, path.engine)
		})
	}
}

// edgeScalars returns scalars that lie near 0, the order or a power of two, or that
// give a signed-digit recoding its extreme digits.
func edgeScalars() []Scalar {
	var small, powers, extreme, shifted []Scalar
	for d := int64(-17); d <= 17; d++ {
		small = append(small, scalarOfBig(big.NewInt(d)))
	}
	for d := int64(-1); d <= 1; d++ {
		for bit := range uint(253) {
			powers = append(powers, scalarOfBig(offset(powerOfTwo(bit), d)))
		}
		for window := uint(3); window <= 8; window++ {
			n := new(big.Int)
			for range 252 / window {
				n = offset(n.Lsh(n, window), 1<<(window-1)+d)
			}
			extreme = append(extreme, scalarOfBig(n))
		}
	}
	// The lanes recode s as b = s/4 + (2^256 - 1)/2, so these make b itself an edge.
	shift, half := scalarOfBig(offset(powerOfTwo(257), -2)), inverses()[2]
	for _, b := range slices.Concat(small, extreme) {
		shifted = append(shifted, *b.Mul(&b, new(ScalarOf(4))).Sub(&b, &shift))
	}
	// A single product has s/2 in place of s/4.
	for _, s := range shifted {
		shifted = append(shifted, *s.Mul(&s, &half))
	}
	return slices.Concat(small, powers, extreme, shifted)
}

// pairedPoints builds the same points in both libraries: hashed, decoded, repeated and
// opposite ones, and the identity. Half of ours are moved to another representative of their class.
func pairedPoints(src *rand.ChaCha8, count int) (ours []Point, theirs []*ristretto255.Element) {
	for i := range count {
		seed := digest.U64(src.Uint64())
		p, h := HashToPoint("test", seed), digest.Sum("test", seed)
		low, high := digest.Sum(digest.PointHalf, []byte{0}, h[:]), digest.Sum(digest.PointHalf, []byte{1}, h[:])
		e := must(ristretto255.NewIdentityElement().SetUniformBytes(append(low[:], high[:]...)))
		decoded := must(Encoded(e.Bytes()).Decode())
		var torsion Point
		torsion.Sub(&p, &decoded)
		switch kind := src.Uint64() % 8; {
		case kind == 0:
			p, e = Point{}, ristretto255.NewIdentityElement()
		case kind == 1 && i > 0:
			p, e = ours[i-1], theirs[i-1]
		case kind == 2 && i > 0:
			p.Neg(&ours[i-1])
			e.Negate(theirs[i-1])
		case kind <= 4:
			p = decoded
		}
		if src.Uint64()%2 == 0 {
			p.Add(&p, &torsion)
		}
		ours, theirs = append(ours, p), append(theirs, e)
	}
	return ours, theirs
}

// edgeEncodings returns RFC 9496's vectors, the numbers around each special value of the
// field, and good encodings with their near misses.
func edgeEncodings(t *testing.T) []Encoded {
	cases := slices.Concat(vectors(t, "multiples"), vectors(t, "invalid"))
	rootOfMinusOne := new(big.Int).ModSqrt(offset(fieldPrime, -1), fieldPrime)
	centres := []*big.Int{new(big.Int), fieldPrime, new(big.Int).Lsh(fieldPrime, 1), rootOfMinusOne, new(big.Int).Sub(fieldPrime, rootOfMinusOne)}
	for bit := range uint(257) {
		centres = append(centres, powerOfTwo(bit))
	}
	for _, centre := range centres {
		for d := int64(-20); d <= 20; d++ {
			if n := offset(centre, d); n.Sign() >= 0 && n.BitLen() <= 256 {
				cases = append(cases, littleEndian(n))
			}
		}
	}
	src := source([]byte("decode"))
	_, points := pairedPoints(src, 200**effort)
	for _, p := range points {
		good := Encoded(p.Bytes())
		bigEndian, topBitSet, flipped, noise := good, good, good, good
		slices.Reverse(bigEndian[:])
		negative := littleEndian(new(big.Int).Sub(fieldPrime, new(big.Int).SetBytes(bigEndian[:])))
		topBitSet[31] |= 0x80
		flipped[src.Uint64()%32] ^= 1 << (src.Uint64() % 8)
		src.Read(noise[:])
		noise[0], noise[31] = noise[0]&^1, noise[31]&0x7f
		cases = append(cases, good, negative, topBitSet, flipped, noise)
	}
	return cases
}

func TestDecodingMatchesTheReference(t *testing.T) {
	cases := edgeEncodings(t)
	onEachEngine(t, func(t *testing.T, e engine) {
		for first, size := 0, 1; first < len(cases); first, size = first+size, size%33+1 {
			in := cases[first:min(first+size, len(cases))]
			out, ok := make([]Point, len(in)), make([]bool, len(in))
			e.decodeEach(in, out, ok)
			for i := range in {
				want := in[i]
				_, err := ristretto255.NewIdentityElement().SetCanonicalBytes(in[i][:])
				if err != nil {
					want = Encoded{}
				}
				if ok[i] != (err == nil) || out[i].Encode() != want {
					t.Fatalf("%v: accepted is %v, but the reference says %v", in[i], ok[i], err)
				}
			}
		}
	})
}

func TestABadEncodingSpoilsOnlyItsOwnLane(t *testing.T) {
	good := slices.Repeat(vectors(t, "multiples"), 2)[1:18]
	onEachEngine(t, func(t *testing.T, e engine) {
		for _, bad := range vectors(t, "invalid") {
			for lane := range good {
				in, out, ok := slices.Clone(good), make([]Point, len(good)), make([]bool, len(good))
				in[lane] = bad
				e.decodeEach(in, out, ok)
				in[lane] = Encoded{}
				if !slices.Equal(encodeAll(out), in) || slices.Index(ok, false) != lane || slices.Contains(ok[lane+1:], false) {
					t.Fatalf("%v in lane %d: accepted %v", bad, lane, ok)
				}
			}
		}
	})
}

func TestProductsMatchTheReference(t *testing.T) {
	const maxCount, spread = 260, 100
	edges := edgeScalars()
	ours, theirs := pairedPoints(source([]byte("points")), maxCount+spread+1)
	onEachEngine(t, func(t *testing.T, e engine) {
		src := source([]byte("products"))
		check := func(s Scalar, count int) {
			at, second := int(src.Uint64()%spread), pick(src, edges)
			products, combined := make([]Encoded, count), make([]Encoded, count)
			for i := range count {
				p := ristretto255.NewIdentityElement().ScalarMult(referenceScalar(s), theirs[at+i])
				q := ristretto255.NewIdentityElement().ScalarMult(referenceScalar(second), theirs[at+1+i])
				products[i], combined[i] = Encoded(p.Bytes()), Encoded(q.Add(p, q).Bytes())
			}
			expect := func(operation string, want []Encoded, do func(out []Encoded)) {
				got := make([]Encoded, count)
				do(got)
				if !slices.Equal(got, want) {
					t.Fatalf("%s of %d points by %x is wrong", operation, count, s.Bytes())
				}
			}
			rows := [][]Point{ours[at:][:count], ours[at+1:][:count]}
			expect("mulEach", products, func(out []Encoded) { e.mulEach(&s, rows[0], out) })
			expect("Bases.MulEach", products, func(out []Encoded) { e.newBases(rows[0]).MulEach(&s, out) })
			expect("combineEach", combined, func(out []Encoded) { e.combineEach([]Scalar{s, second}, rows, out) })
		}
		for _, s := range edges {
			check(s, min(*effort, 9))
		}
		for count := range min(18**effort, maxCount+1) {
			check(RandomScalar(src), count)
		}
	})
}

func TestMultiplesOfTheGeneratorMatchTheReference(t *testing.T) {
	for _, s := range edgeScalars() {
		want := ristretto255.NewIdentityElement().ScalarBaseMult(referenceScalar(s))
		if new(Point).BaseMul(&s).Encode() != Encoded(want.Bytes()) {
			t.Fatalf("%x times the generator is wrong", s.Bytes())
		}
	}
}

// Each lane, or each part of one product, picks its own entry of a table.
func TestProductsWithAScalarEachMatchTheReference(t *testing.T) {
	scalars := edgeScalars()
	ours, theirs := pairedPoints(source([]byte("pairs")), len(scalars))
	onEachEngine(t, func(t *testing.T, e engine) {
		for first, turn := 0, 0; first < len(scalars); turn++ {
			count := min([]int{1, 1, 9, 2, 4, 5, 12}[turn%7], len(scalars)-first)
			some, pairs := scalars[first:][:count], make([]Encoded, count)
			e.mulPairs(some, ours[first:][:count], pairs)
			for i, multiple := range e.newBase(&ours[first]).MulEach(some) {
				times := func(p *ristretto255.Element) Encoded {
					return Encoded(ristretto255.NewIdentityElement().ScalarMult(referenceScalar(some[i]), p).Bytes())
				}
				if pairs[i] != times(theirs[first+i]) || multiple != times(theirs[first]) {
					t.Fatalf("a product by %x is wrong in place %d of %d", some[i].Bytes(), i, count)
				}
			}
			first += count
		}
	})
}

func TestSumsMatchTheReference(t *testing.T) {
	const spread = 100
	counts := []int{190, 500, 800, 2049} // large sums take wider windows
	for count := range min(20**effort, 301) {
		counts = append(counts, count)
	}
	edges := edgeScalars()
	computed, theirs := pairedPoints(source([]byte("points")), slices.Max(counts)+spread)
	decoded := make([]Point, len(computed)) // the same points, with z = 1
	DecodeEach(encodeAll(computed), decoded, make([]bool, len(computed)))

	onEachEngine(t, func(t *testing.T, e engine) {
		src := source([]byte("sums"))
		var shared Scalar
		kinds := []struct {
			name string
			next func() Scalar
		}{
			{"edge", func() Scalar { return pick(src, edges) }},
			{"equal", func() Scalar { return shared }},
			{"uniform", func() Scalar { return RandomScalar(src) }},
			{"128-bit", func() Scalar {
				var short digest.Hash
				src.Read(short[:16])
				return ScalarFromDigest(short)
			}},
		}
		for _, count := range counts {
			for _, kind := range kinds {
				shared = pick(src, edges)
				scalars, theirScalars := make([]Scalar, count), make([]*ristretto255.Scalar, count)
				for i := range scalars {
					scalars[i] = kind.next()
					theirScalars[i] = referenceScalar(scalars[i])
				}
				at := int(src.Uint64() % spread)
				want := ristretto255.NewIdentityElement().VarTimeMultiScalarMult(theirScalars, theirs[at:][:count])
				for _, points := range [][]Point{computed, decoded} {
					if got := e.multiMul(scalars, points[at:][:count]); got.Encode() != Encoded(want.Bytes()) {
						t.Fatalf("the sum of %d points with %s scalars is wrong", count, kind.name)
					}
				}
			}
		}
	})
}

// Random coefficients almost never make the words of a share carry, so these are built from extreme words.
func TestSharesMatchBigNumbers(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 5))
	coefficient := func() *big.Int {
		if rng.IntN(4) == 0 {
			return offset(groupOrder, -1-rng.Int64N(3))
		}
		n := new(big.Int)
		for range 4 {
			words := []uint64{0, 1, 1<<64 - 1, 1 << 63, (1<<64 - 1) / (1 + rng.Uint64N(64)), rng.Uint64()}
			n.Lsh(n, 64).Add(n, new(big.Int).SetUint64(words[rng.IntN(len(words))]))
		}
		return n.Mod(n, powerOfTwo(252))
	}
	for range 300 * *effort {
		var poly Poly
		var coefficients []*big.Int
		for range 1 + rng.IntN(maxSmallTerms) {
			n := coefficient()
			poly, coefficients = append(poly, scalarOfBig(n)), append(coefficients, n)
		}
		shares := make([]Scalar, quorum.MaxSeats)
		poly.AtSeats(shares)
		for seat := range shares {
			want := new(big.Int)
			for _, c := range slices.Backward(coefficients) {
				want.Mul(want, big.NewInt(int64(seat+1))).Add(want, c)
			}
			if shares[seat].Bytes() != littleEndian(want.Mod(want, groupOrder)) {
				t.Fatalf("the share of seat %d is wrong for %x", seat, coefficients)
			}
		}
	}
}
