package handover

import (
	"math/rand/v2"
	"testing"
)

// Under load a dealer's turn may be 40 s away. A node that left it sooner could miss every turn.
func TestARoutineRekeyIsProposedWithinOneRoundOfTurns(t *testing.T) {
	const seats, blockMs = 64, 625
	random := rand.NewChaCha8([32]byte{})
	for node := range 600 {
		var c courier
		proposed := false
		for turn := 0; turn < seats && !proposed; turn++ {
			proposed = c.pick(seats, uint64(turn*blockMs), random).Has(turn)
		}
		if !proposed {
			t.Fatalf("every dealer has had a turn, and none had the rekey of node %d", node)
		}
	}
}

func TestAStalledLedgerDoesNotHaveANodeDialEveryDealer(t *testing.T) {
	var c courier
	random := rand.NewChaCha8([32]byte{})
	for nowMs := uint64(0); nowMs < 3_600_000; nowMs += repeatMs {
		if to := c.pick(64, nowMs, random); to.Len() > 4 {
			t.Fatalf("after %d ms it sends to %d dealers", nowMs, to.Len())
		}
	}
}
