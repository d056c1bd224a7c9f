package read

import (
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/crypto/vault"
)

// A GrantClaim shows a gateway that a member holds the secret of a grant key. It names the
// member, so it is of no use to anybody else. It earns room at the gateway, and no right to read.
type GrantClaim struct {
	Key   group.Encoded
	Proof vault.Proof
}

// NewGrantClaim returns the claim of the member that has this signing key.
func NewGrantClaim(ledger digest.Hash, member sign.PublicKey, secret *group.Scalar) *GrantClaim {
	return &GrantClaim{newKeyPair(secret).public, vault.ProveKnowledge(claimContext(ledger, member), secret)}
}

// Holds reports whether c is that member's claim.
func (c *GrantClaim) Holds(ledger digest.Hash, member sign.PublicKey) bool {
	_, holds := vault.VerifyKnowledge(claimContext(ledger, member), c.Key, c.Proof)
	return holds
}

func claimContext(ledger digest.Hash, member sign.PublicKey) digest.Hash {
	return digest.Sum(digest.GrantClaim, ledger[:], member[:])
}

func (c *GrantClaim) Code(w *wire.Codec) {
	c.Key.Code(w)
	c.Proof.Code(w)
}
