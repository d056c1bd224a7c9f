package deposit

import (
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/vault"
)

// Prove gives a dealing a new proof, as a dealer that has changed it would.
func (d *Deposit) Prove(dealing *Dealing, secret *group.Scalar) {
	dealing.Proof = vault.ProveKnowledge(d.context(dealing), secret)
}
