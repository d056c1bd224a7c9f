package sign

import (
	"crypto/sha512"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater.example/sealed/internal/crypto/digest"
)

func scalarOf(parts ...[]byte) *edwards25519.Scalar {
	hash := sha512.Sum512(slices.Concat(parts...))
	s, _ := new(edwards25519.Scalar).SetUniformBytes(hash[:])
	return s
}

// A slip is what a fault adds to the nonce of a signature, and to its challenge.
type slip struct{ nonce, challenge byte }

func small(b byte) *edwards25519.Scalar {
	s, _ := new(edwards25519.Scalar).SetCanonicalBytes(append([]byte{b}, make([]byte, 31)...))
	return s
}

func secretOf(k voi.PrivateKey) (secret *edwards25519.Scalar, prefix []byte) {
	expanded := sha512.Sum512(k[:32])
	secret, _ = new(edwards25519.Scalar).SetBytesWithClamping(expanded[:32])
	return secret, expanded[32:]
}

// sign is RFC 8032 with the slip.
func (f slip) sign(k voi.PrivateKey, message []byte) []byte {
	secret, prefix := secretOf(k)
	nonce := scalarOf(prefix, message)
	nonce.Add(nonce, small(f.nonce))
	r := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	c := scalarOf(r, k[32:], message)
	c.Add(c, small(f.challenge))
	return append(r, c.MultiplyAdd(c, secret, nonce).Bytes()...)
}

// solve returns the key that follows from two signatures of a message, if the second had this slip
// and was made with that copy of the public key.
func (f slip) solve(public, copied PublicKey, message []byte, sound, struck Signature) *edwards25519.Scalar {
	s1, _ := new(edwards25519.Scalar).SetCanonicalBytes(sound[32:])
	s2, _ := new(edwards25519.Scalar).SetCanonicalBytes(struck[32:])
	gap := scalarOf(struck[:32], copied[:], message)
	gap.Add(gap, small(f.challenge)).Subtract(gap, scalarOf(sound[:32], public[:], message))
	s2.Subtract(s2, s1).Subtract(s2, small(f.nonce))
	return s2.Multiply(s2, gap.Invert(gap))
}

// A lying gateway has a dealer sign one ack again and again, until one computation goes wrong.
func TestOneFaultInARepeatedSignatureKeepsTheKey(t *testing.T) {
	k, h := NewKey(), digest.Hash{1}
	sound := k.Sign(h)
	secret, _ := secretOf(k[:])
	for name, f := range map[string]slip{"nonce": {nonce: 1}, "challenge": {challenge: 1}} {
		leaks := func(s Signature) bool { return f.solve(k.Public(), k.Public(), h[:], sound, s).Equal(secret) == 1 }
		if !leaks(Signature(f.sign(k[:], h[:]))) {
			t.Fatalf("the attack on the %s fails even with no defence", name)
		}
		for struck := range 2 {
			calls := 0
			got := k.signChecked(h[:], func(k voi.PrivateKey, message []byte) []byte {
				calls++
				if calls == struck+1 {
					return f.sign(k, message)
				}
				return voi.Sign(k, message)
			})
			if got != sound {
				t.Errorf("a fault in the %s of computation %d came out; it gives the key away: %v", name, struck, leaks(got))
			}
		}
	}
}

func TestAFlippedBitInThePublicHalfKeepsTheKey(t *testing.T) {
	k, h := NewKey(), digest.Hash{1}
	public, sound := k.Public(), k.Sign(h)
	secret, _ := secretOf(k[:])
	for bit := range 256 {
		flipped := *k
		flipped[32+bit/8] ^= 1 << (bit % 8)
		got := flipped.Sign(h)
		if (slip{}).solve(public, flipped.Public(), h[:], sound, got).Equal(secret) == 1 {
			t.Fatalf("with bit %d flipped, a signature gives the key away", bit)
		}
		if public.Verify(h, got) {
			t.Fatalf("with bit %d flipped, the signature verifies", bit)
		}
	}
}

func BenchmarkSign(b *testing.B) {
	k, h := NewKey(), digest.Hash{1}
	b.Run("checked", func(b *testing.B) {
		for b.Loop() {
			k.Sign(h)
		}
	})
	b.Run("unchecked", func(b *testing.B) {
		for b.Loop() {
			voi.Sign(k[:], h[:])
		}
	})
}
