package node

import (
	"errors"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// A countingIndex counts the trades that are looked up.
type countingIndex struct {
	ledger.Index
	lookUps int
}

func (x *countingIndex) Saved(ids []share.ID, saved []bool) error {
	x.lookUps += len(ids)
	return x.Index.Saved(ids, saved)
}

// A lying proposer lists certificates that are ordered already. A voter must not look their
// trades up again, and must compose the same block as a voter that does.
func TestReplayedCertificatesCostNoLookUps(t *testing.T) {
	l := ledgertest.New(t, 4)
	a, b, c, d := l.Draft(), l.Draft(), l.Draft(), l.Draft()
	replayed, refused := l.Offer(nil, a, b), l.Offer(batch.Bitmap{0b01}, c, d)
	l.Add(ledger.Proposal{Offers: []ledger.Offer{replayed, refused}})
	voter := bareDealer(t, l).node
	err := errors.Join(voter.store.PutManifest(replayed.Certificate.Batch, replayed.Manifest), voter.store.PutManifest(refused.Certificate.Batch, refused.Manifest))
	for _, b := range l.Blocks {
		err = errors.Join(err, voter.store.Append(b))
	}
	if err != nil {
		t.Fatal(err)
	}
	// A second certificate of one batch accepts the trade that its first did not.
	second := *refused.Certificate
	second.Acks = slices.Clone(second.Acks)
	second.Acks[len(second.Acks)-1].Refused = nil
	p := ledger.Proposal{Offers: []ledger.Offer{replayed, {Certificate: &second, Manifest: refused.Manifest}}}

	want, _, err := l.State.Compose(p, voter.store)
	if err != nil || len(want.Body.Entries) != 2 || want.Header.Trades != 1 {
		t.Fatalf("with every look-up: %+v, %v", want, err)
	}
	index := &countingIndex{Index: voter.store}
	got, _, err := l.State.Compose(voter.dealer.withCounted(p, want.Header.Height), index)
	if err != nil || got.Header != want.Header {
		t.Fatalf("the voter composed another block: %+v, %v", got, err)
	}
	if index.lookUps != 1 {
		t.Errorf("%d trades were looked up, of which one is new", index.lookUps)
	}
	// The index may be ahead of the state, as after damage, and must then spare nothing.
	for _, o := range voter.dealer.withCounted(p, want.Header.Height-1).Offers {
		if o.Counted.Len() > 0 {
			t.Error("a block was taken for one that precedes itself")
		}
	}
}
