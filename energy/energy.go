// Package energy is the typed trade of power that members put in the body of a
// sealed trade. To the ledger it is bytes like any others.
//
// Each trade has exactly one encoding, with integers in big-endian order:
//
//	bytes  field
//	    4  "ENRG"
//	    1  version, 1
//	   32  seller's signing key
//	   32  buyer's signing key
//	    8  price, signed, in millionths of the currency for a kWh
//	    8  amount, in Wh
//	    8  start of delivery, in Unix seconds
//	    8  end of delivery, likewise
//	    4  length of the note
//	    …  note, in UTF-8
//
// testdata/trades.json has vectors, and encodings that must be refused.
package energy

import (
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
)

// Limits on a Trade. Together they keep its Value within an int64.
const (
	MaxPrice    = 1_000_000_000 // either side of zero
	MaxAmountWh = 1_000_000_000
	MaxNote     = 4096 // bytes
)

const (
	magic      = "ENRG"
	lastSecond = 253402300799 // of the year 9999
)

// A Trade is a sale of energy, to be delivered from Start until End.
type Trade struct {
	Seller, Buyer client.PublicKey
	Price         int64 // millionths of the currency for a kWh; below zero the seller pays
	AmountWh      uint64
	Start, End    time.Time // in whole seconds
	Note          string
}

// Value returns what the buyer owes the seller, exactly, in billionths of the currency.
func (t *Trade) Value() int64 { return t.Price * int64(t.AmountWh) }

// MarshalBinary returns the body to submit.
func (t *Trade) MarshalBinary() ([]byte, error) {
	if err := t.check(); err != nil {
		return nil, client.ErrMalformed.Errorf("energy trade: %v", err)
	}
	return wire.Marshal((*encoding)(t)), nil
}

// UnmarshalBinary reverses MarshalBinary. It cannot know who wrote the body: see Judge.
func (t *Trade) UnmarshalBinary(body []byte) error {
	var decoded Trade
	err := wire.Unmarshal(body, (*encoding)(&decoded))
	if err == nil {
		err = decoded.check()
	}
	if err != nil {
		return client.ErrMalformed.Errorf("not an energy trade: %v", err)
	}
	*t = decoded
	return nil
}

func (t *Trade) check() error {
	switch {
	case t.Seller == t.Buyer:
		return errors.New("the seller is the buyer")
	case t.Price < -MaxPrice || t.Price > MaxPrice:
		return fmt.Errorf("the price is further than %d from zero", MaxPrice)
	case t.AmountWh == 0 || t.AmountWh > MaxAmountWh:
		return fmt.Errorf("the amount is not from 1 to %d Wh", MaxAmountWh)
	case t.Start.Unix() < 0 || t.End.Unix() > lastSecond || t.Start.Unix() >= t.End.Unix():
		return errors.New("the delivery does not start before it ends, within the years 1970 to 9999")
	case t.Start.Nanosecond() != 0 || t.End.Nanosecond() != 0:
		return errors.New("the delivery is not in whole seconds")
	case len(t.Note) > MaxNote || !utf8.ValidString(t.Note):
		return fmt.Errorf("the note is not UTF-8 of at most %d bytes", MaxNote)
	}
	return nil
}

// encoding keeps Code out of Trade's public methods.
type encoding Trade

func (t *encoding) Code(c *wire.Codec) {
	kind := []byte(magic)
	if c.Fixed(kind); string(kind) != magic {
		c.Fail("it does not begin with %s", magic)
	}
	c.Version(1)
	t.Seller.Code(c)
	t.Buyer.Code(c)
	price, start, end := uint64(t.Price), uint64(t.Start.Unix()), uint64(t.End.Unix())
	for _, field := range []*uint64{&price, &t.AmountWh, &start, &end} {
		c.U64(field)
	}
	if c.String(&t.Note, MaxNote); c.Decoding() {
		t.Price, t.Start, t.End = int64(price), time.Unix(int64(start), 0).UTC(), time.Unix(int64(end), 0).UTC()
	}
}
