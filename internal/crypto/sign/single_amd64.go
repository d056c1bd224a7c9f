//go:build !purego

package sign

import (
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater.example/sealed/internal/crypto/group/lanes"
)

// Checking has a table of its own, so that a fault in the signer's table cannot hide itself.
var signingComb, checkingComb = sync.OnceValue(newGeneratorComb), sync.OnceValue(newGeneratorComb)

func newGeneratorComb() *lanes.Comb {
	var base [1]lanes.Point
	lanes.DecodeEdwards([][32]byte{generator}, base[:])
	return lanes.NewComb(&base[0])
}

// reducedHash returns the SHA-512 of the parts, modulo the group's order.
func reducedHash(parts ...[]byte) (s edwards25519.Scalar) {
	h := sha512.New()
	for _, part := range parts {
		h.Write(part)
	}
	s.SetUniformBytes(h.Sum(make([]byte, 0, sha512.Size)))
	return s
}

// signOnce follows RFC 8032, section 5.1.6.
func signOnce(k voi.PrivateKey, message []byte) []byte {
	if !lanes.Wide() {
		return voi.Sign(k, message)
	}
	var secret, s edwards25519.Scalar
	hashedSeed := sha512.Sum512(k[:32])
	secret.SetBytesWithClamping(hashedSeed[:32])
	nonce := reducedHash(hashedSeed[32:], message)
	point := signingComb().Mul(lanes.Scalar(nonce.Bytes()))
	r := point.EncodeEdwards()
	challenge := reducedHash(r[:], k[32:], message)
	return append(r[:], s.MultiplyAdd(&challenge, &secret, &nonce).Bytes()...)
}

// holdsAlone checks one signature: s must be reduced, and R + k·A - s·B must have small order.
func holdsAlone(key PublicKey, message []byte, signature Signature) bool {
	if !lanes.Wide() {
		return holdsByLibrary(key, message, signature)
	}
	var points [2]lanes.Point
	s, err := new(edwards25519.Scalar).SetCanonicalBytes(signature[32:])
	if err != nil || !lanes.DecodeEdwards([][32]byte{[32]byte(signature[:]), key}, points[:]) {
		return false
	}
	k := reducedHash(signature[:32], key[:], message)
	kA, minusSB := points[1].Mul(lanes.Scalar(k.Bytes())), checkingComb().Mul(lanes.Scalar(s.Negate(s).Bytes()))
	sum := lanes.Sum(&points[0], &kA, &minusSB)
	return sum.HasSmallOrder()
}
