package share

import (
	"sync"

	"tidewater.example/sealed/internal/crypto/group"
)

var generator = sync.OnceValue(func() *group.Base {
	return group.NewBase(new(group.Point).BaseMul(new(group.ScalarOf(1))))
})

// MarkAuthored sets marks[i] if trades[i] has the member's tag as its author. It clears no mark.
func (k *Keys) MarkAuthored(trades []Commitment, marks []bool) {
	secrets := make([]group.Scalar, len(trades))
	defer clear(secrets)
	for i := range trades {
		secrets[i] = k.authorKey(&trades[i].R)
	}
	for i, key := range generator().MulEach(secrets) {
		marks[i] = marks[i] || newTag(&trades[i].R, author, key) == trades[i].Readers[author]
	}
}

// MarkReadable sets marks[i] if [Keys.ReaderKey] would find a key for trades[i]. It clears no mark.
// It is several times as fast where the processor multiplies many points side by side.
func (k *Keys) MarkReadable(trades []Commitment, marks []bool) {
	k.MarkAuthored(trades, marks)
	n := len(trades)
	encoded, points, usable := make([]group.Encoded, n), make([]group.Point, n), make([]bool, n)
	for i := range trades {
		encoded[i] = trades[i].R
	}
	group.DecodeEach(encoded, points, usable)

	shared, secrets := make([]group.Encoded, n), make([]group.Scalar, n)
	defer clear(shared)
	defer clear(secrets)
	group.MulEach(&k.read, points, shared)
	for i := range trades {
		secrets[i] = counterpartyKey(shared[i], &trades[i].R)
	}
	for i, key := range generator().MulEach(secrets) {
		m := &trades[i]
		if usable[i] && m.R != (group.Encoded{}) && newTag(&m.R, counterparty, key) == m.Readers[counterparty] {
			marks[i] = true
		}
	}
}
