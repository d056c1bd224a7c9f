package batch_test

import (
	"fmt"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
)

// All figures are for 64 seats and trades of 2 KB.
var batchSizes = []int{1, 32, 256, 1024}

func perTrade(b *testing.B, count int) {
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/trade")
}

func BenchmarkPrepare(b *testing.B) {
	w := newWorld(b, 64)
	data := wire.Marshal(w.Splitter.Split(w.Draft(b, 2048)))
	for b.Loop() {
		var s share.Split
		if err := wire.Unmarshal(data, &s); err != nil {
			b.Fatal(err)
		}
		w.prepare(&s)
	}
}

// BenchmarkBuild includes encoding all the deliveries.
func BenchmarkBuild(b *testing.B) {
	w := newWorld(b, 64)
	_, trades := w.trades(batch.MaxTrades, 2048)
	run := func(name string, trades []*batch.Prepared) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				built, _ := batch.Build(w.Scope, gateway, trades)
				for seats := range slices.Chunk(slices.Collect(w.Scope.Size.All().Each()), 8) {
					built.Deliveries(seats, batch.FirstTrip{})
				}
			}
			perTrade(b, len(trades))
		})
	}
	for _, count := range batchSizes {
		run(fmt.Sprintf("trades=%d", count), trades[:count])
	}
	for _, bad := range []int{1, 13} {
		mixed := slices.Clone(trades[:256])
		for i := range bad {
			mixed[i*19+7] = w.prepare(w.withoutItsSecret())
		}
		run(fmt.Sprintf("trades=256/bad=%d", bad), mixed)
	}
}

// BenchmarkOpen is all that a dealer computes: decoding, every check, and unsealing.
func BenchmarkOpen(b *testing.B) {
	w := newWorld(b, 64)
	_, trades := w.trades(batch.MaxTrades, 2048)
	for _, count := range batchSizes {
		data := w.build(trades[:count]).Delivery(40)
		b.Run(fmt.Sprintf("trades=%d", count), func(b *testing.B) {
			for b.Loop() {
				var d batch.Delivery
				if err := wire.Unmarshal(data, &d); err != nil {
					b.Fatal(err)
				}
				if _, refused, err := d.Open(w.Scope, 40, &w.DeliverySecrets[40]); err != nil || refused != nil {
					b.Fatal(refused, err)
				}
			}
			perTrade(b, count)
			b.ReportMetric(float64(len(data))/float64(count), "B/share")
		})
	}
}

// A feldman is the textbook's share: one value, and a commitment to each coefficient.
type feldman struct {
	keyShare    group.Scalar
	commitments []group.Encoded
}

// checkFeldman tests Σ w·f(x)·G = Σ w·xᵏ·Cₖ over many shares, with random w.
func (w world) checkFeldman(shares []feldman, seat int) bool {
	var encoded []group.Encoded
	var scalars []group.Scalar
	var sum group.Scalar
	x := group.ScalarOf(uint64(seat + 1))
	for _, s := range shares {
		var short [32]byte
		w.Rand.Read(short[:16])
		weight := group.ScalarFromDigest(short)
		sum.MulAdd(&weight, &s.keyShare, &sum)
		encoded = append(encoded, s.commitments...)
		for range s.commitments {
			scalars = append(scalars, weight)
			weight.Mul(&weight, &x)
		}
	}
	points, ok := make([]group.Point, len(encoded)), make([]bool, len(encoded))
	group.DecodeEach(encoded, points, ok)
	right := group.MultiMul(scalars, points)
	return !slices.Contains(ok, false) && new(group.Point).BaseMul(&sum).Equal(&right)
}

// BenchmarkShareCheck sets our check beside Feldman's, on the same group code.
// Only "batched and unsealed" includes unsealing, which Feldman would need too,
// and "unsealing alone" is what to subtract from it.
func BenchmarkShareCheck(b *testing.B) {
	const count, seat = 256, 40
	w := newWorld(b, 64)
	drafts, trades := w.trades(count, 2048)
	textbook, rs := make([]feldman, count), make([]group.Point, count)
	for i, d := range drafts {
		dealing := w.Splitter.Deal(d)
		textbook[i].keyShare = dealing.KeyShares[seat]
		for k := range dealing.F {
			textbook[i].commitments = append(textbook[i].commitments, new(group.Point).BaseMul(&dealing.F[k]).Encode())
		}
		rs[i].BaseMul(&d.Secret)
	}
	if w.checkFeldman(textbook, seat+1) {
		b.Fatal("Feldman's check passes at the wrong seat")
	}
	one, delivery := w.Splitter.Shares(drafts[0])[seat], w.delivery(w.build(trades), seat)
	y, shared := &w.DeliverySecrets[seat], make([]group.Encoded, count)

	run := func(name string, count int, check func() bool) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if !check() {
					b.Fatal("a good share failed")
				}
			}
			perTrade(b, count)
		})
	}
	run("feldman/alone", 1, func() bool { return w.checkFeldman(textbook[:1], seat) })
	run("feldman/batched", count, func() bool { return w.checkFeldman(textbook, seat) })
	run("ours/alone", 1, func() bool { return one.Check() == nil })
	run("ours/batched and unsealed", count, func() bool {
		_, refused, err := delivery.Open(w.Scope, seat, y)
		return err == nil && refused == nil
	})
	run("ours/unsealing alone", count, func() bool { group.MulEach(y, rs, shared); return true })
}

// BenchmarkRebuild is a grant holder's decoding of whole columns, none of them data.
func BenchmarkRebuild(b *testing.B) {
	w := newWorld(b, 64)
	_, trades := w.trades(256, 2048)
	built := w.build(trades)
	cols := columns(built, quorum.Size(22).All()<<42)
	for b.Loop() {
		for i := range cols {
			if err := built.Manifest.CheckColumn(w.Scope.Ledger, &cols[i]); err != nil {
				b.Fatal(err)
			}
		}
		if _, err := batch.Ciphertexts(built.Manifest, cols); err != nil {
			b.Fatal(err)
		}
	}
	perTrade(b, len(trades))
}

// BenchmarkStored is a gateway's check of a first trip's 64 signatures.
func BenchmarkStored(b *testing.B) {
	w := newWorld(b, 64)
	_, trades := w.trades(1, 2048)
	built := w.build(trades)
	signed := w.signed(built, w.Scope.Size.All())
	for _, together := range []int{1, 43} {
		b.Run(fmt.Sprint("together=", together), func(b *testing.B) {
			for b.Loop() {
				for some := range slices.Chunk(signed, together) {
					batch.ForgedStored(w.Scope, built.ID, some, w.Signing)
				}
			}
		})
	}
}
