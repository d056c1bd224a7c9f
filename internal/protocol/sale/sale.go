// Package sale is the encoding of an energy trade, which the public package energy
// documents. It lies below the SDK, so that the SDK can refuse a sale that could never settle.
package sale

import (
	"bytes"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
)

// Limits on a Trade.
const (
	MaxPrice    = 1_000_000_000
	MaxAmountWh = 1_000_000_000
	MaxNote     = 4096
	LastSecond  = 253402300799 // of the year 9999
)

const (
	magic   = "ENRG"
	version = 1
)

// A Trade has the fields of energy.Trade.
type Trade struct {
	Seller, Buyer sign.PublicKey
	Price         int64
	AmountWh      uint64
	Start, End    time.Time
	Note          string
}

// Decode returns the sale in a body, if it holds a valid one.
func Decode(body []byte) (*Trade, error) {
	t := new(Trade)
	if err := wire.Unmarshal(body, t); err != nil {
		return nil, err
	}
	return t, t.Check()
}

// Between reports whether the seller and the buyer are these two, in either order.
func (t *Trade) Between(a, b sign.PublicKey) bool {
	return t.Seller == a && t.Buyer == b || t.Seller == b && t.Buyer == a
}

// CheckBody refuses a body that begins as a sale does, but that settlement would
// not count as one between its author and its counterparty. Any other body passes.
func CheckBody(body []byte, author, to sign.PublicKey) error {
	if !bytes.HasPrefix(body, append([]byte(magic), version)) {
		return nil
	}
	t, err := Decode(body)
	if err != nil {
		return code.Malformed.Errorf("the body begins as an energy trade, but can never settle: %v", err)
	}
	if !t.Between(author, to) {
		return code.Malformed.Errorf("the energy trade can never settle (wrong_parties): it names %v and %v, but its author has the key %v "+
			"and its counterparty %v; build the body with those, since your roster may be out of date", t.Seller, t.Buyer, author, to)
	}
	return nil
}

// Check requires two parties, and holds the sale to the limits.
func (t *Trade) Check() error {
	if t.Seller == t.Buyer {
		return errors.New("the seller is the buyer")
	}
	return t.CheckLimits()
}

// CheckLimits checks all but the parties.
func (t *Trade) CheckLimits() error {
	switch {
	case t.Price < -MaxPrice || t.Price > MaxPrice:
		return fmt.Errorf("the price is further than %d from zero", MaxPrice)
	case t.AmountWh == 0 || t.AmountWh > MaxAmountWh:
		return fmt.Errorf("the amount is not from 1 to %d Wh", MaxAmountWh)
	case t.Start.Unix() < 0 || t.End.Unix() > LastSecond || t.Start.Unix() >= t.End.Unix():
		return errors.New("the delivery does not start before it ends, within the years 1970 to 9999")
	case t.Start.Nanosecond() != 0 || t.End.Nanosecond() != 0:
		return errors.New("the delivery is not in whole seconds")
	case len(t.Note) > MaxNote || !utf8.ValidString(t.Note):
		return fmt.Errorf("the note is not UTF-8 of at most %d bytes", MaxNote)
	}
	return nil
}

func (t *Trade) Code(c *wire.Codec) {
	kind := []byte(magic)
	c.Fixed(kind)
	if string(kind) != magic {
		c.Fail("it does not begin with %s", magic)
	}
	c.Version(version)
	t.Seller.Code(c)
	t.Buyer.Code(c)
	price, start, end := uint64(t.Price), uint64(t.Start.Unix()), uint64(t.End.Unix())
	for _, field := range []*uint64{&price, &t.AmountWh, &start, &end} {
		c.U64(field)
	}
	c.String(&t.Note, MaxNote)
	if c.Decoding() {
		t.Price, t.Start, t.End = int64(price), time.Unix(int64(start), 0).UTC(), time.Unix(int64(end), 0).UTC()
	}
}
