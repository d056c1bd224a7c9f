package share_test

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
)

// The orders differ in one byte, and every trade has the same mark.
func TestAMarkLinksNoTradesAndRepeatsNoSecret(t *testing.T) {
	ann, bob, mark := share.NewKeys([32]byte{1}), share.NewKeys([32]byte{2}), share.Mark{1, 2, 3}
	const trades = 256
	var ones [252]int
	for i := range trades {
		d := sharetest.MarkedDraft(ann, digest.Hash{}, bob.Address(), []byte{byte(i)}, sharetest.Origin{Mark: mark, Order: digest.Hash{byte(i)}})
		if !d.Sound(digest.Hash{}) {
			t.Fatal("the draft is not sound")
		}
		if got, ok := ann.MarkOf(&d.Trade); !ok || got != mark {
			t.Fatalf("the author reads the mark %x, %v", got, ok)
		}
		if got, ok := bob.MarkOf(&d.Trade); ok || got == mark {
			t.Fatal("the counterparty reads the mark")
		}
		secret := d.Secret.Bytes()
		for bit := range ones {
			ones[bit] += int(secret[bit/8] >> (bit % 8) & 1)
		}
	}
	for bit, count := range ones {
		if count < trades/3 || count > 2*trades/3 {
			t.Errorf("bit %d is set in %d of %d secrets", bit, count, trades)
		}
	}

	plain := sharetest.FirstDraft(ann, digest.Hash{}, bob.Address(), []byte{1}, time.Now())
	if _, ok := ann.MarkOf(&plain.Trade); ok {
		t.Error("a trade with no mark shows one")
	}
}
