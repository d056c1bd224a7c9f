package api

import (
	"crypto/sha512"
	"slices"
	"testing"
	"time"

	"filippo.io/edwards25519"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
)

// A controller runs two commands in one second, and a bit of the message flips between
// the two hashes of the second token's signature. Ed25519 derives its nonce from the
// message, so if both tokens were the same, the gateway could solve for the member's key.
func TestOneFaultInARepeatedTokenKeepsTheKey(t *testing.T) {
	key, now, gateway := sign.NewKey(), time.Unix(1e9, 0), Audience{Gateway: sign.PublicKey{1}}
	public, seed := key.Public(), key.Seed()
	expanded := sha512.Sum512(seed[:])
	secret, _ := new(edwards25519.Scalar).SetBytesWithClamping(expanded[:32])

	issue := func() Token {
		token, err := ParseToken(NewCredential(key).Authorization(gateway, now)[len(bearer):])
		if err != nil {
			t.Fatal(err)
		}
		return token
	}
	response := func(token Token) *edwards25519.Scalar {
		s, _ := new(edwards25519.Scalar).SetCanonicalBytes(token.Signature[32:])
		return s
	}
	challenge := func(token Token, message digest.Hash) *edwards25519.Scalar {
		hash := sha512.Sum512(slices.Concat(token.Signature[:32], public[:], message[:]))
		k, _ := new(edwards25519.Scalar).SetUniformBytes(hash[:])
		return k
	}
	leaks := func(sound, struck Token) bool {
		flipped := struck.digest(gateway)
		flipped[0] ^= 1
		wrong := challenge(struck, flipped)
		faulty := new(edwards25519.Scalar).Subtract(wrong, challenge(struck, struck.digest(gateway)))
		faulty.MultiplyAdd(faulty, secret, response(struck))

		// The gateway sees the faulty response, and tries each bit.
		gap := wrong.Subtract(wrong, challenge(sound, sound.digest(gateway)))
		guess := faulty.Subtract(faulty, response(sound))
		return guess.Multiply(guess, gap.Invert(gap)).Equal(secret) == 1
	}

	first := issue()
	if !leaks(first, first) {
		t.Fatal("the attack fails even on a token that is signed twice")
	}
	if leaks(first, issue()) {
		t.Error("two tokens give the member's signing key away")
	}
}
