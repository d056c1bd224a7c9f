package client

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
)

// This file decides what becomes of an order, and makes no call. place.go gathers the facts.
// docs/spec/order-keys.md gives the rule, and says why it leaves a key at most one trade that binds.

// mayOrder returns the member's card, or why no order of this key may be saved under the basis.
// A later basis may allow it, so the caller proves the tip before it believes a refusal. ErrTooEarly comes with the card.
func mayOrder(b basis, own Address, key orderKey) (Card, error) {
	if err := b.checkVersion(); err != nil {
		return Card{}, err
	}
	card, inForce := b.holds(own)
	switch {
	case b.retired(card):
		return Card{}, errOwnCardRetired
	case !inForce:
		return Card{}, errOwnCardUnlisted
	case !key.ripeAt(blockTime(b.header)):
		return card, key.errTooEarly("the ledger's time", blockTime(b.header))
	}
	return card, nil
}

var errOwnCardUnlisted = code.UnknownMember.Errorf("this member's key is not on the roster in force; have its card admitted, and repeat the order")

var errOwnCardRetired = code.UnknownMember.Errorf("this profile's key has been retired, and an earlier call may have saved the order; " +
	"repeat it under the same key with the profile that has the member's new key")

// counterpartyOf returns the address to which an order goes under the basis.
func counterpartyOf(b basis, o *Order) (Address, error) {
	if o.To != "" {
		card, ok := b.roster.Holder(o.To, b.number())
		if !ok {
			return Address{}, code.UnknownMember.Errorf("%q is not on the roster in force; check the name", o.To)
		}
		return card.Address, nil
	}
	card, inForce := b.holds(o.Address)
	switch {
	case b.retired(card):
		return Address{}, code.UnknownMember.Errorf("the counterparty's address has been retired; resolve %q again, and repeat the order", card.Name)
	case !inForce:
		return Address{}, code.UnknownMember.Errorf("the counterparty's address is not on the roster in force; check it")
	}
	return o.Address, nil
}

// A retiredCard is one that the member had before its present one.
type retiredCard struct {
	Card
	retiredAt time.Time // of the first block that it did not hold in, or of a later one if that shows that it cannot have saved the key
}

// mayHaveSaved reports whether a card can have saved a dated key. It saved none
// that was not ripe at a block in which it held, and blocks' times never fall.
func (c retiredCard) mayHaveSaved(key orderKey) bool { return key.ripeAt(c.retiredAt) }

// cardsToAsk returns the retired cards in whose slots the key may have a trade, the oldest first.
// A key with no time skips those before first, which is zero or else must be one of the member's cards.
func cardsToAsk(retired []retiredCard, own Card, key orderKey, first PublicKey) ([]retiredCard, error) {
	if key.dated {
		return slices.DeleteFunc(slices.Clone(retired), func(c retiredCard) bool { return !c.mayHaveSaved(key) }), nil
	}
	from := slices.IndexFunc(retired, func(c retiredCard) bool { return c.Sign == first })
	switch {
	case first == PublicKey{}:
		return retired, nil
	case first == own.Sign:
		return nil, nil
	case from < 0:
		return nil, code.BadConfig.Errorf("first_card: %v is neither the key of %s nor one that it had before; remove the setting, and set it again", first, own.Name)
	}
	return retired[from:], nil
}

// errLostKey refuses an order whose slot under a retired card cannot be computed.
func errLostKey(c retiredCard, key orderKey) error {
	advice := "give a new order a dated key, as `sealed key` prints, or set first_card"
	if key.dated {
		advice = "date a new order after " + c.retiredAt.Add(KeyLead).Format(keyTimeLayout)
	}
	return code.LostKey.Errorf("the order may have been saved with the member's former key %v, which this profile lacks. "+
		"Put that key in the profile's folder former, or ask the counterparty or the office whether the order was saved; %s", c.Sign, advice)
}

// A finding is what is known of the trade that a key has.
type finding struct {
	id      ID
	trade   *Trade  // nil if it cannot be read
	unread  error   // why not: ErrMalformedTrade, ErrWrittenOff or errForeign
	parties Parties // of the trade, if it was read
	isOrder bool    // this call made the trade from the order
}

// errForeign stands for a trade in a card's slot that the card did not make. Only a thief of its seed can put one there.
var errForeign = errors.New("it is not this member's")

// errEnded is the answer for a key whose trade binds nobody.
func errEnded(id ID, why any) error {
	return code.Ended.Errorf("the key has trade %v, which binds nobody (%v), and can have no other; if the order is still wanted, give it a new key", id, why)
}

// judgeOrder returns nil if the trade is the order, or else an error that IsFinal. It fails, and claims
// nothing, if the order's body cannot be made. The counterparty is the name that the order means.
func judgeOrder(f finding, o *Order, counterparty string) (verdict, failure error) {
	switch {
	case errors.Is(f.unread, code.WrittenOff):
		return code.WrittenOff.Errorf("the key has trade %v, which is written off and cannot be read. It may be this order, so ask the counterparty", f.id), nil
	case f.unread != nil:
		return errEnded(f.id, f.unread), nil
	case f.parties.Refusal != "":
		return errEnded(f.id, f.parties.Refusal), nil
	case f.isOrder:
		return nil, nil
	case f.parties.To != counterparty:
		return code.Replayed.Errorf("the key already has trade %v, which binds, with %s; read it, and give another order a new key", f.id, f.parties.To), nil
	}
	body, err := o.Body(f.trade.From, f.trade.To)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(body, f.trade.Body) {
		return code.Replayed.Errorf("the key already has trade %v, which binds, with another body; read it, and give another order a new key", f.id), nil
	}
	return nil, nil
}
