package ledger_test

import (
	"slices"
	"testing"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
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

func TestABlockDoesNotRepeatAnEntry(t *testing.T) {
	l := ledgertest.New(t, 4)
	whole := l.Offer(nil, l.Draft(), l.Draft())
	refusing := *whole.Certificate
	refusing.Acks = slices.Clone(refusing.Acks)
	refusing.Acks[0].Refused = batch.Bitmap{0b10}
	part := ledger.Offer{Certificate: &refusing, Manifest: whole.Manifest}

	b := l.Add(offers(part, part, whole, whole, part))
	if got, want := counted(b), [][]int{{0}, {1}}; !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("the entries count %v, want %v", got, want)
	}
	// A later block may list the batch again, since that tells its gateway that the trades were saved.
	if b := l.Add(offers(whole)); len(b.Body.Entries) != 1 || b.Header.Trades != 0 {
		t.Errorf("a later block has %d entries and %d trades", len(b.Body.Entries), b.Header.Trades)
	}
}
