package share_test

import (
	"encoding/hex"
	"testing"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/crypto/sign"
)

// Both signatures of each proof hold, so only the check of that one key can refuse it.
func TestNobodyPossessesAKeyThatAnyoneCanUse(t *testing.T) {
	keys, claim, read := share.NewKeys([32]byte{1}), digest.Hash{1}, group.ScalarOf(7)
	sound := share.Address{Sign: keys.Address().Sign, Read: sharetest.Public(read)}
	if p := keys.Posing(sound, read).ProvePossession(claim); !p.Verify(sound, claim) {
		t.Fatal("the cheater's tools do not match ours")
	}

	identity := share.Address{Sign: sound.Sign}
	if p := keys.Posing(identity, group.Scalar{}).ProvePossession(claim); p.Verify(identity, claim) {
		t.Error("the identity passes for a read key")
	}

	smallOrder := share.Address{Read: sound.Read}
	p := keys.Posing(smallOrder, read).ProvePossession(claim)
	p.Sign = sign.Signature{}
	if p.Verify(smallOrder, claim) {
		t.Error("a point of small order passes for a signing key")
	}
}

// A member may print its card any number of times. If a nonce came again, one flipped
// bit in a challenge would give the key to whoever sees both cards.
func TestTwoProofsOfPossessionShareNoNonce(t *testing.T) {
	keys := share.NewKeys([32]byte{1})
	nonces := func() (signing, reading string) {
		p := keys.ProvePossession(digest.Hash{1})
		text, _ := p.Read.MarshalText()
		return hex.EncodeToString(p.Sign[:32]), string(text[:64])
	}
	signing, reading := nonces()
	signingAgain, readingAgain := nonces()
	if signing == signingAgain || reading == readingAgain {
		t.Error("a nonce is used twice")
	}
}
