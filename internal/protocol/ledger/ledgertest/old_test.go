package ledgertest

import (
	"testing"

	"tidewater.example/sealed/internal/protocol/ledger"
)

func TestAnOldLedgerChecksFromGenesisAndGoesOn(t *testing.T) {
	l := Old(t, 7, 50)
	vaultKey := l.State.Committee.Vault[0]
	l.Leap(20)
	l.Add(ledger.Proposal{Offers: []ledger.Offer{l.Offer(nil, l.Draft())}})
	l.Handover()

	sitting, trades := l.Genesis.Founders(), 0
	for height := uint64(1); height <= l.State.Tip.Height; height++ {
		b := l.Block(height)
		if err := b.Verify(l.State.Ledger, sitting); err != nil {
			t.Fatal(err)
		}
		trades += b.Header.Trades
		if !b.Header.Closes() {
			continue
		}
		if l.Closing(sitting.Epoch).Header != b.Header {
			t.Fatalf("another block closes epoch %d", sitting.Epoch)
		}
		if sitting.Epoch > 0 {
			if err := ledger.FoundingProof(l.Closing(0)).Then(sitting, b).Verify(l.State.Ledger, l.Genesis.Founders()); err != nil {
				t.Fatalf("the proof of epoch %d: %v", sitting.Epoch+1, err)
			}
		}
		sitting = b.Body.Next
	}
	if sitting.Epoch != 71 || sitting.Vault[0] != vaultKey || trades != 1 {
		t.Errorf("got epoch %d and %d trades, or another vault key", sitting.Epoch, trades)
	}
	if l.Block(l.State.Tip.Height+1) != nil || l.Closing(71) != nil {
		t.Error("got a block beyond the tip")
	}
}

func BenchmarkFiveYears(b *testing.B) {
	for b.Loop() {
		Old(b, 64, 175_000)
	}
}
