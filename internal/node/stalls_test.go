//go:build !race

package node_test

import (
	"cmp"
	"encoding/binary"
	"flag"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/net/remote"
)

// In these tests liars sit on the requests for which a vote waits. All times are simulated.

// -stall-seats plays the attacks at another size of committee. Set it to 64 for figures. The default is the smallest
// committee, which shows each attack sooner. See journal/stalls.md.
var stallSeats = flag.Int("stall-seats", 0, "the committee's size in the tests of stalling liars, if not the smallest at which each attack works")

func stallSize(smallest int) quorum.Size { return quorum.Size(cmp.Or(*stallSeats, smallest)) }

// publicOrder returns the other seats in the order that anyone can work out from a dealer's ID.
// Some searches take that order, and the liars bet that all do.
func (w *mesh) publicOrder(seat int) (others []int) {
	size := int(w.Genesis.Size())
	for i := range size {
		others = append(others, (int(binary.BigEndian.Uint16(w.end(seat).id[:]))+i)%size)
	}
	return slices.DeleteFunc(others, func(other int) bool { return other == seat })
}

// A trap is a choice of signers that puts every liar first in a victim's public order.
type trap struct {
	victim  int
	signers quorum.Seats
}

// traps returns the row of f liars that can trap the most dealers, and up to f of those traps.
func (w *mesh) traps() (liars quorum.Seats, traps []trap) {
	size := w.Genesis.Size()
	for first := range int(size) {
		var row quorum.Seats
		for i := range size.Faulty() {
			row.Add((first + i) % int(size))
		}
		var found []trap
		for victim := range (size.All() &^ row).Each() {
			signers, ahead := size.All()&^(1<<victim), row
			for _, seat := range w.publicOrder(victim) {
				if ahead.Remove(seat); !row.Has(seat) && ahead != 0 {
					signers.Remove(seat)
				}
			}
			if signers.Len() >= size.Quorum() && len(found) < size.Faulty() {
				found = append(found, trap{victim, signers})
			}
		}
		if len(found) > len(traps) {
			liars, traps = row, found
		}
	}
	if len(traps) < 2 {
		w.t.Fatalf("the attack needs two victims, and has %d", len(traps))
	}
	return liars, traps
}

// A gateway keeps a batch from each victim, and the liars stall the search for its manifest and
// abstain. Every honest proposal then needs the votes of dealers that lack one of its manifests.
func TestWithheldManifestsDoNotHaltOrdering(t *testing.T) {
	inMesh(t, stallSize(22), func(w *mesh) {
		sitting, all := w.verifier().Latest(), w.Genesis.Size().All()
		liars, traps := w.traps()
		var certificates [][]byte
		for _, trap := range traps {
			certificates = append(certificates, w.certificate(sitting, all&^(1<<trap.victim), trap.signers))
		}
		honest := w.certificate(sitting, all, all)
		for seat := range liars.Each() {
			w.end(seat).stall(remote.Manifest)
			w.end(seat).abstains.Store(true)
		}
		for i, trap := range traps {
			w.certify(all&^(1<<trap.victim), certificates[i])
		}
		w.certify(all, honest)
		took := w.awaitTrades(traps[0].victim, "a block with every batch", uint64(len(traps)+1))
		w.t.Logf("%d liars and %d victims: ordered after %v", liars.Len(), len(traps), took)
	})
}

// Only the liars get the certificates. They help to decide their own block and then abstain, so
// the next block needs the victims, which cannot commit until they have the manifests.
func TestALiarsBlockDoesNotStallItsCommit(t *testing.T) {
	inMesh(t, stallSize(22), func(w *mesh) {
		sitting, all := w.verifier().Latest(), w.Genesis.Size().All()
		liars, traps := w.traps()
		liar := slices.Collect(liars.Each())[0]
		abstain := func(on bool) {
			for seat := range liars.Each() {
				w.end(seat).stall(remote.Manifest, remote.Blocks)
				w.end(seat).abstains.Store(on)
			}
		}
		var waits []time.Duration
		for range 3 {
			abstain(false)
			time.Sleep(6 * time.Second) // every dealer is level again, and nobody is shunned
			var certificates [][]byte
			for _, trap := range traps {
				certificates = append(certificates, w.certificate(sitting, all&^(1<<trap.victim), trap.signers))
			}
			honest, trades := w.certificate(sitting, all, all), w.status(liar).Trades+uint64(len(traps))
			for _, certificate := range certificates {
				w.certify(liars, certificate)
			}
			w.awaitTrades(liar, "the liar's block", trades)
			abstain(true)
			w.certify(all, honest)
			waits = append(waits, w.awaitTrades(liar, "the next trade", trades+1))
		}
		// The order of the search is random, so one trial may be unlucky.
		limit := time.Second
		if liars.Len() > 7 {
			limit = 2 * time.Second
		}
		slices.Sort(waits)
		if w.t.Logf("the next trade waited %v", waits); waits[1] > limit {
			w.t.Errorf("the median is over %v", limit)
		}
	})
}
