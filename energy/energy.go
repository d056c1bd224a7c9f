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
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/sale"
)

// Limits on a Trade. Together they keep its Value within an int64.
const (
	MaxPrice    = sale.MaxPrice    // 1,000,000,000, either side of zero
	MaxAmountWh = sale.MaxAmountWh // 1,000,000,000
	MaxNote     = sale.MaxNote     // 4,096 bytes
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
	if err := (*sale.Trade)(t).Check(); err != nil {
		return nil, client.ErrMalformed.Errorf("energy trade: %v", err)
	}
	return wire.Marshal((*sale.Trade)(t)), nil
}

// UnmarshalBinary reverses MarshalBinary. It cannot know who wrote the body: see Judge.
func (t *Trade) UnmarshalBinary(body []byte) error {
	decoded, err := sale.Decode(body)
	if err != nil {
		return client.ErrMalformed.Errorf("not an energy trade: %v", err)
	}
	*t = Trade(*decoded)
	return nil
}
