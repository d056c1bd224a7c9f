// Package deal is a sale of energy that both parties have signed.
//
// One party calls [Propose], and hands the [Offer] to the other by the market's own means. The
// other calls [Accept], which saves the offer as one trade under its own signature. The two can
// take a deal back with [ProposeCancel] and Accept, and the office can with [Void]. The office can
// also lower the amount that is billed, with [Adjust].
//
// [Judge] says what a saved trade is, from that trade and the roster alone. A deal is owed once,
// however many trades accept it, unless a cancellation or a void to each of its parties is saved too.
// The order of those trades does not matter. docs/spec/deals.md has the bytes.
package deal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/fate"
	"tidewater.example/sealed/internal/protocol/sale"
)

// MaxDelivery bounds the time from a deal's Start to its End, and so the intervals that it is spread over.
// The limits on its price, amount and note are those of package energy.
const MaxDelivery = 366 * 24 * time.Hour

// Terms are what the parties agree on. They name the parties as the roster
// does, so a deal stays theirs, and can be cancelled, after their keys are replaced.
type Terms struct {
	Seller   string    `json:"seller"`
	Buyer    string    `json:"buyer"`
	Price    int64     `json:"price_millionths_per_kwh"` // below zero the seller pays
	AmountWh uint64    `json:"amount_wh"`
	Start    time.Time `json:"start"` // of delivery; all times are in whole seconds
	End      time.Time `json:"end"`
	Expires  time.Time `json:"expires"` // only a block dated before this can accept the deal
	Nonce    Nonce     `json:"nonce"`
	Note     string    `json:"note,omitempty"`

	// Extensions is a CBOR map of the fields that this build does not know. They are
	// signed and are part of the ID, and by the format's rule they never change what is owed.
	Extensions []byte `json:"extensions,omitempty"`
}

// A Nonce tells apart two deals whose other terms are equal.
type Nonce [12]byte

func (n Nonce) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, n[:]), nil }
func (n *Nonce) UnmarshalText(text []byte) error { return wire.FromHex(n[:], text) }

// An ID names a deal on one ledger. Its text form is 64 hexadecimal digits. It begins
// with the deal's expiry, so that new IDs fall together in a database's index.
type ID [32]byte

func (id ID) String() string                   { return hex.EncodeToString(id[:]) }
func (id ID) MarshalText() ([]byte, error)     { return []byte(id.String()), nil }
func (id *ID) UnmarshalText(text []byte) error { return wire.FromHex(id[:], text) }

// Expires returns the expiry of the deal's terms, if that is before the year 2106.
func (id ID) Expires() time.Time { return unix(int64(binary.BigEndian.Uint32(id[:]))) }

func newID(ledger digest.Hash, expires time.Time, encodedTerms []byte) ID {
	return ID(fate.DealID(ledger, expires, encodedTerms))
}

// idOn returns the ID of terms that have been checked.
func (t *Terms) idOn(l *client.Ledger) ID {
	encoded, _ := t.encode()
	return newID(l.ID(), t.Expires, encoded)
}

// Value returns what the buyer owes the seller, exactly, in billionths of the currency.
func (t *Terms) Value() int64 { return t.Price * int64(t.AmountWh) }

// other returns the party that is not the named one, or "" if that is no party.
func (t *Terms) other(name string) string {
	switch name {
	case t.Seller:
		return t.Buyer
	case t.Buyer:
		return t.Seller
	}
	return ""
}

func (t *Terms) check() error {
	if err := cmp.Or(committee.CheckName(t.Seller), committee.CheckName(t.Buyer)); err != nil {
		return fmt.Errorf("a party's name %w", err)
	}
	switch {
	case t.Seller == t.Buyer:
		return errors.New("the seller is the buyer")
	case t.End.Sub(t.Start) > MaxDelivery:
		return errors.New("the delivery is longer than 366 days")
	}
	sold := sale.Trade{Price: t.Price, AmountWh: t.AmountWh, Start: t.Start, End: t.End, Note: t.Note}
	return cmp.Or(sold.CheckLimits(), checkExpiry(t.Expires))
}

