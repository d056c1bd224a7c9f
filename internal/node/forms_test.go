//go:build !race

package node_test

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
)

// batchOf splits a draft under a roster's number, and makes it a batch for the sitting committee.
func (w *mesh) batchOf(d *share.Draft, roster uint64) *batch.Batch {
	v := w.verifier()
	sitting := v.Latest()
	scope := v.Scope(sitting.Epoch)
	splitter, err := share.NewSplitter(scope, sitting.Vault[0], sitting.AuditKey(), sitting.DeliveryKeys())
	ok(w.t, err)
	trade, err := batch.Prepare(scope, splitter.Under(roster).Split(d))
	ok(w.t, err)
	b, _ := batch.Build(scope, w.gateway.id, []*batch.Prepared{trade})
	return b
}

func TestDealersTakeOnlyTheFormOfTheirEpoch(t *testing.T) {
	inMesh(t, 4, func(w *mesh) {
		author := share.NewKeys([32]byte{1})
		b := w.batchOf(sharetest.FirstDraft(author, w.Genesis.ID(), author.Address(), []byte("40 kWh"), time.Now()), 0)
		if _, err := w.at(0).Deliver(w.ctx, b.Delivery(0)); !errors.Is(err, code.BadBatch) {
			w.t.Errorf("a delivery of the first form: %v", err)
		}
		if _, err := w.at(1).Store(w.ctx, b.PublicPart(1)); !errors.Is(err, code.BadBatch) {
			w.t.Errorf("a column of the first form: %v", err)
		}
	})
}

// A lying gateway has a batch for another roster certified. The order can still be saved afterwards.
func TestDealersListABatchForAnotherRosterAndCountNothing(t *testing.T) {
	inMesh(t, 4, func(w *mesh) {
		author, all := share.NewKeys([32]byte{1}), w.Genesis.Size().All()
		draft, err := share.NewDraft(author, w.Genesis.ID(), author.Address(), []byte("40 kWh"), time.Now(), rand.Reader)
		ok(w.t, err)
		order := func(roster uint64) (counted uint64) {
			b, before := w.batchOf(draft, roster), w.status(0)
			c := batch.Certificate{Epoch: b.Manifest.Epoch, Batch: b.ID, Count: 1}
			for seat := range all.Each() {
				ack, err := w.at(seat).Deliver(w.ctx, b.Delivery(seat))
				ok(w.t, err)
				c.Acks = append(c.Acks, *ack)
			}
			w.certify(all, wire.Marshal(&batch.Offer{Certificate: c}))
			w.await(0, "the batch's block", func(s *remote.StatusReply) bool { return s.Height > before.Height })
			reply, err := w.at(0).Blocks(w.ctx, remote.BlocksRequest{Height: before.Height + 1})
			ok(w.t, err)
			if entries := reply.Blocks[0].Body.Entries; len(entries) != 1 || entries[0].Certificate.Batch != b.ID {
				w.t.Fatalf("the next block has %d entries, and not the batch's", len(entries))
			}
			return w.status(0).Trades - before.Trades
		}
		if stale, fresh, again := order(7), order(0), order(0); stale != 0 || fresh != 1 || again != 0 {
			w.t.Errorf("under another roster %d trades count, then %d under the right one, and then %d", stale, fresh, again)
		}
	})
}
