package node

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/store"
)

// A scripted network has each seat answer by a function, after a round trip of 10 ms.
type scripted struct {
	peer.Network
	ledger *ledgertest.Ledger
	answer func(ctx context.Context, seat int, m peer.Method, request []byte) (wire.Value, error)
}

func (scripted) Expect(map[sign.PublicKey]string) {}

func (n scripted) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if !retry.Sleep(ctx, 10*time.Millisecond) {
		return nil, ctx.Err()
	}
	_, seat, _ := n.ledger.State.Registry.Node(to.Key)
	reply, err := n.answer(ctx, seat, m, request)
	if err != nil {
		return nil, err
	}
	return wire.Marshal(reply), nil
}

// runBare runs some of a bare node's loops until the test ends.
func runBare(t *testing.T, n *node, history *store.Store, network peer.Network, loops ...func()) {
	n.ctx, n.fail = context.WithCancelCause(context.Background())
	n.store, n.Network, n.Log, n.FS = history, network, slog.New(slog.DiscardHandler), disktest.NewMem()
	n.metrics = newMetrics(n)
	for _, loop := range loops {
		n.running.Go(loop)
	}
	t.Cleanup(func() {
		n.fail(nil)
		n.running.Close()
		n.sources.fetcher.Close()
	})
}

// A winner that lacks old columns offers no keys, and has 7 s. It must get many columns in that
// time although it must rebuild them, and although nobody answers for the oldest few.
func TestGapsThatNobodyAnswersForDoNotHoldUpTheOthers(t *testing.T) {
	const batches, unanswered = 68, 6
	l, ignored := ledgertest.New(t, 4), make(map[batch.ID]bool)
	for i := range batches {
		offer := l.Offer(nil, l.Draft())
		l.Add(ledger.Proposal{Offers: []ledger.Offer{offer}})
		ignored[offer.Certificate.Batch] = i < unanswered
	}
	history := withoutColumns(t, l)
	bubble.Test(t, func(t *testing.T) {
		n := bare(l, l.State.Committee.Seats[0].Key)
		runBare(t, n, history, scripted{ledger: l, answer: func(ctx context.Context, seat int, m peer.Method, request []byte) (wire.Value, error) {
			id := batch.ID(request)
			switch {
			case seat == 0:
				return nil, code.Unavailable
			case ignored[id]:
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return &remote.ColumnList{l.Column(id, seat)}, nil
		}}, n.backfill.fillColumns, n.backfill.syncColumns)
		time.Sleep(6 * time.Second)
		if left := len(history.Missing(batches)); left != unanswered {
			t.Errorf("%d gaps are left, of which %d cannot be closed", left, unanswered)
		}
	})
}

// Ranges of blocks come from different dealers, and those that come early cannot be checked yet.
// The liars spoil the seal of one block in each, which the hashes of the chain would not show.
func TestForgedSealsInRangesOfBlocksAreNeverStored(t *testing.T) {
	l := ledgertest.New(t, 7)
	for i := range 200 {
		l.Add(ledger.Proposal{})
		if i == 100 {
			l.Handover()
		}
	}
	history, tip := emptyHistory(t), l.State.Tip.Height
	bubble.Test(t, func(t *testing.T) {
		n := bare(l, l.State.Committee.Seats[0].Key)
		n.view.Store(n.newView(ledger.NewState(l.Genesis), nil, nil))
		runBare(t, n, history, scripted{ledger: l, answer: func(ctx context.Context, seat int, m peer.Method, request []byte) (wire.Value, error) {
			var r remote.BlocksRequest
			if m != remote.Blocks || wire.Unmarshal(request, &r) != nil {
				return &remote.StatusReply{Ledger: l.State.Ledger, Height: tip}, nil
			}
			reply, bytes := &remote.BlocksReply{Tip: tip}, 0
			for h := r.Height; h <= tip && bytes < int(r.Budget) && (r.Limit == 0 || len(reply.Blocks) < r.Limit); h++ {
				reply.Blocks, bytes = append(reply.Blocks, *wire.Clone(l.Blocks[h-1])), bytes+weight(l.Blocks[h-1])
			}
			if liar := seat >= 5; !liar {
				retry.Sleep(ctx, 50*time.Millisecond)
			} else if len(reply.Blocks) > 0 {
				reply.Blocks[len(reply.Blocks)/2].Seal.Signatures[0][0]++
			}
			return reply, nil
		}}, n.follower.catchUp, n.follower.addFetched)
		if !await(n.ctx, &n.changed, 10*time.Second, func() bool { return n.now().Tip.Height == tip }) {
			t.Fatalf("the node has %d of %d blocks: %v", n.now().Tip.Height, tip, context.Cause(n.ctx))
		}
	})
	chain := ledger.NewChain(l.Genesis)
	for chain.Tip.Height < tip {
		b, err := history.Block(chain.Tip.Height + 1)
		if err == nil {
			err = chain.Check(b)
		}
		if err != nil {
			t.Fatal(err)
		}
		chain = chain.After(b)
	}
}

// Attachments could otherwise make a reply with no block pass for a full one.
func TestAPaddedReplyIsNotFull(t *testing.T) {
	padding := []remote.Attachment{{Columns: remote.ColumnList{{Pieces: make([]byte, 1<<20)}}}}
	for blocks, attached := range []bool{true, false} {
		reply := &remote.BlocksReply{Tip: 100, Blocks: make([]ledger.Block, blocks), Batches: padding}
		if summarize(remote.BlocksRequest{Height: 1, Budget: 32 << 10, Manifests: attached}, reply, 0).Full {
			t.Errorf("a padded reply of %d blocks is full", blocks)
		}
	}
}

// A long link keeps many small ranges under way. Liars must not turn that into as many large ones in memory.
func TestEarlyRepliesAreBoundedInNumberAndInBytes(t *testing.T) {
	for padding, want := range map[int]int{0: 32, 1 << 20: 7, 4 << 20: 4} {
		block := ledgertest.New(t, 4).Add(ledger.Proposal{})
		junk := remote.Attachment{Columns: remote.ColumnList{{Pieces: make([]byte, padding)}}}
		var q blockQueue
		for first := uint64(50); first > 10; first-- {
			q.hold(pulled{BlocksReply: &remote.BlocksReply{Blocks: []ledger.Block{*block}, Batches: []remote.Attachment{junk}}, first: first})
		}
		if len(q.early) != want || q.early[0].first != 11 {
			t.Errorf("with %d bytes of padding, %d replies are held, from block %d on", padding, len(q.early), q.early[0].first)
		}
	}
}

// Every dealer says that it is ahead, and none sends a block.
func TestOnlyAFarNodeConnectsToItsSourcesAheadOfNeed(t *testing.T) {
	l := ledgertest.New(t, 4)
	for roundTrip, wanted := range map[time.Duration]int32{0: 0, 600 * time.Millisecond: 3} {
		history := emptyHistory(t)
		bubble.Test(t, func(t *testing.T) {
			n := bare(l, l.State.Committee.Seats[0].Key)
			var dialled atomic.Int32
			runBare(t, n, history, scripted{ledger: l, answer: func(ctx context.Context, _ int, m peer.Method, _ []byte) (wire.Value, error) {
				if m.ID != remote.Status.ID {
					return nil, code.Unavailable
				}
				if m.Lane == remote.Blocks.Lane {
					dialled.Add(1)
				}
				retry.Sleep(ctx, roundTrip)
				return &remote.StatusReply{Ledger: l.State.Ledger, Height: l.State.Tip.Height + 1}, nil
			}}, n.follower.catchUp)
			time.Sleep(10 * time.Second)
			if dialled.Load() != wanted {
				t.Errorf("with a round trip of %v it connected to %d dealers", roundTrip, dialled.Load())
			}
		})
	}
}

// The node is still in the epoch in which it was a standby, and has proof that it has won the seat since.
func TestANodeThatWonItsSeatWhileAwayCopiesFromItsFormerDealer(t *testing.T) {
	l := ledgertest.New(t, 4)
	offer := l.Offer(nil, l.Draft())
	l.Add(ledger.Proposal{Offers: []ledger.Offer{offer}})
	former, pool := l.State.Committee.Seats[0].Node, l.State.Registry.Pools[0]
	self := pool[slices.IndexFunc(pool, func(n committee.Node) bool { return n.Key != former.Key })]
	later := &committee.Committee{Epoch: l.State.Committee.Epoch + 1, Seats: slices.Clone(l.State.Committee.Seats)}
	later.Seats[0].Node = self
	n := bare(l, self.Key)
	n.sources.ahead.Store(later)
	id := offer.Certificate.Batch
	if want := n.backfill.columnWant(n.now(), store.Gap{Batch: id}, l.Manifests[id], nil); !slices.Contains(want.Preferred, former) {
		t.Errorf("the column is to be copied from %d nodes, and %s is not among them", len(want.Preferred), former.Name)
	}
}
