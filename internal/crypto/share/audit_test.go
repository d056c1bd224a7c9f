package share_test

import (
	"testing"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
)

type boxVector struct {
	Name     string        `json:"name"`
	Opens    bool          `json:"opens"`
	Seed     digest.Hash   `json:"seed"` // of the member who tries it
	Grantee  group.Encoded `json:"grantee"`
	AuditKey group.Encoded `json:"audit_key"`
	Secret   group.Scalar  `json:"secret"`
	Box      digest.Hash   `json:"box"`
}

func TestBoxVectors(t *testing.T) {
	secret, other := share.AuditSecretOf(group.ScalarOf(17)), share.AuditSecretOf(group.ScalarOf(18))
	keys := share.NewKeys([32]byte{1})
	_, grantee := keys.GrantKey()
	_, stranger := share.NewKeys([32]byte{2}).GrantKey()
	good, _ := secret.Box(grantee)
	strangers, _ := secret.Box(stranger)
	others, _ := other.Box(grantee)
	flipped, unreduced := good, good
	flipped[0] ^= 1
	unreduced[31] |= 0x80

	var vectors []boxVector
	add := func(name string, box [32]byte) {
		got, opens := keys.OpenBox(secret.Public(), box)
		if opens != (box == good) || opens && *got != *secret {
			t.Errorf("%s: it opens: %v", name, opens)
		}
		vectors = append(vectors, boxVector{name, opens, share.SeedOf(keys), grantee, secret.Public(), secret.Scalar(), box})
	}
	add("valid", good)
	add("empty", [32]byte{})
	add("for another grant", strangers)
	add("of another audit key", others)
	add("a flipped bit", flipped)
	add("no scalar", unreduced)
	sharetest.Golden(t, "boxes.json", vectors)
}

// A box for the identity would have a pad that anyone can compute.
func TestNoAuditKeyIsSealedToWhatIsNoKey(t *testing.T) {
	for _, grantee := range []group.Encoded{{}, {1}} {
		if box, ok := share.NewAuditSecret().Box(grantee); ok || box != [32]byte{} {
			t.Errorf("it was sealed to %x", grantee[:])
		}
	}
}
