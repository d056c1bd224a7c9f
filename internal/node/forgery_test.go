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
	"tidewater.example/sealed/internal/lab/sim"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
)

// order has a batch of 64 KB ordered, with false roots for some seats. It returns how many dealers acknowledged it.
func (w *mesh) order(forged quorum.Seats) (id batch.ID, acks int) {
	sitting := w.verifier().Latest()
	scope := share.Scope{Ledger: w.Genesis.ID(), Epoch: sitting.Epoch, Size: sitting.Size()}
	splitter, err := share.NewSplitter(scope, sitting.Vault[0], sitting.AuditKey(), sitting.DeliveryKeys())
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
		w.wantRefusedAfterRestarts()
	})
}

func (w *mesh) wantRefusedAfterRestarts() {
	for seat := 1; seat < 7; seat++ {
		w.process(seat).Crash()
		w.process(seat).Start()
		w.await(seat, "the restart", func(s *remote.StatusReply) bool { return s.Dealing })
	}
	time.Sleep(90 * time.Second) // an accuser repeats itself each minute
	if _, acks := w.order(0); acks != 0 {
		w.t.Errorf("%d of 7 dealers take the gateway's batches", acks)
	}
}

// forgeUnheard has the roots of two seats forged. The other five cannot fetch the proof until hear is called.
func (w *mesh) forgeUnheard() (hear func()) {
	bar := func(barred bool) {
		for seat := range 5 {
			w.end(seat).barred.Store(barred)
		}
	}
	bar(true)
	w.order(1<<5 | 1<<6)
	time.Sleep(5 * time.Second)
	return func() { bar(false) }
}

func TestAForgeryIsStillProvenOnceItIsOnlyInTheArchives(t *testing.T) {
	inMeshWith(t, sim.Options{Seats: 7, Archives: true}, func(w *mesh) {
		hear := w.forgeUnheard()
		for range 3 {
			w.order(0) // the latest volume is never dropped
			epoch := w.status(0).TipEpoch
			w.callRound()
			w.await(0, "a handover", func(s *remote.StatusReply) bool { return s.TipEpoch > epoch })
			time.Sleep(20 * time.Second) // in which every node drops what it may
		}
		hear()
		w.process(1).Wipe() // the others still have the manifest among their deliveries, since so few came after it
		w.wantRefusedAfterRestarts()
	})
}

// Only the accusers refuse the gateway, since nobody gets their proof. The others order its batches. If the
// accusers had to fetch their column of each, they would never be ready under load.
func TestADealerThatRefusesAGatewayAloneLacksNoColumn(t *testing.T) {
	inMesh(t, 7, func(w *mesh) {
		w.forgeUnheard()
		for seat := range 7 {
			w.end(seat).stall(remote.Columns, remote.Spare, remote.Backlog)
		}
		if _, acks := w.order(0); acks != 5 {
			w.t.Fatalf("%d dealers acknowledged the batch", acks)
		}
		time.Sleep(time.Second)
		if missing := w.status(6).Missing; missing > 0 {
			w.t.Errorf("an accuser lacks %d columns", missing)
		}
	})
}
