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
}

// NewKeys derives a member's keys from a uniformly random seed.
func NewKeys(seed [32]byte) *Keys {
	k := &Keys{
		seed:   seed,
		signer: sign.KeyFromSeed(digest.Sum(digest.MemberSigning, seed[:])),
		read:   group.HashToScalar(digest.MemberReading, seed[:]),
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
	if k.Authored(m) {
		return k.authorKey(&m.R), true
	}
	if shared, ok := agree(&k.read, m.R); ok {
		if p = counterpartyKey(shared, &m.R); newTag(&m.R, counterparty, public(&p)) == m.Readers[counterparty] {
			return p, true
		}
	}
	return group.Scalar{}, false
}

// Authored reports whether a commitment has the member's tag as its author.
func (k *Keys) Authored(m *Commitment) bool {
	p := k.authorKey(&m.R)
	return newTag(&m.R, author, public(&p)) == m.Readers[author]
}

func (k *Keys) authorKey(r *group.Encoded) group.Scalar {
	return group.HashToScalar(digest.AuthorKey, k.seed[:], r[:])
}

func counterpartyKey(shared group.Encoded, r *group.Encoded) group.Scalar {
	return group.HashToScalar(digest.CounterpartyKey, shared[:], r[:])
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
