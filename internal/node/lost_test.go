package node

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/ledger/ledgertest"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/store"
	"tidewater.example/sealed/internal/wire"
)

// withoutColumns returns a store with a ledger's blocks and manifests.
func withoutColumns(t *testing.T, l *ledgertest.Ledger) *store.Store {
	history := emptyHistory(t)
	var err error
	for id, m := range l.Manifests {
		err = errors.Join(err, history.PutManifest(id, m))
	}
	for _, b := range l.Blocks {
		err = errors.Join(err, history.Append(b))
	}
	if err != nil {
		t.Fatal(err)
	}
	return history
}

func TestADealerWaitsOnlyForTheColumnsThatItsVoteVouchesFor(t *testing.T) {
	l := ledgertest.New(t, 4)
	order := func() { l.Add(ledger.Proposal{Offers: []ledger.Offer{l.Offer(nil, l.Draft())}}) }
	expect := func(when string, refresh, want bool) {
		t.Helper()
		state := *l.State
		if refresh {
			state.Committee = new(*state.Committee)
			state.Committee.Round--
		}
		n := bare(l, state.Committee.Seats[0].Key)
		n.store = withoutColumns(t, l)
		if got := n.awaitsColumns(n.newView(&state, nil, nil)); got != want {
			t.Errorf("%s, it waits: %v", when, got)
		}
	}
	order()
	l.Handover()
	expect("after a draw", false, true)
	expect("after a refresh, for a batch of the last epoch", true, true)
	l.Add(ledger.Proposal{})
	expect("once its committee has signed", false, false)
	l.Handover()
	expect("after another draw", false, true)
	expect("after a refresh, for an older batch", true, false)
}

// An empty network has no column, and reports each batch that it is asked for.
type empty struct {
	peer.Network
	asked chan batch.ID
}

func (n empty) Call(ctx context.Context, _ peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	var id batch.ID
	if m == remote.Columns && wire.Unmarshal(request, &id) == nil {
		select {
		case n.asked <- id:
		case <-ctx.Done():
		}
	}
	return nil, code.Unavailable
}

func TestAPageOfLostBatchesDoesNotHideTheNextGap(t *testing.T) {
	l := ledgertest.New(t, 4)
	var last ledger.Offer
	for range fillPage + 1 {
		last = l.Offer(nil, l.Draft())
		l.Add(ledger.Proposal{Offers: []ledger.Offer{last}})
	}
	history := withoutColumns(t, l)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		n, network := bare(l, l.State.Committee.Seats[0].Key), empty{asked: make(chan batch.ID)}
		n.ctx, n.store, n.Network, n.Log = ctx, history, network, slog.New(slog.DiscardHandler)
		n.metrics = newMetrics(n)
		n.running.Go(n.fillColumns)
		defer n.fetcher.Close()
		defer n.running.Close()
		defer cancel()
		for {
			select {
			case id := <-network.asked:
				if id == last.Certificate.Batch {
					return
				}
			case <-ctx.Done():
				t.Fatal("the gap after the lost ones was never tried")
			}
		}
	})
}
