package deal

import (
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/strictjson"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
)

// The codes with which an offer is refused. One that was accepted before gets client.ErrReplayed.
const (
	ErrBadOffer     = code.BadOffer     // it is damaged or altered, or its key is not its maker's
	ErrExpiredOffer = code.ExpiredOffer // its deadline has passed
	ErrForeignOffer = code.ForeignOffer // it is meant for another member or ledger
)

// MaxOffer is well over the size of any offer as JSON.
const MaxOffer = 128 << 10

const offerVersion = 1

// An Offer is one party's signature on a deal, or on its cancellation. It travels as JSON, and shows its
// terms to whoever gets it. Only the other party can accept it, and it cannot be withdrawn before its Deadline.
type Offer struct {
	Version int         `json:"version"`
	Kind    energy.Kind `json:"kind"` // KindDeal or KindCancel
	Ledger  digest.Hash `json:"ledger"`
	Deal    ID          `json:"deal"`
	Terms
	CancelBy  time.Time        `json:"cancel_by,omitzero"` // the expiry of an offer to cancel
	Maker     string           `json:"maker"`              // the party that has signed
	Key       client.PublicKey `json:"key"`
	Signature sign.Signature   `json:"signature"`
}

// ParseOffer reads an offer's JSON, and checks it as [Offer.Body] does.
func ParseOffer(data []byte) (*Offer, error) {
	o := new(Offer)
	if err := strictjson.Unmarshal(data, o); err != nil {
		return nil, ErrBadOffer.Errorf("not in the form of an offer (%v); get the original", err)
	}
	if _, err := o.Body(); err != nil {
		return nil, err
	}
	return o, nil
}

// Taker returns the name of the party that may accept the offer.
func (o *Offer) Taker() string { return o.other(o.Maker) }

// Deadline returns the time from which no block can accept the offer.
func (o *Offer) Deadline() time.Time {
	if o.Kind == KindCancel {
		return o.CancelBy
	}
	return o.Expires
}

// Sign completes an offer that has its Kind, Ledger, Terms, Maker and any CancelBy. It looks at
// neither the clock nor the roster, so most callers want [Propose] or [ProposeCancel].
func (o *Offer) Sign(keys *client.Keys) error {
	o.Version, o.Key = offerVersion, keys.Address().Sign
	b, err := o.body(client.ErrMalformed)
	if err != nil {
		return err
	}
	o.Deal = newID(o.Ledger, o.Expires, b.Terms)
	o.Signature = keys.Signer().Sign(offered(o.Kind, o.Deal, o.Deadline()))
	if o.Signature != (sign.Signature{}) { // Sign has verified any other
		o.noteVerified(keys)
	}
	return nil
}

// noteVerified spares a party a second check of the offer's signature when it hears of the trade.
func (o *Offer) noteVerified(party *client.Keys) {
	share.CheckedBy(party).Note(o.Key, offered(o.Kind, o.Deal, o.Deadline()), o.Signature)
}

// Body returns what the taker saves, with the maker as the counterparty, to accept the offer. It checks
// that the offer is as its Key signed it, and not whose key that is, so most callers want [Accept].
func (o *Offer) Body() ([]byte, error) {
	b, err := o.body(ErrBadOffer)
	if err != nil {
		return nil, err
	}
	if o.Deal != newID(o.Ledger, o.Expires, b.Terms) || !o.Key.Verify(offered(o.Kind, o.Deal, o.Deadline()), o.Signature) {
		return nil, ErrBadOffer.Errorf("the offer has been altered since it was signed; get the original")
	}
	return mustEncode(b), nil
}

// body refuses, with the given code, an offer that no signature could make valid.
func (o *Offer) body(refusal client.Code) (*body, error) {
	switch {
	case o.Version != offerVersion:
		return nil, refusal.Errorf("the offer's version is %d, but this build reads %d", o.Version, offerVersion)
	case o.Kind != KindDeal && o.Kind != KindCancel:
		return nil, refusal.Errorf("the offer's kind is %q, and neither %s nor %s", o.Kind, KindDeal, KindCancel)
	case o.Taker() == "":
		return nil, refusal.Errorf("the offer's maker, %q, is neither its seller nor its buyer", o.Maker)
	}
	terms, err := o.encode()
	b := &body{Kind: o.Kind, Terms: terms, Signature: o.Signature[:]}
	if err == nil && !o.CancelBy.IsZero() {
		b.Expires, err = o.CancelBy.Unix(), checkExpiry(o.CancelBy)
	}
	if err == nil {
		err = b.checkWith(&o.Terms)
	}
	if err != nil {
		return nil, refusal.Errorf("the offer is not valid: %v", err)
	}
	return b, nil
}

// VoidBody returns what the office saves to each party to void a deal. Most callers want [Void].
func VoidBody(terms *Terms, reason string) ([]byte, error) {
	encoded, err := terms.encode()
	b := &body{Kind: KindVoid, Terms: encoded, Reason: reason}
	if err == nil {
		err = b.checkWith(terms)
	}
	if err != nil {
		return nil, client.ErrMalformed.Errorf("the void is not valid: %v", err)
	}
	return mustEncode(b), nil
}
