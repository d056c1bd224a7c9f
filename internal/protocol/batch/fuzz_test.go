package batch_test

import (
	"testing"

	"tidewater.example/sealed/internal/base/wire/wiretest"
	"tidewater.example/sealed/internal/protocol/batch"
)

func smallBatch(f *testing.F) (world, *batch.Batch) {
	w := newWorld(f, 4)
	_, trades := w.trades(2, 10, 300)
	return w, w.build(trades)
}

func FuzzDelivery(f *testing.F) {
	w, b := smallBatch(f)
	wiretest.Fuzz(f, func(t *testing.T, d *batch.Delivery) {
		keyShares, refused, err := d.Open(w.Scope, 1, &w.DeliverySecrets[1])
		if err == nil && (len(keyShares) != d.Manifest.Count || !refused.Fits(len(keyShares))) {
			t.Error("the result does not fit the batch")
		}
	}, w.delivery(b, 1))
}

func FuzzManifest(f *testing.F) {
	w, b := smallBatch(f)
	wiretest.Fuzz(f, func(_ *testing.T, m *batch.Manifest) {
		m.Check(w.Scope)
		m.Path(w.Scope, m.Len()-1)
		m.CheckColumn(w.Scope.Ledger, &b.Columns[0])
		batch.Ciphertexts(m, b.Columns)
		batch.Repair(w.Scope.Ledger, m, 3, b.Columns[:2])
	}, b.Manifest)
}

func FuzzColumn(f *testing.F) {
	w, b := smallBatch(f)
	wiretest.Fuzz(f, func(t *testing.T, col *batch.Column) {
		if b.Manifest.CheckColumn(w.Scope.Ledger, col) == nil && string(col.Pieces) != string(b.Columns[col.Seat].Pieces) {
			t.Error("a wrong column passed")
		}
	}, &b.Columns[2])
}

func FuzzRun(f *testing.F) {
	_, b := smallBatch(f)
	m, col := b.Manifest, &b.Columns[2]
	run := m.Run(col, m.ColumnTree(col), 1)
	wiretest.Fuzz(f, func(t *testing.T, r *batch.Run) {
		if piece, err := m.CheckRun(2, 1, r); err == nil && string(piece) != string(m.Piece(col, 1)) {
			t.Error("a wrong piece passed")
		}
	}, &run)
}

func FuzzAck(f *testing.F) {
	w := newWorld(f, 4)
	a := w.ack(2, bitmap(1, 9))
	wiretest.Fuzz(f, func(_ *testing.T, a *batch.Ack) {
		a.Verify(w.Scope, someBatch, w.Signing[2])
		batch.NewTally(w.Scope, someBatch, 10, w.Signing).Add(a.Seat, *a)
	}, &a)
}

func FuzzCertificate(f *testing.F) {
	w := newWorld(f, 4)
	wiretest.Fuzz(f, func(t *testing.T, c *batch.Certificate) {
		if accepted := c.Accepted(4); c.Verify(w.Scope, w.Signing) == nil && !accepted.Fits(c.Count) {
			t.Error("a trade outside the batch is accepted")
		}
	}, w.certificate(10, 0b1101))
}

func FuzzOffer(f *testing.F) {
	wiretest.Fuzz(f, nil, &batch.Offer{Beat: batch.LongestBeat, Certificate: *newWorld(f, 4).certificate(10, 0b1101)})
}

func FuzzPublicPart(f *testing.F) {
	w, b := smallBatch(f)
	wiretest.Fuzz(f, func(_ *testing.T, p *batch.PublicPart) {
		if p.Manifest.Check(w.Scope) == nil {
			p.Manifest.CheckColumn(w.Scope.Ledger, &p.Column)
		}
	}, &batch.PublicPart{Manifest: *b.Manifest, Column: b.Columns[1]})
}
