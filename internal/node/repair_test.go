package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/fetch"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/watermark"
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
	bf, gap := n.backfill, store.Gap{Batch: offer.Certificate.Batch}
	if err := bf.fill(gap); err != nil {
		t.Errorf("it still wants a column: %v", err)
	}
	// The decree may also come just after it has looked at its seat.
	if err := bf.fetchColumn(gap, offer.Manifest, bf.awaitRepairer(gap.Batch, bf.now().repairers(gap.Batch))); code.Of(err) != code.Unavailable {
		t.Errorf("through its pool: %v", err)
	}
	if _, held := history.Has(gap.Batch); held {
		t.Error("it counts the column as held")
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
	bubble.Test(t, func(t *testing.T) {
		n := bare(l, l.State.Committee.Seats[0].Key)
		n.ctx, n.store, n.Network = t.Context(), history, new(silent)
		seated := n.now()
		n.view.Store(&view{seated.State, nil, &directory{seat: 0}})
		time.AfterFunc(time.Second, func() { n.view.Store(seated); n.changed.Raise() })
		began := time.Now()
		n.backfill.awaitRepairer(offer.Certificate.Batch, n.now().repairers(offer.Certificate.Batch))
		if time.Since(began) != time.Second {
			t.Errorf("the column was needed after 1s, and the wait went on for %v", time.Since(began))
		}
	})
}

