package client

import (
	"context"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
)

// An Order is a trade as its caller means it, whichever keys the two parties have.
type Order struct {
	Reference string
	To        string
	Address   Address
	Body      func(from, to Address) ([]byte, error)
	Typed     bool
	Check     func(context.Context) error
}

var errNoOrderKeys = code.OldLedger.Errorf("this build cannot save under a key")

func (m *Member) Place(context.Context, Order) (*Receipt, bool, error) {
	return nil, false, errNoOrderKeys
}
func (m *Member) Outcome(context.Context, Order) (*Receipt, error)   { return nil, errNoOrderKeys }
func (m *Member) Withdraw(context.Context, string) (*Receipt, error) { return nil, errNoOrderKeys }
func (m *Member) OrderID(string) (ID, error)                         { return ID{}, errNoOrderKeys }
func (m *Member) Clock() (time.Time, bool)                           { return m.ledger.now(), false }

// IsFinal reports whether an error ends its order.
func IsFinal(err error) bool {
	return slices.Contains([]Code{code.Replayed, code.Ended, code.WrittenOff, code.ExpiredOffer}, code.Of(err))
}

// keysOf returns those of the member's present or former keys that have a signing key, or nil.
func (m *Member) keysOf(signing PublicKey) *Keys {
	for _, keys := range m.allKeys() {
		if keys.Address().Sign == signing {
			return keys
		}
	}
	return nil
}

// markIn returns the mark of a trade, or nil if the member did not make it with one.
func (m *Member) markIn(t *share.Trade) *share.Mark {
	keys := m.keysOf(t.Author)
	if keys == nil {
		return nil
	}
	mark, ok := keys.MarkOf(t)
	if !ok {
		return nil
	}
	return &mark
}
