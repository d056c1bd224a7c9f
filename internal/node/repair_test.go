package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/group"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/ledger/ledgertest"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/store"
)

func emptyHistory(t *testing.T) *store.Store {
	history, err := store.Open(disk.OS, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { history.Close() })
	return history
}

// The decree that replaces a node may come while that node has gaps in hand.
func TestANodeThatLosesItsPoolGivesUpItsGaps(t *testing.T) {
	l, history := ledgertest.New(t, 4), emptyHistory(t)
	n := bare(l, sign.PublicKey{1})
	n.ctx, n.store = t.Context(), history

	offer := l.Offer(nil, l.Draft())
	if err := history.PutManifest(offer.Certificate.Batch, offer.Manifest); err != nil {
		t.Fatal(err)
	}
	if err := n.fill(store.Gap{Batch: offer.Certificate.Batch}); code.Of(err) != code.Unavailable {
		t.Errorf("through its pool: %v", err)
	}
}

// lackingAtAHandover returns a ledger whose new committee has yet to sign, and a history that lacks one column.
func lackingAtAHandover(t *testing.T) (*ledgertest.Ledger, *store.Store, ledger.Offer) {
	l, history := ledgertest.New(t, 4), emptyHistory(t)
	offer := l.Offer(nil, l.Draft())
	l.Add(ledger.Proposal{Offers: []ledger.Offer{offer}})
	l.Handover()
	err := history.PutManifest(offer.Certificate.Batch, offer.Manifest)
	for _, b := range l.Blocks {
		err = errors.Join(err, history.Append(b))
	}
	if err != nil {
		t.Fatal(err)
	}
	return l, history, offer
}

// A pool mate that is silent may be waited for, but not once the node's vote needs the column.
func TestADrawEndsTheWaitForAPoolMate(t *testing.T) {
	l, history, offer := lackingAtAHandover(t)
	synctest.Test(t, func(t *testing.T) {
		n := bare(l, l.State.Committee.Seats[0].Key)
		n.ctx, n.store, n.Network = t.Context(), history, new(silent)
		seated := n.now()
		n.view.Store(&view{seated.State, nil, &directory{seat: 0}})
		time.AfterFunc(time.Second, func() { n.view.Store(seated); n.changed.raise() })
		began := time.Now()
		n.awaitRepairer(offer.Certificate.Batch)
		if time.Since(began) != time.Second {
			t.Errorf("the column was needed after 1s, and the wait went on for %v", time.Since(began))
		}
	})
}

// Such a dealer votes, but asks for its keys only once it has its columns.
func TestAKeylessDealerWaitsForNoPoolMate(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.Add(ledger.Proposal{Offers: []ledger.Offer{l.Offer(nil, l.Draft())}})
	for range readyLag {
		l.Add(ledger.Proposal{})
	}
	history := withoutColumns(t, l)
	for _, keyless := range []bool{false, true} {
		state := *l.State
		state.Committee = new(*state.Committee)
		state.Committee.Seats = slices.Clone(state.Committee.Seats)
		if keyless {
			state.Committee.Seats[0].Delivery = group.Encoded{}
		}
		n := bare(l, state.Committee.Seats[0].Key)
		n.store = history
		if needed := n.columnsNeeded(n.newView(&state, nil, nil)); needed != keyless {
			t.Errorf("keyless: %v, and yet it hurries: %v", keyless, needed)
		}
	}
}

// A silent network answers no call, and notes who was called.
type silent struct {
	peer.Network
	called sync.Map
}

func (n *silent) Call(ctx context.Context, to peer.Addr, _ peer.Method, _ []byte) ([]byte, error) {
	n.called.Store(to.Key, true)
	<-ctx.Done()
	return nil, ctx.Err()
}

// Any number of standbys may lie, and the last honest holder may come after them all.
// A search that gave up and began again would never reach it.
func TestARepairForWhichAVoteWaitsAsksEveryNode(t *testing.T) {
	l, history, offer := lackingAtAHandover(t)
	synctest.Test(t, func(t *testing.T) {
		n, network := bare(l, l.State.Committee.Seats[0].Key), new(silent)
		n.ctx, n.store, n.Network = t.Context(), history, network
		defer n.fetcher.Close()
		pools := n.now().Registry.Pools
		for seat := range pools {
			for i := range 150 {
				pools[seat] = append(pools[seat], committee.Node{Key: sign.PublicKey{byte(seat), byte(i)}})
			}
		}
		n.now().nodes = slices.Concat(pools...)
		began := time.Now()
		n.fill(store.Gap{Batch: offer.Certificate.Batch})
		missed := 0
		for _, other := range slices.Concat(pools...) {
			if _, called := network.called.Load(other.Key); !called && other.Key != n.self {
				missed++
			}
		}
		if took := time.Since(began); missed > 0 || took > 30*time.Second {
			t.Errorf("the search ended after %v, with %d nodes not asked", took, missed)
		}
	})
}
