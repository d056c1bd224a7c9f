package check

import (
	"crypto/sha512"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/seal"
)

// A lying dealer can sign with an R that ZIP-215 allows and crypto/ed25519 refuses: the
// identity with its sign bit set. Dealers count that signature, so the lab must too.
func TestSignaturesAreCountedAsTheDealersCountThem(t *testing.T) {
	secret, _ := new(edwards25519.Scalar).SetUniformBytes(slices.Repeat([]byte{7}, 64))
	key := sign.PublicKey(new(edwards25519.Point).ScalarBaseMult(secret).Bytes())
	signOddly := func(message []byte) sign.Signature {
		r := []byte{0: 1, 31: 0x80}
		h := sha512.Sum512(slices.Concat(r, key[:], message))
		s, _ := new(edwards25519.Scalar).SetUniformBytes(h[:])
		return sign.Signature(append(r, s.Multiply(s, secret).Bytes()...))
	}
	scope, c := share.Scope{Size: 4}, &committee.Committee{Seats: []committee.Seat{{Signing: key}}}

	var cert batch.Certificate
	cert.Acks = []batch.Ack{{Signature: signOddly(labelled("ack", scope.Ledger[:], be64(0), cert.Batch[:], []byte{0}))}}
	if err := cert.Acks[0].Verify(scope, cert.Batch, key); err != nil {
		t.Fatal(err)
	}
	header, sealed := &ledger.Header{Height: 1}, &seal.Seal{Seats: 1}
	sealed.Signatures = []sign.Signature{signOddly(precommit(scope.Ledger, header, sealed))}

	expect := func(want int) {
		t.Helper()
		acks, votes := len(acksOf(scope.Ledger, c, &cert, true)), signers(scope.Ledger, c, header, sealed)
		if acks != want || votes != want {
			t.Errorf("counted %d acks and %d votes, and not %d of each", acks, votes, want)
		}
	}
	expect(1)
	cert.Batch[0]++
	header.Height++
	expect(0)
}
