package vault

import (
	crand "crypto/rand"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire/wiretest"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
)

// deal returns a polynomial for 64 seats, its commitments, and some points.
func deal(t testing.TB) (group.Poly, Commitments, []group.Point) {
	source := rand.NewChaCha8([32]byte{})
	f, points := make(group.Poly, 22), make([]group.Point, 5)
	for i := range f {
		f[i] = group.RandomScalar(source)
	}
	for i := range points {
		points[i].BaseMul(new(group.RandomScalar(source)))
	}
	c, err := Decode(Commit(f))
	if err != nil {
		t.Fatal(err)
	}
	return f, c, points
}

func shareOf(f group.Poly, seat int) *Share { return &Share{Seat: seat, Secret: f.At(seat + 1)} }

func TestCommitmentsHoldEachShareAtItsSeatOnly(t *testing.T) {
	f, c, _ := deal(t)
	for seat := range 64 {
		if s := shareOf(f, seat); !c.Hold(s) || c.Hold(&Share{Seat: seat ^ 1, Secret: s.Secret}) {
			t.Fatalf("seat %d", seat)
		}
	}
	for _, bad := range [][]group.Encoded{nil, {{1}}} {
		if _, err := Decode(bad); !errors.Is(err, code.Malformed) {
			t.Fatal(err)
		}
	}
}

func TestAThresholdOpensAndOneFewerDoesNot(t *testing.T) {
	f, c, points := deal(t)
	want := new(group.Point).Mul(&f[0], &points[0])
	for _, count := range []int{21, 22, 64} {
		var seats quorum.Seats
		for _, seat := range rand.New(rand.NewPCG(1, 2)).Perm(64)[:count] {
			seats.Add(seat)
		}
		var firsts []group.Point
		for seat := range seats.Each() {
			s := shareOf(f, seat)
			partials := s.Apply(points)
			decoded, err := Verify(digest.Hash{}, c.At(seat), points, partials, s.Prove(digest.Hash{}, points, partials))
			if err != nil {
				t.Fatal(err)
			}
			firsts = append(firsts, decoded[0])
		}
		if got := Combine(seats, firsts); got.Equal(want) != (count >= 22) {
			t.Fatalf("%d seats", count)
		}
	}
}

func TestWeightsReachAnotherSeat(t *testing.T) {
	f, _, _ := deal(t)
	seats := quorum.Size(22).All() << 20
	var values []group.Scalar
	for seat := range seats.Each() {
		values = append(values, f.At(seat+1))
	}
	for _, to := range []int{0, 25, 63} {
		if got := group.Dot(Weights(seats, to), values); !got.Equal(&shareOf(f, to).Secret) {
			t.Fatalf("seat %d", to)
		}
	}
}

func TestWrongPartialsFail(t *testing.T) {
	f, c, points := deal(t)
	s, context := shareOf(f, 3), digest.Hash{1}
	good := s.Apply(points)
	shift := func(e group.Encoded, by *group.Point) group.Encoded {
		p, _ := e.Decode()
		return p.Add(&p, by).Encode()
	}
	for name, spoil := range map[string]func([]group.Encoded){
		"first":      func(p []group.Encoded) { p[0] = p[1] },
		"last":       func(p []group.Encoded) { p[4] = p[1] },
		"swapped":    func(p []group.Encoded) { p[1], p[2] = p[2], p[1] },
		"no point":   func(p []group.Encoded) { p[2] = group.Encoded{1} },
		"cancelling": func(p []group.Encoded) { p[1], p[2] = shift(p[1], &c[0]), shift(p[2], new(group.Point).Neg(&c[0])) },
	} {
		bad := slices.Clone(good)
		spoil(bad)
		if _, err := Verify(context, c.At(3), points, bad, s.Prove(context, points, bad)); !errors.Is(err, code.BadShare) {
			t.Errorf("%s: %v", name, err)
		}
	}
	proof := s.Prove(context, points, good)
	_, otherSeat := Verify(context, c.At(4), points, good, proof)
	_, otherContext := Verify(digest.Hash{2}, c.At(3), points, good, proof)
	_, short := Verify(context, c.At(3), points, good[:4], proof)
	if otherSeat == nil || otherContext == nil || short == nil {
		t.Fatal(otherSeat, otherContext, short)
	}
}

func TestKnowledge(t *testing.T) {
	f, c, _ := deal(t)
	holds := func(context byte, key group.Encoded, proof Proof) bool {
		_, ok := VerifyKnowledge(digest.Hash{context}, key, proof)
		return ok
	}
	proof := ProveKnowledge(digest.Hash{1}, &f[0])
	if !holds(1, c[0].Encode(), proof) || holds(2, c[0].Encode(), proof) || holds(1, c[1].Encode(), proof) {
		t.Fatal("a proof should hold for its own key and context only")
	}
	if holds(1, group.Encoded{}, ProveKnowledge(digest.Hash{1}, new(group.Scalar))) {
		t.Fatal("the identity passed as a key")
	}
}

func FuzzProof(f *testing.F) {
	poly, c, _ := deal(f)
	good := ProveKnowledge(digest.Hash{}, &poly[0])
	wiretest.Fuzz(f, func(t *testing.T, p *Proof) {
		if _, ok := VerifyKnowledge(digest.Hash{}, c[0].Encode(), *p); ok != (*p == good) {
			t.Fatal("a second proof holds")
		}
	}, &good)
}

// BenchmarkPublicShare compares At with the obvious way to compute it.
func BenchmarkPublicShare(b *testing.B) {
	_, c, _ := deal(b)
	b.Run("horner", func(b *testing.B) {
		for seat := 0; b.Loop(); seat++ {
			c.At(seat % 64)
		}
	})
	b.Run("multi-scalar", func(b *testing.B) {
		for seat := 0; b.Loop(); seat++ {
			x, powers := group.ScalarOf(uint64(seat%64+1)), []group.Scalar{group.ScalarOf(1)}
			for len(powers) < len(c) {
				powers = append(powers, *new(group.Scalar).Mul(&x, &powers[len(powers)-1]))
			}
			group.MultiMul(powers, c)
		}
	})
}

// A gateway replays a query, and a bit of the challenge flips while the dealer proves
// its partial again. With one nonce in both proofs, the share is (s − s′)/(c − c′).
func TestOneFaultInARepeatedProofKeepsTheShare(t *testing.T) {
	f, _, points := deal(t)
	s := shareOf(f, 3)
	partials := s.Apply(points)
	leaks := func(first, second io.Reader) bool {
		good, bad := s.ProveHedged(digest.Hash{}, points, partials, first), s.ProveHedged(digest.Hash{}, points, partials, second)
		flip := group.ScalarOf(1 << 7)
		bad.Challenge.Add(&bad.Challenge, &flip)
		bad.Response.MulAdd(&flip, &s.Secret, &bad.Response)

		var guess, gap group.Scalar
		guess.Mul(guess.Sub(&good.Response, &bad.Response), gap.Invert(gap.Sub(&good.Challenge, &bad.Challenge)))
		return guess.Equal(&s.Secret)
	}
	if !leaks(rand.NewChaCha8([32]byte{}), rand.NewChaCha8([32]byte{})) {
		t.Fatal("the attack fails even when the nonce repeats")
	}
	if leaks(crand.Reader, crand.Reader) {
		t.Error("two proofs give the share away")
	}
}

func TestAMachineThatKeepsMiscomputingSendsNothing(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("a proof came out")
		}
	}()
	ComputeTwice(func() *Proof { return &Proof{Response: group.RandomScalar(crand.Reader)} })
}
