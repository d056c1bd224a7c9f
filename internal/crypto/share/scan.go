package share

import (
	"slices"
	"sync"

	"tidewater.example/sealed/internal/crypto/group"
)

// generator has the tables by which trades are found and opened. They are not those by which trades are made, so a fault in either shows.
var generator = sync.OnceValue(func() *group.Base {
	return group.NewBase(new(group.Point).BaseMul(new(group.ScalarOf(1))))
})

// MarkAuthored sets marks[i] if [Keys.Authored] holds for trades[i]. It clears no mark.
func (k *Keys) MarkAuthored(trades []Commitment, marks []bool) {
	shared := make([]group.Encoded, len(trades))
	if slices.ContainsFunc(trades, func(m Commitment) bool { return m.Form == KeyedForm }) {
		shared = k.agreeEach(trades)
	}
	defer clear(shared)
	k.markParty(author, trades, shared, marks)
}

// MarkReadable sets marks[i] if [Keys.ReaderKey] would find a key for trades[i]. It clears no mark.
// It is several times as fast where the processor multiplies many points side by side.
func (k *Keys) MarkReadable(trades []Commitment, marks []bool) {
	shared := k.agreeEach(trades)
	defer clear(shared)
	k.markParty(author, trades, shared, marks)
	k.markParty(counterparty, trades, shared, marks)
}

// agreeEach returns the read key times each R, which is the identity if R is no key.
func (k *Keys) agreeEach(trades []Commitment) []group.Encoded {
	shared := make([]group.Encoded, len(trades))
	for i := range trades {
		shared[i] = trades[i].R
	}
	group.MulEach(&k.read, decodeEach(shared), shared)
	return shared
}

func (k *Keys) markParty(party int, trades []Commitment, shared []group.Encoded, marks []bool) {
	secrets, usable := make([]group.Scalar, len(trades)), make([]bool, len(trades))
	defer clear(secrets)
	for i := range trades {
		secrets[i], usable[i] = k.partyKey(&trades[i], party, shared[i])
	}
	for i, key := range generator().MulEach(secrets) {
		if usable[i] && trades[i].tags(party, key) {
			marks[i] = true
		}
	}
}
