package share

import (
	"crypto/rand"
	"encoding/hex"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
)

// A Possession proves that one party holds both secrets of an Address. It is two
// signatures over a claim and the whole address, so neither fits with another key.
//
// Both signatures derive their nonces from what they sign. The salt makes that new in
// every proof, or one flipped bit in a proof that is made again would reveal a key.
type Possession struct {
	Salt digest.Hash    `json:"salt"`
	Sign sign.Signature `json:"sign"`
	Read readSignature  `json:"read"`
}

// A readSignature is a Schnorr signature by a read key: a point T, then a scalar z.
type readSignature struct {
	t group.Encoded
	z group.Scalar
}

// ProvePossession signs a claim with both of the member's keys.
func (k *Keys) ProvePossession(claim digest.Hash) Possession {
	var p Possession
	rand.Read(p.Salt[:])
	statement := p.statement(k.address, claim)
	// A nonce of only 252 bits is close enough to uniform, because the group's order is just over 2^252.
	nonce := group.HashToScalar(digest.PossessionNonce, k.seed[:], statement[:])
	p.Sign, p.Read.t = k.signer.Sign(statement), public(&nonce)
	challenge := p.Read.challenge(statement)
	p.Read.z.Mul(&challenge, &k.read)
	p.Read.z.Add(&p.Read.z, &nonce)
	return p
}

// Verify checks both signatures, and refuses keys for which anyone can sign.
func (p *Possession) Verify(a Address, claim digest.Hash) bool {
	statement := p.statement(a, claim)
	key, usable := decodeKey(a.Read)
	if !usable || !a.Sign.Sound() || !a.Sign.Verify(statement, p.Sign) {
		return false
	}
	challenge := p.Read.challenge(statement)
	var t group.Point
	t.BaseMul(&p.Read.z)
	key.Mul(&challenge, &key)
	t.Sub(&t, &key)
	return t.Encode() == p.Read.t
}

func (p *Possession) statement(a Address, claim digest.Hash) digest.Hash {
	return digest.Sum(digest.Possession, claim[:], a.Sign[:], a.Read[:], p.Salt[:])
}

func (s *readSignature) challenge(statement digest.Hash) group.Scalar {
	return group.HashToScalar(digest.PossessionChallenge, statement[:], s.t[:])
}

func (s *readSignature) Code(c *wire.Codec) {
	s.t.Code(c)
	s.z.Code(c)
}

func (s readSignature) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, wire.Marshal(&s)), nil
}

func (s *readSignature) UnmarshalText(text []byte) error {
	var encoded [64]byte
	if err := wire.FromHex(encoded[:], text); err != nil {
		return err
	}
	return wire.Unmarshal(encoded[:], s)
}
