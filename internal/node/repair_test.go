package node

import (
	"testing"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/ledger/ledgertest"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/store"
)

// The decree that replaces a node may come while that node has gaps in hand.
func TestANodeThatLosesItsPoolGivesUpItsGaps(t *testing.T) {
	l := ledgertest.New(t, 4)
	history, err := store.Open(disk.OS, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer history.Close()
	n := bare(l, sign.PublicKey{1})
	n.ctx, n.store, n.repairing = t.Context(), history, make(chan struct{}, 1)

	offer := l.Offer(nil, l.Draft())
	if err := history.PutManifest(offer.Certificate.Batch, offer.Manifest); err != nil {
		t.Fatal(err)
	}
	if err := n.fill(store.Gap{Batch: offer.Certificate.Batch}); code.Of(err) != code.Unavailable {
		t.Errorf("through its pool: %v", err)
	}
	if err := n.repair(offer.Certificate.Batch, offer.Manifest); code.Of(err) != code.Unavailable {
		t.Errorf("by itself, as in a hurry: %v", err)
	}
}
