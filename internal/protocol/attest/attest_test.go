package attest_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// provenTip returns the least proof that a committee of 64 can give, with its challenge.
func provenTip(t testing.TB) (*readtest.World, *attest.TipProof, digest.Hash) {
	w, challenge := readtest.New(t, 64), attest.NewChallenge()
	var seats quorum.Seats
	for seat := range quorum.Size(64).Quorum() {
		seats.Add(seat)
	}
	return w, w.Tip(uint64(len(w.Blocks())), seats, challenge), challenge
}

func TestOneFalseClaimSpoilsATipAndIsNamed(t *testing.T) {
	w, proof, challenge := provenTip(t)
	if err := proof.Verify(w.Verifier, challenge); err != nil {
		t.Fatal(err)
	}
	for i, sound := range proof.Claims {
		for name, spoil := range map[string]func(*attest.TipClaim){
			"signature": func(c *attest.TipClaim) { c.Signature[40] ^= 1 },
			"height":    func(c *attest.TipClaim) { c.Height-- },
			"inclusion": func(c *attest.TipClaim) { c.Inclusion.Count++ },
		} {
			spoil(&proof.Claims[i])
			if err := proof.Verify(w.Verifier, challenge); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("seat %d ", sound.Seat)) {
				t.Errorf("with a false %s for seat %d: %v", name, sound.Seat, err)
			}
			proof.Claims[i] = sound
		}
	}
}

// A controller pays this for each trade by name. The header's seal is left out, since the verifier remembers it.
func BenchmarkVerifyTip(b *testing.B) {
	w, proof, challenge := provenTip(b)
	for b.Loop() {
		if err := proof.Verify(w.Verifier, challenge); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(wire.Marshal(proof))), "B/proof")
}
