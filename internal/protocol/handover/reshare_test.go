package handover

import (
	"math/rand/v2"
	"testing"

	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/vault"
)

// A bit flips in one run of an honest dealer's re-sharing. If that were posted, the
// winner's complaint would stand, and a late opening would publish the dealer's shares.
func TestAMiscomputedResharingIsNotPosted(t *testing.T) {
	const seats, dealer, victim = 4, 1, 2
	source := rand.NewChaCha8([32]byte{})
	scalar := func() group.Scalar { return group.RandomScalar(source) }
	keys, to := make([]group.Scalar, seats), make([]group.Encoded, seats)
	for seat := range keys {
		keys[seat] = scalar()
		to[seat] = new(group.Point).BaseMul(&keys[seat]).Encode()
	}
	sc, f, e := Scope{Epoch: 1}, group.Poly{scalar(), scalar()}, scalar()
	convicted := func(r *Resharing) bool {
		r.Proof = vault.ProveKnowledge(sc.ProofContext(dealer, r, escrowVersion), &e)
		deal, err := sc.Deal(dealer, r, seats, escrowVersion)
		if err != nil {
			t.Fatal(err)
		}
		return deal.convicts(victim, to[victim], deal.Complain(victim, &keys[victim])) == nil
	}
	failingAt := func(faultyRun int) func() *Resharing {
		run := 0
		return func() *Resharing {
			r := sc.sealSubShares(dealer, f, f, &e, to, escrowVersion)
			run++
			if sealed := &r.Sealed[victim].Vault; run == faultyRun {
				sealed.Add(sealed, new(group.ScalarOf(1)))
			}
			return r
		}
	}
	if !convicted(failingAt(1)()) {
		t.Fatal("the fault does no harm even unchecked")
	}
	for faultyRun := 1; faultyRun <= 2; faultyRun++ {
		if convicted(vault.ComputeTwice(failingAt(faultyRun))) {
			t.Errorf("a fault in run %d convicts an honest dealer", faultyRun)
		}
	}
}
