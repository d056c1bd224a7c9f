package share

import (
	"crypto/subtle"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
)

// An Advice is a trade's r·X, which otherwise takes a threshold of dealers, masked for its author and for its
// counterparty. Each mask takes that party's read key to remove, so an advice that goes astray shows nothing.
// The first form names no read key of the author, so there the author's part is zero.
type Advice [2]group.Encoded

func (a *Advice) Code(c *wire.Codec) {
	c.Fixed(a[author][:])
	c.Fixed(a[counterparty][:])
}

// Advice returns that of an attempt whose trade stands, and otherwise zero.
func (a *Attempt) Advice() (advice Advice) {
	if a.Trade == nil {
		return advice
	}
	for party, agreed := range a.agreed {
		if a.Commitment.advises(party) {
			advice[party] = a.Commitment.maskAdvice(party, a.vaulted, agreed)
		}
	}
	return advice
}

func (m *Commitment) advises(party int) bool { return m.Form == KeyedForm || party == counterparty }

// maskAdvice masks r·X for a party, or unmasks it. agreed is r times that party's read key.
func (m *Commitment) maskAdvice(party int, b, agreed group.Encoded) group.Encoded {
	id := m.ID()
	pad := digest.Sum(digest.TradeAdvice, []byte{byte(party)}, agreed[:], m.R[:], id[:])
	subtle.XORBytes(b[:], b[:], pad[:])
	return b
}

// TakeAdvice returns, for each trade that has a tag of these keys, an attempt by the vault road that lacks only its
// ciphertext. For any other trade the attempt has no Commitment. Only opening it shows whether the advice was true.
func (k *Keys) TakeAdvice(trades []Commitment, advice []Advice) []Attempt {
	agreed := k.agreeEach(trades)
	defer clear(agreed)
	attempts, tagged := make([]Attempt, len(trades)), make([]bool, len(trades))
	for _, party := range [...]int{author, counterparty} {
		clear(tagged)
		k.markParty(party, trades, agreed, tagged)
		for i := range trades {
			if m := &trades[i]; tagged[i] && m.advises(party) {
				attempts[i] = Attempt{
					Commitment: m, Shared: m.maskAdvice(party, advice[i][party], agreed[i]),
					Recipient: Recipient{isParty: true, party: party, secret: &k.read},
				}
			}
		}
	}
	return attempts
}
