package node

import (
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// The next committee can issue a grant with no word to this dealer.
func TestOfAHandoversBlocksOnlyTheDecreeAndTheCloseHoldBackDenials(t *testing.T) {
	l := ledgertest.New(t, 4)
	voter, from := bareDealer(t, l), len(l.Blocks)
	l.Handover()
	for _, b := range l.Blocks[from:] {
		if err := voter.Locking(b.Header.Height, wire.Marshal(&b.Body)); err != nil {
			t.Fatal(err)
		}
		decreed := b == l.Blocks[from] // which calls the round
		if waits := voter.lockedOnChange.Load() == b.Header.Height; waits != (decreed || b.Header.Closes()) {
			t.Errorf("block %d closes the epoch: %v; denials wait for it: %v", b.Header.Height, b.Header.Closes(), waits)
		}
	}
}
