package genesis

import (
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
)

// MaxAuthorityKeys bounds an Authority, and so any list of endorsements.
const MaxAuthorityKeys = 32

// The Authority is any Threshold of Keys, which are kept offline. It decides
// who takes part and who may read, itself included. It cannot reorder.
type Authority struct {
	Threshold int              `json:"threshold"`
	Keys      []sign.PublicKey `json:"keys"`
}

// An Endorsement is one authority key's signature.
type Endorsement struct {
	Key       sign.PublicKey `json:"key"`
	Signature sign.Signature `json:"signature"`
}

// Endorse signs a labelled digest.
func Endorse(key *sign.PrivateKey, h digest.Hash) Endorsement {
	return Endorsement{Key: key.Public(), Signature: key.Sign(h)}
}

// Verify checks that enough distinct authority keys, and no others, signed h.
func (a *Authority) Verify(h digest.Hash, endorsements []Endorsement) error {
	signed := make(map[sign.PublicKey]bool)
	for _, e := range endorsements {
		switch {
		case !slices.Contains(a.Keys, e.Key):
			return code.Unauthenticated.Errorf("%v is not an authority key", e.Key)
		case signed[e.Key]:
			return code.Unauthenticated.Errorf("authority key %v signed twice", e.Key)
		case !e.Key.Verify(h, e.Signature):
			return code.Unauthenticated.Errorf("the signature of authority key %v is wrong", e.Key)
		}
		signed[e.Key] = true
	}
	if len(signed) < a.Threshold {
		return code.Unauthenticated.Errorf("signed by %d authority keys, but %d are needed", len(signed), a.Threshold)
	}
	return nil
}

// Signers counts the authority's keys that have truly endorsed h.
func (a *Authority) Signers(h digest.Hash, endorsements []Endorsement) (count int) {
	for _, key := range a.Keys {
		if slices.ContainsFunc(endorsements, func(e Endorsement) bool { return e.Key == key && key.Verify(h, e.Signature) }) {
			count++
		}
	}
	return count
}

// Check returns the first thing wrong with a, naming its field.
func (a *Authority) Check() error {
	if a.Threshold < 1 || a.Threshold > len(a.Keys) || len(a.Keys) > MaxAuthorityKeys {
		return fmt.Errorf("authority: threshold is %d of %d keys; list at most %d keys and ask for 1 to all of them",
			a.Threshold, len(a.Keys), MaxAuthorityKeys)
	}
	for i, key := range a.Keys {
		if !key.Sound() || slices.Contains(a.Keys[:i], key) {
			return fmt.Errorf("authority.keys[%d]: not a usable key, or listed twice; give each holder's own public key", i)
		}
	}
	return nil
}

func (a *Authority) Code(c *wire.Codec) {
	c.Int(&a.Threshold, MaxAuthorityKeys)
	wire.List(c, &a.Keys, MaxAuthorityKeys)
}

func (e *Endorsement) Code(c *wire.Codec) {
	e.Key.Code(c)
	e.Signature.Code(c)
}
