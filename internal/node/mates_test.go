package node

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/store"
)

func orderBatch(l *ledgertest.Ledger, trades int) (batch.ID, *batch.Manifest) {
	drafts := make([]*share.Draft, trades)
	for i := range drafts {
		drafts[i] = l.Draft()
	}
	offer := l.Offer(nil, drafts...)
	l.Add(ledger.Proposal{Offers: []ledger.Offer{offer}})
	return offer.Certificate.Batch, offer.Manifest
}

// fillBesideALateMate has a dealer close a gap while its pool mate takes 3 s to rebuild the column.
// It returns how long that took, and how many columns were asked of other seats.
func fillBesideALateMate(t *testing.T, l *ledgertest.Ledger, own int, id batch.ID) (took time.Duration, parts int32) {
	history := withoutColumns(t, l)
	bubble.Test(t, func(t *testing.T) {
		var asked atomic.Int32
		n, began := bare(l, l.State.Committee.Seats[own].Key), time.Now()
		rebuilt := began.Add(3 * time.Second)
		runBare(t, n, history, scripted{ledger: l, answer: func(_ context.Context, seat int, m peer.Method, _ []byte) (wire.Value, error) {
			switch {
			case seat != own:
				asked.Add(1)
			case m == remote.Repair:
				time.Sleep(time.Until(rebuilt))
			case time.Now().Before(rebuilt):
				return nil, code.Unavailable
			}
			return &remote.ColumnList{l.Column(id, seat)}, nil
		}})
		if err := n.backfill.fill(store.Gap{Batch: id}); err != nil {
			t.Fatal(err)
		}
		took, parts = time.Since(began), asked.Load()
	})
	return took, parts
}

func TestAColumnThatAPoolMateRebuildsIsCopiedFromIt(t *testing.T) {
	l := ledgertest.New(t, 4)
	id, _ := orderBatch(l, 1)
	if _, parts := fillBesideALateMate(t, l, 0, id); parts > 0 {
		t.Errorf("%d other seats were asked", parts)
	}
}

// A winner that lacks old columns offers no keys, so it must fetch them before the
// handover ends, even if it holds the seat already.
func TestADealerThatIsDrawnAgainHurriesForItsColumns(t *testing.T) {
	for {
		l := ledgertest.New(t, 4)
		id, _ := orderBatch(l, 1)
		for range readyLag {
			l.Add(ledger.Proposal{})
		}
		state := l.State
		l.Handover()
		for len(state.Handover.Incoming()) == 0 {
			next, err := state.Apply(l.Blocks[state.Tip.Height])
			if err != nil {
				t.Fatal(err)
			}
			state = next
		}
		l.State, l.Blocks = state, l.Blocks[:state.Tip.Height]
		for seat, winner := range state.Handover.Incoming() {
			if winner.Key != state.Committee.Seats[seat].Key {
				continue
			}
			if took, _ := fillBesideALateMate(t, l, seat, id); took > time.Second {
				t.Errorf("it waited %v for its pool mate", took)
			}
			return
		}
	}
}

// Every node that is asked sends a column, so asking more makes a slow link slower.
func TestARepairOverASlowLinkDoesNotAskEveryNode(t *testing.T) {
	l := ledgertest.New(t, 4)
	id, manifest := orderBatch(l, 128)
	history := withoutColumns(t, l)
	bubble.Test(t, func(t *testing.T) {
		n, network := bare(l, l.State.Committee.Seats[0].Key), new(silent)
		v := n.now()
		v.nodes = slices.Clip(v.nodes)
		for i := range 250 {
			v.nodes = append(v.nodes, committee.Node{Key: sign.PublicKey{1, byte(i)}})
		}
		runBare(t, n, history, network, func() { n.backfill.fetchColumn(store.Gap{Batch: id}, manifest, nil) })
		time.Sleep(15 * time.Second)
		asked := 0
		for range network.called.Range {
			asked++
		}
		// A request may start while the smallest window has any room.
		if bytes := asked * manifest.ColumnSize(); asked < 4 || bytes > 15*(64<<10+manifest.ColumnSize()) {
			t.Errorf("in 15 s one repair asked %d nodes for %d KB", asked, bytes>>10)
		}
	})
}
