package client

import (
	"bytes"
	"context"
	"errors"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/fate"
)

// An Order is a trade as its caller means it, whichever keys the two parties have.
type Order struct {
	// Reference is the order's key. It names this one order of the member for ever. See [NewKey] and [KeyTime].
	Reference string
	// Typed says that the key is text from a person, a file or a header, so that its [BareKey] is meant.
	// Otherwise a key that is not bare is ErrMalformed.
	Typed bool

	// To is the counterparty's name on the roster. If it is empty, Address names the counterparty.
	To      string
	Address Address

	// Body returns the trade for the parties' addresses. It must depend on nothing else, because it is called
	// again with the addresses of a saved trade, to tell a repeat from another order.
	Body func(from, to Address) ([]byte, error)

	// Check, unless it is nil, runs before a trade is sent, and may refuse it, as for a deadline that has
	// passed. Its error is returned only once the key is proven to have no trade.
	Check func(ctx context.Context) error

	accepts *fate.Offer        // or nil; a trade that accepts this offer is the order, whichever key of its maker signed it
	drafted func(*share.Draft) // or nil; is given each draft before it is sent
}

func (o *Order) checkFields() error {
	switch {
	case o.Body == nil:
		return code.Malformed.Errorf("the order has no Body")
	case o.To == "" && o.Address == Address{}:
		return code.Malformed.Errorf("the order names no counterparty")
	case o.To != "" && o.Address != Address{}:
		return code.Malformed.Errorf("the order names its counterparty both by name and by address; give one")
	}
	return nil
}

// steadyBody calls Body twice, and refuses one that varies: the order's own repeat would be taken for another order.
func (o *Order) steadyBody(from, to Address) ([]byte, error) {
	first, err := o.Body(from, to)
	if err != nil {
		return nil, err
	}
	first = bytes.Clone(first) // Body may fill one buffer
	second, err := o.Body(from, to)
	if err == nil && !bytes.Equal(first, second) {
		err = code.Malformed.Errorf("the order's Body gives other bytes each time, so a repeat could not be recognised; make times and random values once, outside it")
	}
	return first, err
}

// IsFinal reports whether an error of Place, of an Outbox or of package deal settles its order. Such an error comes with
// the receipt of the key's trade, unless it is an offer's or a draft's expiry. After any other error nothing is
// claimed, since an earlier call may have saved the order: mend the request if need be, and repeat it under the same key.
func IsFinal(err error) bool {
	_, pending := errors.AsType[*PendingError](err)
	return !pending && code.Of(err).Final()
}
