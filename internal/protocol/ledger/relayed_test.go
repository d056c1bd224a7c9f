package ledger_test

import (
	"bytes"
	"testing"

	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// Otherwise one dealer could have an honest gateway relay a receipt that members refuse.
func TestEveryByteOfARelayedReceiptMatters(t *testing.T) {
	l := ledgertest.New(t, 4)
	full := receipt(l, l.Add(offers(l.Offer(nil, l.Draft(), l.Draft()))), 0, 1)
	v := ledger.NewVerifier(l.Genesis)
	if _, err := v.Advance(l.Proven(1).Encode()); err != nil {
		t.Fatal(err)
	}
	if r, err := v.RelayedReceipt(full); err != nil || r.Position() != 2 {
		t.Fatalf("the true receipt gives %+v and %v", r, err)
	}
	for i := range full {
		changed := bytes.Clone(full)
		changed[i] ^= 1
		if _, err := v.RelayedReceipt(changed); err == nil {
			t.Errorf("byte %d of %d can be changed", i, len(full))
		}
	}
}
