//go:build !race

package node_test

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

func (w *mesh) callRound() {
	proof, err := w.at(0).Registry(w.ctx, remote.RegistryRequest{})
	ok(w.t, err)
	d := ledger.Decree{Number: proof.Record.Decrees + 1, Follows: proof.Record.Link, Act: ledger.CallRound, ExpiresMs: uint64(time.Now().Add(time.Hour).UnixMilli())}
	d.Endorsements, err = w.Endorse(d.Digest(w.Genesis.ID()))
	ok(w.t, err)
	for seat := range w.Genesis.Size().All().Each() {
		w.at(seat).Post(wire.Marshal(&ledger.Note{Decree: &d}))
	}
}

// stallRepair has a dealer miss a batch that all others hold. The liars follow the first f dealers of
// its public order, so a search in that order is one column short when it meets them, one after another.
func (w *mesh) stallRepair(victim int) (liars quorum.Seats) {
	size := w.Genesis.Size()
	for _, seat := range w.publicOrder(victim)[size.Faulty():][:size.Faulty()] {
		liars.Add(seat)
		w.end(seat).stall(remote.Columns)
	}
	others := size.All() &^ (1 << victim)
	w.certify(others, w.certificate(w.verifier().Latest(), others, others))
	w.awaitTrades(victim, "the trade", 1)
	return liars
}

// The liars abstain after a handover, so the next committee's first block needs the victim's vote.
func TestStalledRepairsDoNotKeepADealerFromVoting(t *testing.T) {
	inMesh(t, stallSize(34), func(w *mesh) {
		const victim = 5
		sitting := w.verifier().Latest()
		// The victim must still lack its column at the close, however it searches until then.
		w.end(victim).barred.Store(true)
		liars := w.stallRepair(victim)
		for seat := range liars.Each() {
			w.end(seat).lastTerm.Store(sitting)
		}
		w.callRound()
		w.await(victim, "the close", func(s *remote.StatusReply) bool { return s.Epoch == 2 })
		if s := w.status(victim); s.Missing != 1 || s.TipEpoch != 1 {
			w.t.Fatalf("nothing waits for the victim's column: %+v", s)
		}
		w.end(victim).barred.Store(false)
		took := w.await(victim, "the next committee's first block", func(s *remote.StatusReply) bool { return s.TipEpoch == 2 })
		w.t.Logf("with %d liars, the first block came %v after the close", liars.Len(), took)
	})
}

// No vote waits here, but a dealer without its column is one fewer from whom the trade can be rebuilt.
func TestStalledRepairsDoNotKeepADealerFromItsColumn(t *testing.T) {
	inMesh(t, stallSize(34), func(w *mesh) {
		const victim = 5
		w.stallRepair(victim)
		w.await(victim, "the gap", func(s *remote.StatusReply) bool { return s.Missing == 1 })
		took := w.await(victim, "the column", func(s *remote.StatusReply) bool { return s.Missing == 0 })
		w.t.Logf("the column came after %v", took)
	})
}

// The honest dealers cannot give their columns when the victim first asks, and can a moment later.
// Its requests to the liars are then still open, and will be for 10 s.
func TestARepairThatHasFailedDoesNotWaitForAStaller(t *testing.T) {
	inMesh(t, 7, func(w *mesh) {
		const victim = 5
		refuse := func(refuses bool) {
			for seat := range w.Genesis.Size().All().Each() {
				w.end(seat).refuses.Store(refuses)
			}
		}
		refuse(true)
		w.stallRepair(victim)
		w.await(victim, "the gap", func(s *remote.StatusReply) bool { return s.Missing == 1 })
		time.Sleep(4 * time.Second) // a gap is left alone for two
		refuse(false)
		took := w.await(victim, "the column", func(s *remote.StatusReply) bool { return s.Missing == 0 })
		if took > 2*time.Second {
			w.t.Errorf("the column came %v after the honest dealers could give it", took)
		}
	})
}
