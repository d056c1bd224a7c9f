//go:build !race

package node_test

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
)

// order has a batch of 64 KB ordered, with false roots for some seats. It returns how many dealers acknowledged it.
func (w *mesh) order(forged quorum.Seats) (id batch.ID, acks int) {
	sitting := w.verifier().Latest()
	scope := share.Scope{Ledger: w.Genesis.ID(), Epoch: sitting.Epoch, Size: sitting.Size()}
	splitter, err := share.NewSplitter(scope, sitting.Vault[0], sitting.DeliveryKeys())
	ok(w.t, err)
	author := share.NewKeys([32]byte{1})
	var trades []*batch.Prepared
	for range 32 {
		draft, err := share.NewDraft(author, scope.Ledger, author.Address(), make([]byte, 2000), time.Now(), rand.Reader)
		ok(w.t, err)
		trade, err := batch.Prepare(scope, splitter.Split(draft))
		ok(w.t, err)
		trades = append(trades, trade)
	}
	b := batch.Assemble(scope, w.gateway.id, trades)
	for seat := range forged.Each() {
		b.Manifest.ColumnRoots[seat][0]++
	}
	b.Seal(scope)
	c := &batch.Certificate{Epoch: scope.Epoch, Batch: b.ID, Count: len(trades)}
	for seat := range (scope.Size.All() &^ forged).Each() {
		ack, err := w.at(seat).Deliver(w.ctx, b.Delivery(seat))
		if !errors.Is(err, code.Unauthenticated) {
			ok(w.t, err)
			c.Acks = append(c.Acks, *ack)
		}
	}
	if len(c.Acks) >= scope.Size.Quorum() {
		before := w.status(0).Trades
		w.certify(scope.Size.All(), wire.Marshal(&batch.Offer{Certificate: *c}))
		w.awaitTrades(0, "the batch", before+1)
	}
	return b.ID, len(c.Acks)
}

// Each forged root makes a pool keep f+1 columns for ever. The gateway leaves the other seats
// alone, so that they would go on acknowledging its batches unless they were shown the proof.
func TestAGatewayThatForgesRootsIsRefusedByAll(t *testing.T) {
	inMesh(t, 7, func(w *mesh) {
		const victims = quorum.Seats(1<<5 | 1<<6)
		sound, _ := w.order(0)
		for seat := range w.Genesis.Size().All().Each() {
			w.end(1).Send(w.at(seat).Addr, remote.Accuse, wire.Marshal(&remote.Accusation{Gateway: w.gateway.id, Batch: sound, Seat: 5}))
		}
		time.Sleep(5 * time.Second)
		if _, acks := w.order(victims); acks != 5 {
			w.t.Fatalf("after a false accusation %d dealers acknowledged a batch", acks)
		}
		time.Sleep(5 * time.Second)
		if _, acks := w.order(victims); acks > 0 {
			w.t.Errorf("%d dealers acknowledged another forged batch", acks)
		}
	})
}

// All dealers but one restart, the accusers among them. If they take the gateway's batches
// again while that one refuses them, it must fetch its column of each, and is never ready.
func TestDealersAgreeOnAForgingGatewayAfterRestarts(t *testing.T) {
	inMesh(t, 7, func(w *mesh) {
		w.order(1<<5 | 1<<6)
		time.Sleep(5 * time.Second)
		for seat := 1; seat < 7; seat++ {
			w.process(seat).Crash()
			w.process(seat).Start()
			w.await(seat, "the restart", func(s *remote.StatusReply) bool { return s.Dealing })
		}
		time.Sleep(90 * time.Second) // an accuser repeats itself each minute
		if _, acks := w.order(0); acks != 0 {
			w.t.Errorf("%d of 7 dealers take the gateway's batches", acks)
		}
	})
}