// Such a dealer votes only once it has its columns.
func TestADealerThatLostItsHistoryWaitsForNoPoolMate(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.Add(ledger.Proposal{Offers: []ledger.Offer{l.Offer(nil, l.Draft())}})
	history := withoutColumns(t, l)
	for _, lost := range []bool{false, true} {
		n := bare(l, l.State.Committee.Seats[0].Key)
		mark, err := watermark.Open(disktest.NewMem(), "/key", l.State.Ledger, n.self, watermark.Mark{})
		if err != nil {
			t.Fatal(err)
		}
		n.store, n.mark = history, mark
		if lost {
			n.before.Height = l.State.Tip.Height + 2
		}
		n.view.Store(n.newView(l.State, nil, nil))
		n.caughtUp.Store(true)
		err = errors.Join(n.backfill.noteDebt(), n.backfill.prove())
		if hurries, waits := n.backfill.columnsNeeded(n.now()), n.backfill.awaitsColumns(n.now()); err != nil || hurries != lost || waits != lost {
			t.Errorf("lost history: %v, hurries: %v, waits: %v, error: %v", lost, hurries, waits, err)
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
	bubble.Test(t, func(t *testing.T) {
		n, network := bare(l, l.State.Committee.Seats[0].Key), new(silent)
		n.ctx, n.store, n.Network = t.Context(), history, network
		defer n.sources.fetcher.Close()
		pools := n.now().Registry.Pools
		for seat := range pools {
			for i := range 150 {
				pools[seat] = append(pools[seat], committee.Node{Key: sign.PublicKey{byte(seat), byte(i)}})
			}
		}
		n.now().nodes = slices.Concat(pools...)
		began := time.Now()
		n.backfill.fill(store.Gap{Batch: offer.Certificate.Batch})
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

// A remnant is a network in which only some addresses hold a ledger's history. It notes who was called.
type remnant struct {
	peer.Network
	ledger  *ledgertest.Ledger
	columns map[string]int // by address, the seat whose columns are there
	thief   string         // the address at which every answer is false
	cutOff  bool           // the other addresses cannot be reached, where they would say that they hold nothing

	mu     sync.Mutex
	called []string
}

func (n *remnant) Call(_ context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.called = append(n.called, to.Address)
	seat, holds := n.columns[to.Address]
	var height remote.Height
	var id batch.ID
	var reply []byte
	switch {
	case !holds && n.cutOff:
		return nil, code.Unavailable
	case !holds:
		return nil, errNotHeld
	case m == remote.Block && wire.Unmarshal(request, &height) == nil:
		reply = wire.Marshal(n.ledger.Blocks[height-1])
	case m == remote.Manifest && wire.Unmarshal(request, &id) == nil:
		reply = wire.Marshal(n.ledger.Manifests[id])
	case m == remote.Columns && wire.Unmarshal(request, &id) == nil:
		reply = wire.Marshal(&remote.ColumnList{n.ledger.Column(id, seat)})
	default:
		return nil, code.Unavailable
	}
	if to.Address == n.thief {
		reply[len(reply)-1] ^= 1
	}
	return reply, nil
}

// eitherWay runs a test beside peers that answer, and beside peers that are cut off.
func eitherWay(t *testing.T, test func(t *testing.T, cutOff bool)) {
	t.Run("peers answer", func(t *testing.T) { test(t, false) })
	t.Run("peers are cut off", func(t *testing.T) { test(t, true) })
}

// The last copies of a batch may be on nodes that were replaced, of which one may be a thief's.
func TestHistoryIsFetchedFromReplacedNodesAsALastResort(t *testing.T) {
	eitherWay(t, historyIsFetchedFromReplacedNodesAsALastResort)
}

func historyIsFetchedFromReplacedNodesAsALastResort(t *testing.T, cutOff bool) {
	l := ledgertest.New(t, 4)
	offer := l.Offer(nil, l.Draft())
	before := l.State
	ordering := l.Add(ledger.Proposal{Offers: []ledger.Offer{offer}})
	gap := store.Gap{Height: ordering.Header.Height, Batch: offer.Certificate.Batch}
	var gone []committee.Node
	for seat := 1; seat < 4; seat++ {
		old := l.State.Registry.Pools[seat][0]
		heir := old
		heir.Key, heir.Address = sign.NewKey().Public(), fmt.Sprint("heir:", seat)
		l.Add(ledger.Proposal{Notes: []ledger.Note{l.Decree(ledger.Decree{Act: ledger.ReplaceNode, Old: old.Key, Node: heir})}})
		gone = append(gone, old)
	}
	restarted := new(ledger.State) // the addresses must outlast a snapshot
	if err := wire.Unmarshal(wire.Marshal(l.State), restarted); err != nil {
		t.Fatal(err)
	}
	restarted.Committee = new(*restarted.Committee)
	restarted.Committee.Seats = slices.Clone(restarted.Committee.Seats)
	for seat, pool := range restarted.Registry.Pools { // as a draw would
		restarted.Committee.Seats[seat].Node = pool[0]
	}

	const moved = "moved:1"
	thief := gone[0].Address
	for name, c := range map[string]struct {
		columns map[string]int
		whole   bool
	}{
		"at their addresses":     {map[string]int{thief: 1, gone[1].Address: 2, gone[2].Address: 3}, true},
		"one named as a seed":    {map[string]int{thief: 1, gone[1].Address: 2, moved: 3}, true},
		"one of two is a forger": {map[string]int{thief: 1, gone[1].Address: 2}, false},
	} {
		history := emptyHistory(t)
		for _, b := range l.Blocks[:gap.Height-1] {
			if err := history.Append(b); err != nil {
				t.Fatal(err)
			}
		}
		bubble.Test(t, func(t *testing.T) {
			n, network := bare(l, l.State.Registry.Pools[0][0].Key), &remnant{ledger: l, columns: c.columns, thief: thief, cutOff: cutOff}
			n.ctx, n.store, n.Network, n.Log, n.Seeds = t.Context(), history, network, slog.New(slog.DiscardHandler), []string{moved}
			n.view.Store(n.newView(restarted, nil, nil))
			n.metrics = newMetrics(n)
			defer n.sources.fetcher.Close()
			b, _, err := n.sources.fetchBlock(gap.Height, before.Check)
			if err != nil || before.Check(b) != nil {
				t.Fatalf("%s: the block: %v", name, err)
			}
			for _, listed := range n.now().nodes[1:] {
				if at := slices.Index(network.called, listed.Address); at < 0 || at >= len(n.now().nodes)-1 {
					t.Errorf("%s: a listed node was not asked first: %v", name, network.called)
				}
			}
			m, err := n.follower.manifest(n.ctx, fetch.Want{Priority: fetch.Manifests, Height: gap.Height}, b.Header.Epoch, offer.Certificate, 0)
			if err != nil {
				t.Fatalf("%s: the manifest: %v", name, err)
			}
			if err := history.Append(b); err != nil {
				t.Fatal(err)
			}
			err = n.backfill.fetchColumn(gap, m, nil)
			columns, _ := history.Columns(gap.Batch)
			if got := len(columns) == 1 && m.CheckColumn(l.State.Ledger, &columns[0]) == nil; got != c.whole || (err == nil) != c.whole {
				t.Errorf("%s: the node has %d columns: %v", name, len(columns), err)
			}
			for _, old := range gone {
				if n.caller(old.Key).Standing != peer.Stranger {
					t.Errorf("%s: a replaced node is no stranger", name)
				}
			}
		})
	}
}
