package deal

import (
	"bytes"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/fxamacker/cbor/v2"

	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/fate"
)

// The kinds of trade that this package adds to those of package energy.
const (
	KindDeal   energy.Kind = "deal"   // accepts a deal
	KindCancel energy.Kind = "cancel" // both parties take a deal back
	KindVoid   energy.Kind = "void"   // the office tells one party that a deal is void
	KindAdjust energy.Kind = "adjust" // the office tells one party that a deal is billed for another amount
)

// MaxReason bounds the bytes of the reason for a void or an adjustment.
const MaxReason = 1024

// A body is what a trade of those kinds holds. It leaves out the ledger and the offer's key, which
// the trade itself gives. So a deal with no note is in the smallest size class, however long its names are.
type body struct {
	Kind      energy.Kind     `cbor:"0,keyasint"`
	Terms     cbor.RawMessage `cbor:"1,keyasint"`
	Signature []byte          `cbor:"2,keyasint,omitempty"` // of the offer, by the trade's counterparty
	Expires   int64           `cbor:"3,keyasint,omitempty"` // of an offer to cancel
	Reason    string          `cbor:"4,keyasint,omitempty"` // of a void or an adjustment
	Revision  uint64          `cbor:"5,keyasint,omitempty"` // of an adjustment
	AmountWh  uint64          `cbor:"6,keyasint,omitempty"` // of an adjustment
}

// claimsDeal reports whether data begins as a body does: a short map whose key 0 has one of the kinds.
func claimsDeal(data []byte) bool {
	if len(data) == 0 || data[0] < 0xa1 || data[0] > 0xb7 {
		return false
	}
	begins := func(kind string) bool { return bytes.HasPrefix(data[1:], []byte(kind)) }
	return begins("\x00\x64deal") || begins("\x00\x66cancel") || begins("\x00\x64void") || begins("\x00\x66adjust")
}

func decodeBody(data []byte) (*body, *Terms, error) {
	b := new(body)
	if err := decoder.Unmarshal(data, b); err != nil {
		return nil, nil, err
	}
	terms, err := decodeTerms(b.Terms)
	if err == nil {
		err = b.checkWith(terms)
	}
	if err == nil && !bytes.Equal(mustEncode(b), data) {
		err = errNotCanonical
	}
	return b, terms, err
}

// byOffice reports whether the body is of a kind that the office saves, and that no party signs.
func (b *body) byOffice() bool { return b.Kind == KindVoid || b.Kind == KindAdjust }

var errOtherFields = errors.New("its fields are not those of its kind")

// checkWith requires the fields of the body's kind, and no others.
func (b *body) checkWith(terms *Terms) error {
	signed := len(b.Signature) == len(sign.Signature{}) && b.Reason == ""
	switch {
	case b.Kind != KindAdjust && (b.Revision != 0 || b.AmountWh != 0):
		return errOtherFields
	case b.Kind == KindDeal && signed && b.Expires == 0:
		return nil
	case b.Kind == KindCancel && signed:
		return checkExpiry(unix(b.Expires))
	case !b.byOffice() || len(b.Signature) > 0 || b.Expires != 0:
		return errOtherFields
	case b.Reason == "" || len(b.Reason) > MaxReason || !utf8.ValidString(b.Reason):
		return fmt.Errorf("the reason is not UTF-8 of 1 to %d bytes", MaxReason)
	case b.Kind == KindAdjust && (b.Revision == 0 || b.Revision > MaxRevision):
		return fmt.Errorf("the revision is not from 1 to %d", MaxRevision)
	case b.AmountWh > terms.AmountWh:
		return fmt.Errorf("%d Wh is more than the %d Wh that the parties signed", b.AmountWh, terms.AmountWh)
	}
	return nil
}

// offered returns what the maker of an offer signs.
func offered(kind energy.Kind, id ID, deadline time.Time) digest.Hash {
	return fate.Offer{Deal: digest.Hash(id), Cancels: kind == KindCancel, Deadline: deadline}.Digest()
}
