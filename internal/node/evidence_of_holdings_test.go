package node

import (
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func TestAKeptBlockFarBeyondTheLedgerAsksForNoBlocks(t *testing.T) {
	l := ledgertest.New(t, 4)
	history, b := withoutColumns(t, l), wire.Clone(l.Blocks[0])
	l.Add(ledger.Proposal{}) // at which the dealer may have voted, by its history
	for ahead, asks := range map[uint64]bool{0: true, 1: true, 2: false, 400: false} {
		n := bare(l, l.State.Committee.Seats[0].Key)
		n.store, b.Header.Height = history, l.State.Tip.Height+ahead
		if err := n.keepTip(n.now(), b); err != nil {
			t.Fatal(err)
		}
		if err := n.backfill.noteDebt(); err != nil {
			t.Fatal(err)
		}
		if got := n.backfill.awaitsOldVote(n.now()); got != asks {
			t.Errorf("with a kept block %d beyond the tip, it asks for a block: %v", ahead, got)
		}
	}
}

func TestADealerThatAnswersASampleFromItsSparesCounts(t *testing.T) {
	l := ledgertest.New(t, 4)
	offer := l.Offer(nil, l.Draft())
	l.Add(ledger.Proposal{Offers: []ledger.Offer{offer}})
	seats, id := l.State.Committee.Seats, offer.Certificate.Batch
	n := bare(l, seats[0].Key)
	n.ctx = t.Context()
	n.caughtUp.Store(true)
	// The second gives the asker's column, and the fourth has only the third's.
	n.Network = &remnant{ledger: l, columns: map[string]int{seats[0].Address: 0, seats[1].Address: 0, seats[2].Address: 2, seats[3].Address: 2}}
	if got, _ := (archiveHost{backfill: n.backfill}).CountHolders(t.Context(), id, l.Manifests[id]); got != 3 {
		t.Errorf("it counts %d seats, want 3", got)
	}
}
