package share_test

import (
	"crypto/rand"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
)

// The orders differ in one byte, and every trade has the same mark.
func TestAMarkLinksNoTradesAndRepeatsNoSecret(t *testing.T) {
	ann, bob, mark := share.NewKeys([32]byte{1}), share.NewKeys([32]byte{2}), share.Mark{1, 2, 3}
	const trades = 256
	var ones [252]int
	for i := range trades {
		d, err := share.NewMarkedDraft(ann, digest.Hash{}, bob.Address(), []byte{byte(i)}, share.Origin{Mark: mark, Order: digest.Hash{byte(i)}})
		if err != nil || !d.Sound(digest.Hash{}) {
			t.Fatal("the draft is not sound:", err)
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

	plain, err := share.NewDraft(ann, digest.Hash{}, bob.Address(), []byte{1}, time.Now(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	if _, ok := ann.MarkOf(&plain.Trade); ok {
		t.Error("a trade with no mark shows one")
	}
}
