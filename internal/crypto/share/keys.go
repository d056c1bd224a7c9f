package share

import (
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
)

// An Address is a member's public keys. It appears only inside ciphertext.
type Address struct {
	Sign sign.PublicKey `json:"sign"`
	Read group.Encoded  `json:"read"`
}

func (a *Address) Code(c *wire.Codec) {
	a.Sign.Code(c)
	a.Read.Code(c)
}

// Keys are a member's secrets. They are safe for concurrent use.
type Keys struct {
	seed    [32]byte
	signer  *sign.PrivateKey
	read    group.Scalar
	address Address
	checked *sign.Memo
}

// NewKeys derives a member's keys from a uniformly random seed.
func NewKeys(seed [32]byte) *Keys {
	k := &Keys{
		seed:    seed,
		signer:  sign.KeyFromSeed(digest.Sum(digest.MemberSigning, seed[:])),
		checked: new(sign.Memo),
		read:    group.HashToScalar(digest.MemberReading, seed[:]),
	}
	k.address = Address{Sign: k.signer.Public(), Read: public(&k.read)}
	return k
}

// Address returns what others need to trade with the member.
func (k *Keys) Address() Address { return k.address }

// Signer returns the key with which the member signs.
func (k *Keys) Signer() *sign.PrivateKey { return k.signer }

// GrantKey returns the key pair with which the member reads under a grant. It is
// named on the ledger, and so is unrelated to the member's address.
func (k *Keys) GrantKey() (group.Scalar, group.Encoded) {
	p := group.HashToScalar(digest.MemberGrant, k.seed[:])
	return p, public(&p)
}

// ReaderKey returns the secret of the one-time key with which the member may
// read a trade, if it is the author or the counterparty.
func (k *Keys) ReaderKey(m *Commitment) (p group.Scalar, ok bool) {
	shared, _ := agree(&k.read, m.R)
	for _, party := range [...]int{author, counterparty} {
		if p, usable := k.partyKey(m, party, shared); usable && m.tags(party, public(&p)) {
			return p, true
		}
	}
	return group.Scalar{}, false
}

// Authored reports whether a commitment has the member's tag as its author. Anyone who has the
// member's address can put that tag on a keyed trade, so only opening it shows who signed it.
func (k *Keys) Authored(m *Commitment) bool {
	shared, _ := agree(&k.read, m.R)
	p, usable := k.partyKey(m, author, shared)
	return usable && m.tags(author, public(&p))
}

// partyKey returns the one-time key that the member would have as a party, given its read key times R.
func (k *Keys) partyKey(m *Commitment, party int, shared group.Encoded) (p group.Scalar, usable bool) {
	if m.Form == FirstForm && party == author {
		return group.HashToScalar(digest.AuthorKey, k.seed[:], m.R[:]), true
	}
	return m.partyKey(party, shared), shared != group.Encoded{}
}

// SeedOf returns the seed of keys, for the fixtures that make trades as earlier builds did. It
// is no method, because the SDK exports Keys.
func SeedOf(keys *Keys) [32]byte { return keys.seed }

// CheckedBy returns the signatures that the holder of some keys has lately made or checked, or nil for no keys. Like SeedOf, it is no method.
func CheckedBy(keys *Keys) *sign.Memo {
	if keys == nil {
		return nil
	}
	return keys.checked
}

// public returns s·G.
func public(s *group.Scalar) group.Encoded {
	var p group.Point
	p.BaseMul(s)
	return p.Encode()
}

// agree returns s·key, unless key is no point or the identity.
func agree(s *group.Scalar, key group.Encoded) (group.Encoded, bool) {
	p, ok := decodeKey(key)
	if !ok {
		return group.Encoded{}, false
	}
	p.Mul(s, &p)
	return p.Encode(), true
}

// decodeKey refuses the identity, whose multiples everyone knows.
func decodeKey(key group.Encoded) (group.Point, bool) {
	p, err := key.Decode()
	return p, err == nil && key != group.Encoded{}
}

// decodeEach gives the identity for what is no point.
func decodeEach(encoded []group.Encoded) []group.Point {
	points := make([]group.Point, len(encoded))
	group.DecodeEach(encoded, points, make([]bool, len(encoded)))
	return points
}
