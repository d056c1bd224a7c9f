package member

import (
	"errors"
	"slices"

	"tidewater.example/sealed/internal/crypto/digest"
)

// CardsInForce returns the cards that a roster's file has not retired. It goes by a digest that the
// caller trusts, and so needs neither that ledger's genesis nor its authority.
func CardsInForce(data []byte, trusted digest.Hash) ([]Card, error) {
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
	return slices.DeleteFunc(r.Cards, func(c Card) bool { return c.Retired() }), nil
}
