package share

import (
	"crypto/rand"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
)

// An AuditSecret is the s of an audit key S = s·G. Together with a threshold of dealers it opens
// every trade that was split for S, so no node may have it.
type AuditSecret struct {
	secret group.Scalar
	public group.Encoded
}

// NewAuditSecret draws an audit key.
func NewAuditSecret() *AuditSecret { return AuditSecretOf(group.RandomScalar(rand.Reader)) }

// AuditSecretOf returns the audit key with this secret.
func AuditSecretOf(s group.Scalar) *AuditSecret { return &AuditSecret{s, public(&s)} }

// Public returns S.
func (a *AuditSecret) Public() group.Encoded { return a.public }

// Scalar returns s, for a key file.
func (a *AuditSecret) Scalar() group.Scalar { return a.secret }

// Recipient returns the key's holder as a reader of trades.
func (a *AuditSecret) Recipient() Recipient { return Recipient{secret: &a.secret, public: a.public} }

// Box seals s to a grant key, unless that is no key. It takes no randomness, so all who have s make the same box.
func (a *AuditSecret) Box(grantee group.Encoded) (box [32]byte, ok bool) {
	shared, ok := agree(&a.secret, grantee)
	if !ok {
		return box, false
	}
	pad := boxPad(a.public, grantee, shared)
	return new(group.Scalar).Add(&a.secret, &pad).Bytes(), true
}

// OpenBox returns the secret of an audit key from a box that was sealed to the member's grant key, or
// false if the box holds anything else. The secret proves itself, so the box may come from anyone.
func (k *Keys) OpenBox(auditKey group.Encoded, box [32]byte) (*AuditSecret, bool) {
	p, grantee := k.GrantKey()
	shared, ok := agree(&p, auditKey)
	var s group.Scalar
	if !ok || s.SetBytes(box) != nil {
		return nil, false
	}
	pad := boxPad(auditKey, grantee, shared)
	a := AuditSecretOf(*s.Sub(&s, &pad))
	if a.public != auditKey {
		return nil, false
	}
	return a, true
}

// boxPad names no ledger, because genesis holds boxes and its hash is the ledger's name.
func boxPad(auditKey, grantee, shared group.Encoded) group.Scalar {
	return group.HashToScalar(digest.AuditBox, auditKey[:], grantee[:], shared[:])
}
