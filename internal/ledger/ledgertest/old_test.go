package ledgertest

import (
	"testing"

	"tidewater.example/sealed/internal/ledger"
)

func TestAnOldLedgerChecksFromGenesisAndGoesOn(t *testing.T) {
	l := Old(t, 7, 50)
	vaultKey := l.State.Committee.Vault[0]
	l.Leap(20)
	l.Add(ledger.Proposal{Offers: []ledger.Offer{l.Offer(nil, l.Draft())}})
	l.Handover()

	chain := ledger.NewChain(l.Genesis)
	for chain.Tip != l.State.Tip {
		b := l.Block(chain.Tip.Height + 1)
		if err := chain.Check(b); err != nil {
			t.Fatal(err)
		}
		if b.Header.Closes() && l.Closing(b.Header.Epoch).Header != b.Header {
			t.Fatalf("another block closes epoch %d", b.Header.Epoch)
		}
		chain = chain.After(b)
	}
	if c := chain.Committee; c.Epoch != 71 || c.Vault[0] != vaultKey || chain.Tip.End() != 2 {
		t.Errorf("got epoch %d and %d trades, or another vault key", c.Epoch, chain.Tip.End()-1)
	}
	if l.Block(chain.Tip.Height+1) != nil || l.Closing(71) != nil {
		t.Error("got a block beyond the tip")
	}
}

func BenchmarkFiveYears(b *testing.B) {
	for b.Loop() {
		Old(b, 64, 175_000)
	}
}
