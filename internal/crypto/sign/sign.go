// Package sign is Ed25519 under the rules of ZIP-215, by which single and
// batched checks always agree. What is signed is a labelled digest.
package sign

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater.example/sealed/internal/base/wipe"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
)

type (
	// A PublicKey is an encoded Ed25519 point.
	PublicKey [32]byte
	// A Signature is an Ed25519 signature.
	Signature [64]byte
	// A PrivateKey is a seed followed by its public key.
	PrivateKey [64]byte
)

// NewKey returns a random key.
func NewKey() *PrivateKey {
	var seed [32]byte
	rand.Read(seed[:])
	return KeyFromSeed(seed)
}

// KeyFromSeed derives the key of RFC 8032.
func KeyFromSeed(seed [32]byte) *PrivateKey { return (*PrivateKey)(voi.NewKeyFromSeed(seed[:])) }

func (k *PrivateKey) Seed() [32]byte    { return [32]byte(k[:32]) }
func (k *PrivateKey) Public() PublicKey { return PublicKey(k[32:]) }

// Std returns the key as TLS wants it.
func (k *PrivateKey) Std() ed25519.PrivateKey { return k[:] }

// Sign signs a labelled digest.
func (k *PrivateKey) Sign(h digest.Hash) Signature { return k.SignBytes(h[:]) }

// SignBytes signs a message whose format is not ours to choose, such as a vote of CometBFT's.
func (k *PrivateKey) SignBytes(message []byte) Signature { return k.signChecked(message, voi.Sign) }

// signAttempts bounds how often a signature that fails its checks is made again.
const signAttempts = 3

// signChecked releases no miscomputed signature. Ed25519 derives its nonce from the message, so a right and
// a wrong signature of one message give the key away, and peers can have a message signed again and again.
//
// Both checks are needed. A fault in the nonce leaves a signature that verifies, and a fault that lasts, as
// in the key's public half, leaves two that agree. If it lasts, the result is all zeros, which no sound key verifies.
func (k *PrivateKey) signChecked(message []byte, compute func(voi.PrivateKey, []byte) []byte) Signature {
	for range signAttempts {
		if s, agree := k.signTwice(message, compute); agree && voi.VerifyWithOptions(k[32:], message, s[:], zip215) {
			return s
		}
	}
	return Signature{}
}

// SignUnverified is Sign without the second of its checks. The caller must verify the signature before anyone else can see it.
func (k *PrivateKey) SignUnverified(h digest.Hash) Signature {
	for range signAttempts {
		if s, agree := k.signTwice(h[:], voi.Sign); agree {
			return s
		}
	}
	return Signature{}
}

func (k *PrivateKey) signTwice(message []byte, compute func(voi.PrivateKey, []byte) []byte) (s Signature, agree bool) {
	var again Signature
	wipe.Stack[wipe.Shallow](func() { s, again = Signature(compute(k[:], message)), Signature(compute(k[:], message)) })
	return s, s == again
}

var zip215 = &voi.Options{Verify: voi.VerifyOptionsZIP_215}

// Verify checks a signature of a labelled digest.
func (p PublicKey) Verify(h digest.Hash, s Signature) bool {
	return voi.VerifyWithOptions(p[:], h[:], s[:], zip215)
}

// Sound reports whether p is a point that only its owner can sign for. Under
// ZIP-215 anyone can sign for a point of small order, such as all zeros.
func (p PublicKey) Sound() bool {
	var point curve.EdwardsPoint
	return point.UnmarshalBinary(p[:]) == nil && !point.IsSmallOrder()
}

func (p *PublicKey) Code(c *wire.Codec)              { c.Fixed(p[:]) }
func (p PublicKey) String() string                   { return hex.EncodeToString(p[:]) }
func (p PublicKey) MarshalText() ([]byte, error)     { return []byte(p.String()), nil }
func (p *PublicKey) UnmarshalText(text []byte) error { return wire.FromHex(p[:], text) }

func (s *Signature) Code(c *wire.Codec)              { c.Fixed(s[:]) }
func (s Signature) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, s[:]), nil }
func (s *Signature) UnmarshalText(text []byte) error { return wire.FromHex(s[:], text) }
