package readtest

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/read"
)

// Forge returns answers in a seat's name from someone who knows the secret p of the
// query's reader key, and no dealer's secret. There is one for each guess at the
// answer's key: with p·Y alone, and with p·Y beside each point that the forger has.
func (w *World) Forge(q *read.Query, seat int, p group.Scalar, says *read.Disclosure) (answers [][]byte) {
	delivery := w.Verifier.Latest().Seats[seat].Delivery
	shared, query := sharetest.Times(p, delivery), q.Digest(w.Verifier.Ledger())
	for _, second := range [][]byte{nil, shared[:], q.Ephemeral[:], make([]byte, 32)} {
		answers = append(answers, SealUnder(slices.Concat(shared[:], second), query, seat, says))
	}
	return answers
}

// SealUnder makes an answer as the specification says, given the shared points end to end.
func SealUnder(shared []byte, query digest.Hash, seat int, says *read.Disclosure) []byte {
	key := digest.Sum(digest.AnswerKey, shared, query[:], []byte{byte(seat)})
	block, _ := aes.NewCipher(key[:]) // the key has a valid size
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return wire.Marshal(&read.Answer{Sealed: aead.Seal(nil, nil, wire.Marshal(says), nil)})
}