func checkExpiry(t time.Time) error {
	if t.Unix() <= 0 || t.Unix() > sale.LastSecond || t.Nanosecond() != 0 {
		return errors.New("the expiry is not a whole second within the years 1970 to 9999")
	}
	return nil
}

// termsMap is Terms as a CBOR map. Keys above lastKnownKey are extensions.
type termsMap struct {
	Seller   string `cbor:"1,keyasint"`
	Buyer    string `cbor:"2,keyasint"`
	Price    int64  `cbor:"3,keyasint"`
	AmountWh uint64 `cbor:"4,keyasint"`
	Start    int64  `cbor:"5,keyasint"`
	End      int64  `cbor:"6,keyasint"`
	Expires  int64  `cbor:"7,keyasint"`
	Nonce    Nonce  `cbor:"8,keyasint"`
	Note     string `cbor:"9,keyasint,omitempty"`
}

const (
	lastKnownKey = 9
	maxFields    = 64
	maxTerms     = 8 << 10 // bytes, so that a cancellation or a void of any deal fits in a trade
)

var (
	encoder, _ = cbor.CoreDetEncOptions().EncMode()
	decoder, _ = cbor.DecOptions{MaxMapPairs: maxFields, MaxArrayElements: 16, MaxNestedLevels: 4, TagsMd: cbor.TagsForbidden}.DecMode()

	errNotCanonical = errors.New("it is not in deterministic CBOR, or lacks a field")
)

func mustEncode(v any) []byte {
	data, err := encoder.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("deal: integers and strings did not encode: %v", err))
	}
	return data
}

// encode returns the one encoding of valid terms.
func (t *Terms) encode() ([]byte, error) {
	if err := t.check(); err != nil {
		return nil, err
	}
	data := mustEncode(&termsMap{t.Seller, t.Buyer, t.Price, t.AmountWh, t.Start.Unix(), t.End.Unix(), t.Expires.Unix(), t.Nonce, t.Note})
	if len(t.Extensions) == 0 {
		return data, nil
	}
	var fields map[uint64]cbor.RawMessage
	if !bytes.Equal(extensionsOf(t.Extensions), t.Extensions) {
		return nil, errors.New("the extensions are not a deterministic CBOR map from keys of 10 to 2^63-1 to integers or strings")
	}
	if err := cmp.Or(decoder.Unmarshal(data, &fields), decoder.Unmarshal(t.Extensions, &fields)); err != nil {
		return nil, err
	}
	data = mustEncode(fields)
	if len(fields) > maxFields || len(data) > maxTerms {
		return nil, fmt.Errorf("the terms have over %d fields or %d bytes", maxFields, maxTerms)
	}
	return data, nil
}

// extensionsOf returns those fields of a map that may be extensions, or nil if there are none.
func extensionsOf(data []byte) []byte {
	var fields map[uint64]any
	if decoder.Unmarshal(data, &fields) != nil {
		return nil
	}
	maps.DeleteFunc(fields, func(key uint64, value any) bool {
		switch value.(type) {
		case uint64, int64, string, []byte:
			return key <= lastKnownKey || key > math.MaxInt64 // decodeTerms reads no higher key
		}
		return true
	})
	if len(fields) == 0 {
		return nil
	}
	return mustEncode(fields)
}

// decodeTerms takes exactly the bytes that encode gives. A second spelling would have a second ID.
func decodeTerms(data []byte) (*Terms, error) {
	var m termsMap
	if err := decoder.Unmarshal(data, &m); err != nil {
		return nil, err
	}
	t := &Terms{m.Seller, m.Buyer, m.Price, m.AmountWh, unix(m.Start), unix(m.End), unix(m.Expires), m.Nonce, m.Note, nil}
	again, err := t.encode()
	if err == nil && !bytes.Equal(again, data) {
		t.Extensions = extensionsOf(data)
		again, err = t.encode()
	}
	if err == nil && !bytes.Equal(again, data) {
		err = errNotCanonical
	}
	return t, err
}

func unix(seconds int64) time.Time { return time.Unix(seconds, 0).UTC() }
