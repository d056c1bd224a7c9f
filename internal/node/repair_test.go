package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/ledger/ledgertest"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/store"
	"tidewater.example/sealed/internal/wire"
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

// A tardy network takes its time over every call, and then has no column.
type tardy struct {
	peer.Network
	delay   time.Duration
	givenUp atomic.Int32
}

func (n *tardy) Call(ctx context.Context, _ peer.Addr, _ peer.Method, _ []byte) ([]byte, error) {
	if !follow.Sleep(ctx, n.delay) {
		n.givenUp.Add(1)
		return nil, ctx.Err()
	}
	return wire.Marshal(new(remote.ColumnList)), nil
}

// A copy that is given up still crosses the link, and f+1 columns follow it.
func TestACopyIsWaitedForAsLongAsDealersTake(t *testing.T) {
	l, history := ledgertest.New(t, 4), emptyHistory(t)
	offer := l.Offer(nil, l.Draft())
	synctest.Test(t, func(t *testing.T) {
		n, network := bare(l, l.State.Committee.Seats[0].Key), &tardy{delay: 700 * time.Millisecond}
		n.ctx, n.store, n.Network = t.Context(), history, network
		for _, first := range []bool{true, false} {
			n.repair(offer.Certificate.Batch, offer.Manifest)
			time.Sleep(10 * time.Second) // grudges end
			if givenUp := network.givenUp.Swap(0); givenUp > 0 != first {
				t.Errorf("%d copies were given up; the first repair: %v", givenUp, first)
			}
		}
	})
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

func TestAHurryEndsTheLongWaitsOfASlowLink(t *testing.T) {
	l, history, offer := lackingAtAHandover(t)
	synctest.Test(t, func(t *testing.T) {
		n := bare(l, l.State.Committee.Seats[0].Key)
		n.ctx, n.store, n.Network = t.Context(), history, &tardy{delay: time.Hour}
		for _, dealer := range l.State.Committee.Seats {
			n.served(dealer.Key, time.Second)
		}
		seated := n.now()
		n.view.Store(&view{seated.State, nil, &directory{seat: 0}})
		time.AfterFunc(time.Second, func() { n.view.Store(seated); n.changed.raise() })
		began := time.Now()
		if n.repair(offer.Certificate.Batch, offer.Manifest); time.Since(began) != time.Second {
			t.Errorf("the hurry began after 1s, and the repair went on for %v", time.Since(began))
		}
	})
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
		pools := n.now().Registry.Pools
		for seat := range pools {
			for i := range 150 {
				pools[seat] = append(pools[seat], committee.Node{Key: sign.PublicKey{byte(seat), byte(i)}})
			}
		}
		began := time.Now()
		n.repair(offer.Certificate.Batch, offer.Manifest)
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
