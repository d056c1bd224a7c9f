package node

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// stockedDealer returns the dealer of a seat, with all its history.
func stockedDealer(t *testing.T, l *ledgertest.Ledger, seat int) *node {
	n := bare(l, l.State.Committee.Seats[seat].Key)
	n.store = withoutColumns(t, l)
	for id := range l.Manifests {
		if err := n.store.PutColumns(id, []batch.Column{l.Column(id, seat)}); err != nil {
			t.Fatal(err)
		}
	}
	return n
}

// answerAs has a node answer a stranger's request with one of its handlers.
func answerAs[Reply, Request any, P wire.Pointer[Reply], Q wire.Pointer[Request]](ctx context.Context, handler func(context.Context, peer.Caller, Q) ([]byte, error), data []byte) (P, error) {
	request, reply := Q(new(Request)), P(new(Reply))
	if err := wire.Unmarshal(data, request); err != nil {
		return nil, err
	}
	data, err := handler(ctx, peer.Caller{}, request)
	return reply, errors.Join(err, wire.Unmarshal(data, reply))
}

// The node's whole pool was wiped, and the dealers of seats 1 and 2 alter their answers to requests for columns.
func TestAWipedNodeCatchesUpInBulk(t *testing.T) {
	const batches = 384
	l := ledgertest.New(t, 7)
	for range batches {
		orderBatch(l, 1)
	}
	dealers := make([]*node, 7)
	for seat := range dealers {
		dealers[seat] = stockedDealer(t, l, seat)
	}
	cases := map[string]func(context.Context, remote.ColumnList) remote.ColumnList{
		"honest":  func(_ context.Context, c remote.ColumnList) remote.ColumnList { return c },
		"forging": func(_ context.Context, c remote.ColumnList) remote.ColumnList { c[len(c)-1].Pieces[0]++; return c },
		"short":   func(_ context.Context, c remote.ColumnList) remote.ColumnList { return c[:len(c)-1] },
		"swapped": func(_ context.Context, c remote.ColumnList) remote.ColumnList { slices.Reverse(c); return c },
		"silent":  func(ctx context.Context, _ remote.ColumnList) remote.ColumnList { <-ctx.Done(); return nil },
	}
	for name, alter := range cases {
		t.Run(name, func(t *testing.T) {
			history := emptyHistory(t)
			var manifests, columns atomic.Int32
			bubble.Test(t, func(t *testing.T) {
				n := bare(l, l.State.Committee.Seats[0].Key)
				n.view.Store(n.newView(ledger.NewState(l.Genesis), nil, nil))
				runBare(t, n, history, scripted{ledger: l, answer: func(ctx context.Context, seat int, m peer.Method, request []byte) (wire.Value, error) {
					dealer := bare(l, dealers[seat].self) // its channels must belong to the bubble
					dealer.store = dealers[seat].store
					switch {
					case seat == 0:
						return nil, code.Unavailable
					case m == remote.Blocks:
						return answerAs[remote.BlocksReply](ctx, dealer.server.blocks, request)
					case m == remote.Manifest:
						manifests.Add(1)
						return answerAs[batch.Manifest](ctx, dealer.server.serveManifest, request)
					case m == remote.Columns:
						columns.Add(1)
						reply, err := answerAs[remote.ColumnList](ctx, dealer.server.serveColumns, request)
						if err == nil && seat <= 2 {
							*reply = alter(ctx, *reply)
						}
						return reply, errors.Join(err, ctx.Err())
					}
					return &remote.StatusReply{Ledger: l.State.Ledger, Height: l.State.Tip.Height}, nil
				}}, n.follower.catchUp, n.follower.addFetched, n.backfill.fillColumns, n.backfill.syncColumns)
				whole := func() bool { return n.now().Tip.Height == l.State.Tip.Height && len(history.Missing(1)) == 0 }
				if !await(n.ctx, &n.changed, 10*time.Second, whole) {
					t.Fatalf("the node has %d blocks, and lacks %d columns", n.now().Tip.Height, len(history.Missing(batches)))
				}
			})
			t.Logf("%d batches took %d requests for manifests and %d for columns", batches, manifests.Load(), columns.Load())
			if singly := int32(batches * l.State.Committee.Size().Threshold()); manifests.Load() > batches/10 || columns.Load() > singly/4 {
				t.Error("that is too many")
			}
			for id := range l.Manifests {
				if kept, err := history.Columns(id); err != nil || len(kept) != 1 || !bytes.Equal(kept[0].Pieces, l.Column(id, 0).Pieces) {
					t.Fatalf("the node does not keep its own column of batch %v: %v", id, err)
				}
			}
		})
	}
}

func TestAnAnswerForSeveralBatchesIsBoundedAndKeepsItsOrder(t *testing.T) {
	l := ledgertest.New(t, 4)
	id, m := orderBatch(l, 128)
	n := stockedDealer(t, l, 1)
	ids := slices.Repeat(remote.BatchList{id}, remote.MaxBundled)
	ids[0] = batch.ID{1}
	reply, err := answerAs[remote.ColumnList](t.Context(), n.server.serveColumns, wire.Marshal(&ids))
	if err != nil {
		t.Fatal(err)
	}
	got := *reply
	if len(got) != 2+(remote.MaxBundleBytes-1)/m.ColumnSize() || len(got[0].Pieces) > 0 || !bytes.Equal(got[1].Pieces, l.Column(id, 1).Pieces) {
		t.Errorf("the answer has %d columns of %d bytes, and %d bytes for the unknown batch", len(got), m.ColumnSize(), len(got[0].Pieces))
	}
	for _, size := range []int{0, 31, 33, 32 * (remote.MaxBundled + 1)} {
		if wire.Unmarshal(make([]byte, size), new(remote.BatchList)) == nil {
			t.Errorf("a request of %d bytes was taken", size)
		}
	}
}

// A dealer of another seat answers a bundle with what it calls the node's own columns.
func TestOnlyACheckedColumnMakesADealerTheSupplier(t *testing.T) {
	l := ledgertest.New(t, 4)
	first, _ := orderBatch(l, 1)
	second, _ := orderBatch(l, 1)
	for name, c := range map[string]struct {
		answer   remote.ColumnList
		supplies bool
	}{
		"true ones":              {remote.ColumnList{l.Column(first, 0), l.Column(second, 0)}, true},
		"junk beyond the bundle": {remote.ColumnList{{}, {}, {Seat: 0, Pieces: []byte{1}}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := bare(l, l.State.Committee.Seats[0].Key)
			runBare(t, n, withoutColumns(t, l), scripted{ledger: l, answer: func(context.Context, int, peer.Method, []byte) (wire.Value, error) {
				return &c.answer, nil
			}})
			var hand gapsInHand
			var open []*gathering
			for _, id := range []batch.ID{first, second} {
				open = append(open, &gathering{backfill: n.backfill, id: id, manifest: l.Manifests[id]})
			}
			check, err := hand.askBundle(t.Context(), n.backfill, l.State.Committee.Seats[1].Node, open)
			if err != nil {
				t.Fatal(err)
			}
			check()
			if supplies := hand.supplier.Load() != nil; supplies != c.supplies {
				t.Errorf("the dealer is the supplier: %v", supplies)
			}
		})
	}
}
