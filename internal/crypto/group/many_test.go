package group

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/crypto/digest"
)

func source(seed []byte) *rand.ChaCha8 { return rand.NewChaCha8(digest.Sum("test", seed)) }

// awkwardScalars mixes uniform scalars with short, tiny and nearly maximal ones.
func awkwardScalars(src *rand.ChaCha8, count int) []Scalar {
	scalars := make([]Scalar, count)
	for i := range scalars {
		s := RandomScalar(src)
		b := s.Bytes()
		switch src.Uint64() % 8 {
		case 0:
			s = ScalarOf(src.Uint64() % 3)
		case 1:
			s = ScalarOf(src.Uint64() % 3)
			s.Neg(&s)
		case 2:
			clear(b[16:])
			s = ScalarFromDigest(b)
		case 3:
			s = ScalarFromDigest(digest.Hash(slices.Repeat([]byte{0x80, 0x7f, 0xff, 0x88}[b[0]%4:][:1], 32)))
		}
		scalars[i] = s
	}
	return scalars
}

// awkwardPoints mixes decoded and computed points with repeats, opposites and
// several forms of the identity.
func awkwardPoints(src *rand.ChaCha8, count int) []Point {
	points := make([]Point, count)
	for i := range points {
		p := HashToPoint("test", digest.U64(src.Uint64()))
		decoded := must(p.Encode().Decode())
		switch src.Uint64() % 10 {
		case 0:
			p = Point{}
		case 1:
			p.Sub(&p, &decoded)
		case 2:
			p = points[i/2]
		case 3:
			p.Neg(&points[i/2])
		case 4, 5:
			p = decoded
		}
		points[i] = p
	}
	return points
}

func encodeAll(points []Point) []Encoded {
	out := make([]Encoded, len(points))
	for i := range points {
		out[i] = points[i].Encode()
	}
	return out
}

// FuzzEngines holds each engine to one-at-a-time arithmetic.
func FuzzEngines(f *testing.F) {
	for _, count := range []uint16{0, 1, 2, 7, 8, 9, 22, 66, 128, 129, 300} {
		f.Add(digest.U64(uint64(count)), count)
	}
	f.Fuzz(func(t *testing.T, seed []byte, count uint16) {
		n, src := int(count%301), source(seed)
		scalars, points := awkwardScalars(src, n+2), awkwardPoints(src, n)
		rows := [][]Point{points, awkwardPoints(src, n)}
		var sum, p, q Point
		products, combined := make([]Encoded, n), make([]Encoded, n)
		base, pairs, multiples := awkwardPoints(src, 1)[0], make([]Encoded, n), make([]Encoded, n)
		for i := range points {
			sum.Add(&sum, p.Mul(&scalars[i], &points[i]))
			pairs[i] = p.Encode()
			multiples[i] = p.Mul(&scalars[i], &base).Encode()
			products[i] = p.Mul(&scalars[0], &points[i]).Encode()
			combined[i] = p.Add(&p, q.Mul(&scalars[1], &rows[1][i])).Encode()
		}
		for _, e := range []engine{library{}, fastest} {
			check := func(name string, want []Encoded, run func(out []Encoded)) {
				got := slices.Repeat([]Encoded{{1}}, n)
				if run(got); !slices.Equal(got, want) {
					t.Errorf("%T.%s differs", e, name)
				}
			}
			check("mulEach", products, func(out []Encoded) { e.mulEach(&scalars[0], points, out) })
			check("newBases", products, func(out []Encoded) { e.newBases(points).MulEach(&scalars[0], out) })
			check("mulPairs", pairs, func(out []Encoded) { e.mulPairs(scalars[:n], points, out) })
			check("newBase", multiples, func(out []Encoded) { copy(out, e.newBase(&base).MulEach(scalars[:n])) })
			check("combineEach", combined, func(out []Encoded) { e.combineEach(scalars[:2], rows, out) })
			if got := e.multiMul(scalars[:n], points); got.Encode() != sum.Encode() {
				t.Errorf("%T.multiMul differs", e)
			}
		}
	})
}

