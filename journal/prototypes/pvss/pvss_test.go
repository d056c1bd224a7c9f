// Package pvss measures sealed shares that any dealer can check for every seat (bug 133).
//
// Shares are points on a polynomial in the exponent whose value at 0 is r·X, the trade's key, as in the
// DHPVSS of Cascudo, David, Garms and Konring. The first t−1 seats' shares are r·Yᵢ, which need not be sent.
// That fixes seat j's share as r·Wⱼ, where Wⱼ is interpolated from X and those Yᵢ, and its ciphertext as
// Cⱼ = r·Bⱼ with Bⱼ = Wⱼ − Yⱼ. One Chaum-Pedersen proof on a random combination covers all 43.
package pvss

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/erasure"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/merkle"
)

const n, threshold, free, sent = 64, 22, threshold - 1, n - free

type world struct {
	x      group.Point
	y      [n]group.Scalar
	b      []group.Point
	tables *group.Bases
}

func newWorld() *world {
	w, known := new(world), make([]group.Point, n+1)
	secret := group.RandomScalar(rand.Reader)
	known[0] = *w.x.BaseMul(&secret)
	for i := range w.y {
		w.y[i] = group.RandomScalar(rand.Reader)
		known[i+1].BaseMul(&w.y[i])
	}
	for j := threshold; j <= n; j++ {
		weights := make([]group.Scalar, threshold)
		for k := range weights {
			weights[k] = group.ScalarOf(1)
			for m := range threshold {
				if m == k {
					continue
				}
				at, other, own := group.ScalarOf(uint64(j)), group.ScalarOf(uint64(m)), group.ScalarOf(uint64(k))
				weights[k].Mul(&weights[k], at.Sub(&at, &other))
				weights[k].Mul(&weights[k], own.Invert(own.Sub(&own, &other)))
			}
		}
		b := group.MultiMul(weights, known[:threshold])
		w.b = append(w.b, *b.Sub(&b, &known[j]))
	}
	w.tables = group.NewBases(w.b)
	return w
}

// A dealing is R, the ciphertexts, and the proof's two points, and then the proof's response.
type dealing struct {
	points [1 + sent + 2]group.Encoded
	z      group.Scalar
}

func (d *dealing) weights() (weights []group.Scalar, seed digest.Hash) {
	parts := make([][]byte, 1+sent)
	for i := range parts {
		parts[i] = d.points[i][:]
	}
	seed = digest.Sum("pvss-seed", parts...)
	hashes := make([]digest.Hash, sent)
	digest.SumEach("pvss-weight", hashes, func(buf []byte, i int) []byte { return append(append(buf, seed[:]...), byte(i)) })
	for _, h := range hashes {
		clear(h[16:])
		weights = append(weights, group.ScalarFromDigest(h))
	}
	return weights, seed
}

func (d *dealing) challenge(seed digest.Hash) group.Scalar {
	return group.HashToScalar("pvss-challenge", seed[:], d.points[1+sent][:], d.points[2+sent][:])
}

// deal spoils the given ciphertexts, and then proves as well as it can.
func (w *world) deal(r *group.Scalar, spoilt ...int) *dealing {
	d := new(dealing)
	d.points[0] = new(group.Point).BaseMul(r).Encode()
	w.tables.MulEach(r, d.points[1:1+sent])
	for _, j := range spoilt {
		d.points[1+j] = d.points[0]
	}
	weights, seed := d.weights()
	m, k := group.MultiMul(weights, w.b), group.RandomScalar(rand.Reader)
	d.points[1+sent], d.points[2+sent] = new(group.Point).BaseMul(&k).Encode(), m.Mul(&k, &m).Encode()
	c := d.challenge(seed)
	d.z.MulAdd(&c, r, &k)
	return d
}

