package ratchet

import (
	"bytes"
	"crypto/sha512"
	"crypto/subtle"
	"slices"

	"filippo.io/edwards25519"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/sign"
)

// A spare is a node's keys, encrypted to its operator's key. It lies apart from the key file. If that
// is lost, a handover can make the lost key a seat's voting key, and the ledger may need that vote to
// order the reset. So the reset carries the key back. To all but the operator a spare is worthless.
//
// It is hashed ElGamal on the operator's Ed25519 key: a point, and then each seed under a pad. The
// point's secret is a hash of the seeds, so the same keys give the same spare, and opening checks it.

const (
	seedSize = 32
	// maxKeys is how many keys a node holds at once: its present one and the pending one.
	maxKeys = 2
)

// Spare returns the spare of the file's keys, or nil if nothing can safely be encrypted to operator.
func (f *File) Spare(ledger digest.Hash, operator sign.PublicKey) []byte {
	return seal(ledger, f.ID, operator, f.Keys())
}

func seal(ledger digest.Hash, id, operator sign.PublicKey, keys []*sign.PrivateKey) []byte {
	to, err := new(edwards25519.Point).SetBytes(operator[:])
	if err != nil || !operator.Sound() {
		return nil
	}
	seeds := make([]byte, 0, maxKeys*seedSize)
	for _, key := range keys {
		seeds = append(seeds, key[:seedSize]...)
	}
	defer clear(seeds)
	secret := digest.Sum(digest.SpareSecret, ledger[:], id[:], operator[:], seeds)
	defer clear(secret[:])
	var e edwards25519.Scalar
	defer e.Set(edwards25519.NewScalar())
	_, _ = e.SetBytesWithClamping(secret[:]) // only another length is an error
	spare := slices.Concat(new(edwards25519.Point).ScalarBaseMult(&e).Bytes(), seeds)
	pad(ledger, id, spare, &e, to)
	return spare
}

// pad encrypts or decrypts the seeds of a spare in place, given one side's secret and the other's point.
func pad(ledger digest.Hash, id sign.PublicKey, spare []byte, own *edwards25519.Scalar, other *edwards25519.Point) {
	var point edwards25519.Point
	defer point.Set(edwards25519.NewIdentityPoint())
	shared := point.ScalarMult(own, point.MultByCofactor(other)).Bytes()
	defer clear(shared)
	for at := seedSize; at < len(spare); at += seedSize {
		mask := digest.Sum(digest.SparePad, ledger[:], id[:], spare[:seedSize], shared, digest.U64(uint64(at)))
		subtle.XORBytes(spare[at:at+seedSize], spare[at:at+seedSize], mask[:])
		clear(mask[:])
	}
}

// Recover opens a node's spare, and puts its keys into f, which is a reset of that node.
func (f *File) Recover(ledger digest.Hash, operator *sign.PrivateKey, spare []byte) error {
	refusal := code.Malformed.Errorf("it is not a spare of this node for this ledger and operator")
	if n := len(spare); n%seedSize != 0 || n < 2*seedSize || n > (1+maxKeys)*seedSize {
		return refusal
	}
	from, err := new(edwards25519.Point).SetBytes(spare[:seedSize])
	if err != nil {
		return refusal
	}
	expanded := sha512.Sum512(operator[:seedSize]) // as RFC 8032 derives the scalar
	defer clear(expanded[:])
	var a edwards25519.Scalar
	defer a.Set(edwards25519.NewScalar())
	_, _ = a.SetBytesWithClamping(expanded[:seedSize]) // only another length is an error
	opened := slices.Clone(spare)
	defer clear(opened)
	pad(ledger, f.ID, opened, &a, from)
	var keys []*sign.PrivateKey
	for seed := range slices.Chunk(opened[seedSize:], seedSize) {
		keys = append(keys, sign.KeyFromSeed([seedSize]byte(seed)))
	}
	if !bytes.Equal(spare, seal(ledger, f.ID, operator.Public(), keys)) {
		erase(keys...)
		return refusal
	}
	f.Recovered = keys
	return nil
}
