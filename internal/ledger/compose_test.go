package ledger_test

import (
	"slices"
	"testing"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/ledger/ledgertest"
	"tidewater.example/sealed/internal/share"
)

// fullOffers returns offers of full batches. Compose takes offers as checked, so they can
// be copies of one that differ only in the batch's ID.
func fullOffers(l *ledgertest.Ledger, count int) (full []ledger.Offer) {
	o := l.Offer(nil, slices.Repeat([]*share.Draft{l.Draft()}, batch.MaxTrades)...)
	for i := range count {
		c := *o.Certificate
		c.Batch[0] += byte(i)
		full = append(full, ledger.Offer{Certificate: &c, Manifest: o.Manifest})
	}
	return full
}

func TestABlockListsBoundedCommitments(t *testing.T) {
	l := ledgertest.New(t, 4)
	b, _ := l.Compose(offers(fullOffers(l, 173)...), l.Signers())
	if listed := len(b.Body.Entries) * batch.MaxTrades; listed != 65536 {
		t.Errorf("the block lists %d commitments", listed)
	}
}
