package share

import (
	"encoding/binary"
	"encoding/hex"
	"math"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
)

// Undated is the birth of a trade whose key has no time. It is the last birth, so that
// a dealer's tables of such IDs overlap none of the dated history.
const Undated = math.MaxUint32

// An OrderSecret is κ, from which the order key k and so the ID follow. It is inside
// the plaintext, so a reader learns it, but only once the ID has been taken.
type OrderSecret [16]byte

// key returns k.
func (s *OrderSecret) key(birth uint32) group.Scalar {
	return group.HashToScalar(digest.OrderKey, s[:], u32(birth))
}

// A Serial is the part of a keyed ID that follows the birth. It is a hash of the order's point K = k·G.
type Serial [16]byte

func (s Serial) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, s[:]), nil }
func (s *Serial) UnmarshalText(text []byte) error { return wire.FromHex(s[:], text) }

func serialOf(birth uint32, k *group.Encoded) Serial {
	h := digest.Sum(digest.OrderSerial, u32(birth), k[:])
	return Serial(h[:])
}

// A Slot is the ID for one member's card and one key of an order, with the secret that it takes to use
// that ID. It depends on nothing in the order, so the ledger saves at most one trade for the key.
type Slot struct {
	birth  uint32
	secret OrderSecret
	serial Serial
}

func newSlot(birth uint32, h digest.Hash) Slot {
	s := Slot{birth: birth, secret: OrderSecret(h[:])}
	k := s.secret.key(birth)
	point := public(&k)
	s.serial = serialOf(birth, &point)
	return s
}

// Slot returns the member's slot for a key. The birth is that of the key's time, or Undated.
func (k *Keys) Slot(ledger digest.Hash, birth uint32, key string) Slot {
	return newSlot(birth, digest.Sum(digest.OrderSecret, k.seed[:], ledger[:], u32(birth), []byte(key)))
}

// ID returns the ID of every draft in the slot.
func (s Slot) ID() ID { return idOf(s.birth, s.serial[:]) }

// OrderChallenge returns e, the factor of K in the proof of a keyed commitment. T is fixed before e, and both
// before d, so neither T nor R can cancel the term e·K, and z(0) takes both k and r.
func OrderChallenge(scope Scope, m *Commitment, t, k *group.Encoded) group.Scalar {
	var front [MaxCommitmentSize]byte
	return group.HashToScalar(digest.OrderChallenge, scope.Ledger[:], digest.U64(scope.Epoch), m.appendFront(front[:0]), t[:], k[:])
}

// Names reports whether k is the order's point behind a keyed commitment's ID. The
// identity never is, since anyone could give a proof for it.
func (m *Commitment) Names(k *group.Encoded) bool {
	return *k != group.Encoded{} && serialOf(m.Birth, k) == m.Serial
}

func u32(v uint32) []byte { return binary.BigEndian.AppendUint32(make([]byte, 0, 4), v) }