// FuzzDecodeEach puts one chosen encoding among valid and random neighbours.
func FuzzDecodeEach(f *testing.F) {
	for i, e := range append(vectors(f, "multiples"), vectors(f, "invalid")...) {
		f.Add(e[:], uint8(i))
	}
	f.Fuzz(func(t *testing.T, b []byte, place uint8) {
		src := source(b)
		in := encodeAll(awkwardPoints(src, 1+int(place%20)))
		for range 20 {
			var junk Encoded
			src.Read(junk[:])
			junk[0], junk[31] = junk[0]&^1, junk[31]&0x7f
			in = append(in, junk)
		}
		copy(in[place%20][:], b)
		out, ok := awkwardPoints(src, len(in)), make([]bool, len(in))
		fastest.decodeEach(in, out, ok)
		for i := range in {
			want, err := in[i].Decode()
			if ok[i] != (err == nil) || out[i].Encode() != want.Encode() {
				t.Errorf("%v: got %v, %v; want error %v", in[i], out[i].Encode(), ok[i], err)
			}
		}
	})
}

// Sizes are chosen to reach every window of the bucket method.
func TestMultiMulOfDecodedPoints(t *testing.T) {
	src := source(nil)
	for _, n := range []int{8, 30, 100, 200, 500, 900, 2049} {
		scalars, points := awkwardScalars(src, n), awkwardPoints(src, n)
		want := library{}.multiMul(scalars, points)
		DecodeEach(encodeAll(points), points, make([]bool, n))
		if got := MultiMul(scalars, points); got.Encode() != want.Encode() {
			t.Errorf("%d points: sums differ", n)
		}
	}
}

func BenchmarkEngines(b *testing.B) {
	src := source(nil)
	scalars, points := make([]Scalar, 2000), make([]Point, 2000)
	weights := slices.Clone(scalars) // as in a batched proof: every other one is short
	for i := range points {
		scalars[i] = RandomScalar(src)
		points[i] = must(points[i].BaseMul(&scalars[i]).Encode().Decode())
		bytes := scalars[i].Bytes()
		clear(bytes[32-16*(i%2):])
		weights[i] = ScalarFromDigest(bytes)
	}
	in, out, ok := encodeAll(points), make([]Encoded, len(points)), make([]bool, len(points))
	for _, e := range slices.Compact([]engine{library{}, fastest}) {
		run := func(name string, n int, op func()) {
			b.Run(fmt.Sprintf("%T/%s/%d", e, name, n)[len("group."):], func(b *testing.B) {
				for b.Loop() {
					op()
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*n), "µs/each")
			})
		}
		run("DecodeEach", 256, func() { e.decodeEach(in[:256], points, ok) })
		run("MulEach", 256, func() { e.mulEach(&scalars[0], points[:256], out[:256]) })
		for _, n := range []int{4, 8, 22, 100, 500, 2000} {
			run("MultiMul", n, func() { e.multiMul(weights[:n], points[:n]) })
		}
		rows := slices.Collect(slices.Chunk(points[:22*64], 64))
		run("CombineEach", 64, func() { e.combineEach(scalars[:22], rows, out[:64]) })
		run("NewBases", 66, func() { e.newBases(points[:66]) })
		bases := e.newBases(points[:66])
		run("Bases", 66, func() { bases.MulEach(&scalars[0], out) })
	}
}

// With every core busy, and two threads to some, instructions count for more than latency.
func BenchmarkMulEachOnAllCores(b *testing.B) {
	src := source(nil)
	points, s := awkwardPoints(src, 128), RandomScalar(src)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for out := make([]Encoded, len(points)); pb.Next(); {
			MulEach(&s, points, out)
		}
	})
}

func BenchmarkSingle(b *testing.B) {
	s := RandomScalar(source(nil))
	p := new(Point).BaseMul(&s)
	for name, operation := range map[string]func(){
		"Mul":     func() { p.Mul(&s, p) },
		"BaseMul": func() { p.BaseMul(&s) },
		"Encode":  func() { p.Encode() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}