// check tests every proof of a batch in one sum with secret weights.
func (w *world) check(batch []*dealing) bool {
	var encoded []group.Encoded
	var scalars []group.Scalar
	var onG group.Scalar
	onB := make([]group.Scalar, sent)
	for _, d := range batch {
		weights, seed := d.weights()
		c, alpha, beta := d.challenge(seed), short(), short()
		var cAlpha, cBeta, zBeta group.Scalar
		cAlpha.Mul(&c, &alpha)
		cBeta.Mul(&c, &beta)
		zBeta.Mul(&d.z, &beta)
		onG.MulAdd(&d.z, &alpha, &onG)
		for j := range weights {
			onB[j].MulAdd(&weights[j], &zBeta, &onB[j])
			weights[j].Mul(&weights[j], &cBeta)
		}
		encoded = append(encoded, d.points[:]...)
		scalars = append(append(append(scalars, cAlpha), weights...), alpha, beta)
	}
	points, ok := make([]group.Point, len(encoded)), make([]bool, len(encoded))
	group.DecodeEach(encoded, points, ok)
	right, left := group.MultiMul(scalars, points), group.MultiMul(onB, w.b)
	return !slices.Contains(ok, false) && left.Add(&left, new(group.Point).BaseMul(&onG)).Equal(&right)
}

func short() group.Scalar {
	var h digest.Hash
	rand.Read(h[:16])
	return group.ScalarFromDigest(h)
}

func (w *world) share(d *dealing, seat int) group.Point {
	p, _ := d.points[0].Decode()
	p.Mul(&w.y[seat], &p)
	if seat >= free {
		c, _ := d.points[1+seat-free].Decode()
		p.Add(&p, &c)
	}
	return p
}

func (w *world) batch(count int) (batch []*dealing) {
	for range count {
		r := group.RandomScalar(rand.Reader)
		batch = append(batch, w.deal(&r))
	}
	return batch
}

func TestAThresholdOpensAndEverySpoiltShareIsSeen(t *testing.T) {
	w, r := newWorld(), group.RandomScalar(rand.Reader)
	d, others := w.deal(&r), w.batch(7)
	if !w.check(append(others, d)) {
		t.Fatal("a true batch is refused")
	}
	for first := 0; first+threshold <= n; first++ {
		var shares []group.Point
		for seat := first; seat < first+threshold; seat++ {
			shares = append(shares, w.share(d, seat))
		}
		key := group.MultiMul(group.Lagrange(quorum.Seats(1<<threshold-1)<<first), shares)
		if !key.Equal(new(group.Point).Mul(&r, &w.x)) {
			t.Errorf("the seats from %d on give another key", first)
		}
	}
	var spoilt []int
	for j := range sent {
		spoilt = append(spoilt, j)
		if w.check(append(others, w.deal(&r, j))) || w.check(append(others, w.deal(&r, spoilt...))) {
			t.Errorf("spoilt share %d passes", j)
		}
	}
}

func BenchmarkDeal(b *testing.B) {
	w, r := newWorld(), group.RandomScalar(rand.Reader)
	for b.Loop() {
		w.deal(&r)
	}
}

func BenchmarkCheck(b *testing.B) {
	w := newWorld()
	for _, count := range []int{1, 32, 256, 1024} {
		batch := w.batch(count)
		b.Run(fmt.Sprint("trades=", count), func(b *testing.B) {
			for b.Loop() {
				if !w.check(batch) {
					b.Fatal("refused")
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/trade")
		})
	}
}

// BenchmarkPieces is what a dealer must add to check the other seats' pieces: it is sent the whole
// ciphertext, encodes it, and hashes the tree.
func BenchmarkPieces(b *testing.B) {
	text, leaves := make([]byte, 2288), make([]digest.Hash, n)
	for b.Loop() {
		rows := erasure.Encode(n, text)
		digest.SumEach("leaf", leaves, func(buf []byte, i int) []byte { return append(append(buf, byte(i)), rows[i]...) })
		merkle.New(leaves)
	}
}
