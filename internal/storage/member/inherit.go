package member

import (
	"errors"
	"fmt"

	"tidewater.example/sealed/internal/crypto/digest"
)

// InheritedCards returns the cards with which a new ledger takes over a roster's file. It goes by a digest that the
// caller trusts, and so needs neither that ledger's genesis nor its authority.
//
// Retired cards are retired by the first roster, so that they never hold and their keys are never admitted again.
// A name can have only one card in a first roster. So its last card keeps the name, and each earlier one gets a name such as retired-1.
func InheritedCards(data []byte, trusted digest.Hash) ([]Card, error) {
	r, err := parseRoster(data)
	if err == nil {
		err = r.checkSize()
	}
	if err != nil {
		return nil, err
	}
	if r.Digest() != trusted {
		return nil, errors.New("it is not the roster that genesis names; get that one")
	}
	last := make(map[string]int, len(r.Cards))
	for i, c := range r.Cards {
		last[c.Name] = i
	}
	renamed := 0
	freeName := func() string {
		for {
			renamed++
			name := fmt.Sprint("retired-", renamed)
			if _, taken := last[name]; !taken {
				return name
			}
		}
	}
	cards := make([]Card, len(r.Cards))
	for i, c := range r.Cards {
		cards[i] = Card{Name: c.Name, Address: c.Address}
		if c.Retired() {
			cards[i].Until = 1
		}
		if last[c.Name] != i {
			cards[i].Name = freeName()
		}
	}
	return cards, nil
}
