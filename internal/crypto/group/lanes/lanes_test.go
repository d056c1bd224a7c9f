//go:build amd64 && !purego

package lanes

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func needProcessor(t testing.TB) {
	if !Supported() {
		t.Skip("this processor has neither AVX-512 IFMA nor AVX2")
	}
}

// edgy returns limbs of at most the given bits, many where a carry or a bound is close.
func edgy(rng *rand.Rand, bits int) (e element) {
	for lane := range width {
		for i := range e {
			top := uint64(1)<<bits - 1
			e[i][lane] = []uint64{0, top, rng.Uint64() & top, 1<<51 - 1, 1 << 51}[rng.IntN(5)]
			switch lane {
			case 0:
				e[i][lane] = top
			case 1:
				e[i][lane] = 1<<51 - 1
			}
		}
	}
	e[0][1] -= rng.Uint64N(22) // around p
	return e
}

func (e *element) number(lane int) *big.Int {
	n := new(big.Int)
	for _, limb := range slices.Backward(e[:]) {
		n.Lsh(n, 51).Add(n, new(big.Int).SetUint64(limb[lane]))
	}
	return n
}

func expect(t *testing.T, name string, got *element, lane, bits int, want *big.Int) {
	t.Helper()
	if diff := new(big.Int).Sub(got.number(lane), want); diff.Mod(diff, prime).Sign() != 0 {
		t.Errorf("%s: wrong in lane %d", name, lane)
	}
	for i := range got {
		if got[i][lane]>>bits != 0 {
			t.Errorf("%s: limb %d is over %d bits", name, i, bits)
		}
	}
}

func plus(a, b *big.Int) *big.Int  { return new(big.Int).Add(a, b) }
func minus(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }
func times(a, b *big.Int) *big.Int { return new(big.Int).Mul(a, b) }

// Real points almost never come near the bounds on limbs, so these two tests
// check the assembly's formulas on numbers that do.
func FuzzField(f *testing.F) {
	needProcessor(f)
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		a, b, looseA, looseB := edgy(rng, 52), edgy(rng, 52), edgy(rng, 61), edgy(rng, 61)
		var sum, diff, product, fourth, inverse, least element
		add(&sum, &looseA, &looseB)
		sub(&diff, &looseA, &looseB)
		mul(&product, &a, &b)
		square(&fourth, &a, 2)
		invert(&inverse, &a)
		zero, odd := reduce(&least, &looseA)
		for lane := range width {
			x, y, u, v := a.number(lane), b.number(lane), looseA.number(lane), looseB.number(lane)
			expect(t, "add", &sum, lane, 52, plus(u, v))
			expect(t, "sub", &diff, lane, 52, minus(u, v))
			expect(t, "mul", &product, lane, 52, times(x, y))
			expect(t, "square", &fourth, lane, 52, times(times(x, x), times(x, x)))
			expect(t, "invert", &inverse, lane, 52, new(big.Int).Exp(x, minus(prime, big.NewInt(2)), prime))
			expect(t, "reduce", &least, lane, 51, u)
			u.Mod(u, prime)
			if least.number(lane).Cmp(u) != 0 || (zero>>lane&1 == 1) != (u.Sign() == 0) || uint(odd>>lane&1) != u.Bit(0) {
				t.Errorf("reduce: not least, or wrong masks, in lane %d", lane)
			}
		}
	})
}

func FuzzFormulas(f *testing.F) {
	needProcessor(f)
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		p := point{edgy(rng, 61), edgy(rng, 61), edgy(rng, 61), edgy(rng, 61)}
		q := addend{affine{edgy(rng, 52), edgy(rng, 52), edgy(rng, 52)}, edgy(rng, 52)}
		sum, twice := p, p
		addPoint(&sum, &q, 0)
		double(&twice, 1)
		for lane := range width {
			check := func(name string, got *point, e, f, g, h *big.Int) {
				expect(t, name, &got.x, lane, 61, times(e, f))
				expect(t, name, &got.y, lane, 61, times(g, h))
				expect(t, name, &got.z, lane, 61, times(f, g))
				expect(t, name, &got.t, lane, 61, times(e, h))
			}
			x, y, z := p.x.number(lane), p.y.number(lane), p.z.number(lane)
			a, b := times(minus(y, x), q.diff.number(lane)), times(plus(y, x), q.sum.number(lane))
			c, d := times(p.t.number(lane), q.t.number(lane)), times(plus(z, z), q.z.number(lane))
			check("addPoint", &sum, minus(b, a), minus(d, c), plus(d, c), plus(b, a))
			a, b = times(x, x), times(y, y)
			check("double", &twice, times(plus(x, x), y), minus(times(plus(z, z), z), minus(b, a)), minus(b, a), plus(b, a))
		}
	})
}

func BenchmarkKernels(b *testing.B) {
	needProcessor(b)
	w, table := new(workspace), new([8]addend)
	run := func(name string, op func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				op()
			}
		})
	}
	run("mul", func() { mul(&w.p.x, &w.p.y, &w.p.z) })
	run("square100", func() { square(&w.p.x, &w.p.y, 100) })
	run("double4", func() { double(&w.p, 4) })
	run("addPoint", func() { addPoint(&w.p, &w.q, 0) })
	run("pickAddend", func() { w.q.pickAddend(table, digit{}) })
}
