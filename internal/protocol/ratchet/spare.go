package ratchet

import (
	"crypto/sha512"
	"crypto/subtle"
	"slices"

	"filippo.io/edwards25519"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
)

const (
	seedSize = 32
	// maxSpareKeys bounds a spare. It has one or two keys, unless key files were lost or restored.
	maxSpareKeys = 8
)

// A Spare is a node's keys, encrypted to its operator's key. It lies apart from the key file. If that
// is lost, a handover can make the lost key a seat's voting key, and the ledger may need that vote to
// order the reset. So the reset carries the key back.
//
// Each key is sealed by itself, so that the node can add and remove keys without opening any.
type Spare struct{ keys []sealedKey }

// A sealedKey is hashed ElGamal on the operator's Ed25519 key: a point, and a seed under a pad.
// The point's secret is a hash of the seed, so that opening can check the whole of it.
type sealedKey struct {
	Position // at which the ledger lists the key, or would
	public   sign.PublicKey
	point    [32]byte
	padded   [seedSize]byte
}

// Follow adds the file's keys, and removes those that the ledger has passed, except for wanted: a seat's
// voting key that the node lacks. Only the ledger removes a key, since the file may be lost or restored.
func (s *Spare) Follow(ledger digest.Hash, f *File, e *Entry, wanted sign.PublicKey) (changed bool) {
	needed := func(k sealedKey) bool { return k.public == e.Key || k.public == wanted }
	passed := func(k sealedKey) bool { return !needed(k) && k.Compare(e.Position) <= 0 }
	had := len(s.keys)
	s.keys = slices.DeleteFunc(s.keys, passed)
	changed = len(s.keys) < had
	for _, key := range f.Keys() {
		k := sealedKey{Position: f.Position, public: key.Public()}
		if key != f.Key {
			k.Position = f.Pending.Note.Position
		}
		held := slices.ContainsFunc(s.keys, func(other sealedKey) bool { return other.public == k.public })
		if held || passed(k) || !k.seal(ledger, f.ID, e.Operator, key) {
			continue
		}
		if len(s.keys) == maxSpareKeys {
			oldest := max(0, slices.IndexFunc(s.keys, func(k sealedKey) bool { return !needed(k) }))
			s.keys = slices.Delete(s.keys, oldest, oldest+1)
		}
		s.keys, changed = append(s.keys, k), true
	}
	return changed
}

// seal encrypts key into k. It reports false if nothing can safely be encrypted to operator.
func (k *sealedKey) seal(ledger digest.Hash, id, operator sign.PublicKey, key *sign.PrivateKey) bool {
	to, err := new(edwards25519.Point).SetBytes(operator[:])
	if err != nil || !operator.Sound() {
		return false
	}
	secret := digest.Sum(digest.SpareSecret, ledger[:], id[:], operator[:], digest.U64(k.Generation), digest.U64(k.Count), key[:seedSize])
	defer clear(secret[:])
	var e edwards25519.Scalar
	defer e.Set(edwards25519.NewScalar())
	_, _ = e.SetBytesWithClamping(secret[:]) // only another length is an error
	k.point = [32]byte(new(edwards25519.Point).ScalarBaseMult(&e).Bytes())
	k.pad(k.padded[:], key[:seedSize], ledger, id, &e, to)
	return true
}

// pad encrypts or decrypts a seed, given one side's secret and the other's point.
func (k *sealedKey) pad(dst, src []byte, ledger digest.Hash, id sign.PublicKey, own *edwards25519.Scalar, other *edwards25519.Point) {
	var point edwards25519.Point
	defer point.Set(edwards25519.NewIdentityPoint())
	shared := point.ScalarMult(own, point.MultByCofactor(other)).Bytes()
	defer clear(shared)
	mask := digest.Sum(digest.SparePad, ledger[:], id[:], k.point[:], shared)
	defer clear(mask[:])
	subtle.XORBytes(dst, src, mask[:])
}

// open returns the key in k, or nil if sealing that again would not give k.
func (k *sealedKey) open(ledger digest.Hash, id sign.PublicKey, operator *sign.PrivateKey) *sign.PrivateKey {
	from, err := new(edwards25519.Point).SetBytes(k.point[:])
	if err != nil {
		return nil
	}
	expanded := sha512.Sum512(operator[:seedSize]) // as RFC 8032 derives the scalar
	defer clear(expanded[:])
	var a edwards25519.Scalar
	defer a.Set(edwards25519.NewScalar())
	_, _ = a.SetBytesWithClamping(expanded[:seedSize]) // only another length is an error
	var seed [seedSize]byte
	defer clear(seed[:])
	k.pad(seed[:], k.padded[:], ledger, id, &a, from)
	key := sign.KeyFromSeed(seed)
	again := sealedKey{Position: k.Position, public: key.Public()}
	if !again.seal(ledger, id, operator.Public(), key) || again != *k {
		erase(key)
		return nil
	}
	return key
}

// Recover opens a node's spare, and puts its keys into f, which is a reset of that node.
func (f *File) Recover(ledger digest.Hash, operator *sign.PrivateKey, spare []byte) error {
	refusal := code.Malformed.Errorf("it is not a spare of this node for this ledger and operator")
	var s Spare
	if wire.Unmarshal(spare, &s) != nil {
		return refusal
	}
	var keys []*sign.PrivateKey
	for _, k := range s.keys {
		keys = append(keys, k.open(ledger, f.ID, operator))
	}
	if slices.Contains(keys, nil) {
		erase(keys...)
		return refusal
	}
	f.Recovered = keys
	return nil
}

// GenerationIn returns the latest generation of the keys in an encoded spare, or 0.
func GenerationIn(spare []byte) (latest uint64) {
	var s Spare
	if wire.Unmarshal(spare, &s) != nil {
		return 0
	}
	for _, k := range s.keys {
		latest = max(latest, k.Generation)
	}
	return latest
}

func (s *Spare) Code(c *wire.Codec) {
	c.Version(1)
	wire.Each(c, &s.keys, maxSpareKeys, func(k *sealedKey) {
		k.Position.Code(c)
		k.public.Code(c)
		c.Fixed(k.point[:])
		c.Fixed(k.padded[:])
	})
}
