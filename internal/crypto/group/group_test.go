package group

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
)

func vectors(t testing.TB, name string) (list []Encoded) {
	for line := range strings.Lines(string(must(os.ReadFile("testdata/" + name + ".txt")))) {
		if line[0] != '#' {
			var e Encoded
			if err := e.UnmarshalText([]byte(strings.TrimSpace(line))); err != nil {
				t.Fatal(err)
			}
			list = append(list, e)
		}
	}
	if len(list) < 16 {
		t.Fatalf("only %d vectors in %s", len(list), name)
	}
	return list
}

func TestMultiplesOfTheGenerator(t *testing.T) {
	var sum, g, p Point
	g.BaseMul(new(ScalarOf(1)))
	for i, want := range vectors(t, "multiples") {
		s := ScalarOf(uint64(i))
		if sum.Encode() != want || p.BaseMul(&s).Encode() != want || p.Mul(&s, &g).Encode() != want {
			t.Errorf("%d·G is wrong", i)
		}
		if p, err := want.Decode(); err != nil || !p.Equal(&sum) || p.Equal(&g) != (i == 1) || p.IsIdentity() != (i == 0) {
			t.Errorf("%d·G decodes wrongly: %v", i, err)
		}
		sum.Add(&sum, &g)
	}
}

func TestInvalidEncodings(t *testing.T) {
	for _, e := range vectors(t, "invalid") {
		if _, err := e.Decode(); !errors.Is(err, code.Malformed) {
			t.Errorf("%v: %v", e, err)
		}
	}
}

func TestScalarsAreCanonical(t *testing.T) {
	var top, back Scalar
	top.Neg(new(ScalarOf(1)))
	if err := wire.Unmarshal(wire.Marshal(&top), &back); err != nil || !back.Equal(&top) {
		t.Fatalf("the largest scalar did not survive: %v", err)
	}
	order := top.Bytes()
	order[0]++
	if back.SetBytes(order) == nil || wire.Unmarshal(order[:], &back) == nil {
		t.Error("the group's order passed for a scalar")
	}
	ones := ScalarFromDigest(digest.Hash(slices.Repeat([]byte{0xff}, 32)))
	if ones.Add(&ones, new(ScalarOf(1))).Bytes() != [32]byte{31: 0x10} {
		t.Error("a digest is not cut to 252 bits")
	}
}

func FuzzPoly(f *testing.F) {
	for terms := range uint8(25) {
		f.Add([]byte{terms}, terms, false)
		f.Add([]byte{terms}, terms, true)
	}
	f.Fuzz(func(t *testing.T, seed []byte, terms uint8, largest bool) {
		src := source(seed)
		poly := Poly(awkwardScalars(src, int(terms%25)))
		if largest {
			for i := range poly {
				poly[i].Neg(new(ScalarOf(1)))
			}
		}
		shares := make([]Scalar, quorum.MaxSeats+2)
		poly.AtSeats(shares)
		poly.AtSeats(shares[:quorum.MaxSeats]) // only this one can take the short way
		encoded := make([][32]byte, len(shares))
		poly.EncodedAtSeats(encoded)
		poly.EncodedAtSeats(encoded[:quorum.MaxSeats])
		for seat := range shares {
			if encoded[seat] != shares[seat].Bytes() {
				t.Fatalf("wrong encoded share for seat %d", seat)
			}
			var want Scalar
			for _, c := range slices.Backward(poly) {
				want.MulAdd(&want, new(ScalarOf(uint64(seat+1))), &c)
			}
			if got := poly.At(seat + 1); !got.Equal(&want) || !shares[seat].Equal(&want) {
				t.Fatalf("wrong share for seat %d", seat)
			}
		}
		var seats quorum.Seats
		for seats.Len() < len(poly) {
			seats.Add(int(src.Uint64() % quorum.MaxSeats))
		}
		var chosen []Scalar
		for seat := range seats.Each() {
			chosen = append(chosen, shares[seat])
		}
		if got, want := Dot(Lagrange(seats), chosen), poly.At(0); !got.Equal(&want) {
			t.Errorf("seats %b do not give the secret", seats)
		}
	})
}

func BenchmarkPoly(b *testing.B) {
	poly, shares := Poly(awkwardScalars(source(nil), 22)), make([]Scalar, 64)
	run := func(name string, op func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				op()
			}
		})
	}
	run("AtSeats", func() { poly.AtSeats(shares) })
	run("Lagrange", func() { Lagrange(1<<22 - 1) })
	run("Dot", func() { Dot(poly, poly) })
	run("Bytes", func() { poly[0].Bytes() })
	run("SetBytes", func() { _ = shares[0].SetBytes([32]byte{1}) })
}
