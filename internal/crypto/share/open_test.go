package share_test

import (
	"errors"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
)

// Trades that are opened together share their rows, their trees and their lanes. Each must get the verdict that it gets alone.
func TestTradesOfManySizesKeepTheirOwnVerdictsWhenOpenedTogether(t *testing.T) {
	sharetest.InBothForms(t, func(t *testing.T, form share.Form) {
		for _, n := range []quorum.Size{4, 7, 22, 64} {
			w := sharetest.NewIn(t, n, form)
			attempts, spoilt := make([]share.Attempt, 37), func(i int) bool { return i%7 == 3 }
			for i := range attempts {
				draft := w.Draft(t, []int{10, 2048, 1000, 2048, 8000}[i%5])
				dealing := w.Splitter.Deal(draft)
				if spoilt(i) {
					dealing.KeyShares[i%int(n)] = w.Scalar()
				}
				split := w.Splitter.Seal(dealing)
				attempts[i] = share.Attempt{Commitment: &split.Commitment, Ciphertext: split.Ciphertext, Secret: new(draft.PointSecret())}
				key, _ := w.Counterparty.ReaderKey(&split.Commitment)
				attempts[i].Recipient = w.Counterparty.Recipient(&split.Commitment, &key)
			}
			w.Opener.OpenEach(w.Scope, attempts)
			for i, a := range attempts {
				if errors.Is(a.Err, code.MalformedTrade) != spoilt(i) || (a.Trade == nil) != spoilt(i) || a.Vouched == spoilt(i) {
					t.Errorf("n=%d: trade %d has the error %v", n, i, a.Err)
				}
			}
		}
	})
}
