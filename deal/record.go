package deal

import (
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/crypto/group"
)

// A Record is a trade and its verdict, as `sealed settle`, `inbox` and `verify` print them in JSON.
type Record struct {
	Position uint64           `json:"position"`
	ID       client.ID        `json:"id"`
	Time     time.Time        `json:"time"`
	Kind     energy.Kind      `json:"kind,omitempty"`
	Refusal  client.Refusal   `json:"refusal,omitempty"`
	Author   client.PublicKey `json:"author,omitzero"`
	To       client.PublicKey `json:"to,omitzero"`
	ToRead   group.Encoded    `json:"to_read,omitzero"`

	AuthorName string `json:"author_name,omitempty"`
	ToName     string `json:"to_name,omitempty"`
	*OneSided
	Deal *Details `json:"deal,omitempty"`

	Data      []byte `json:"data"`
	Malformed bool   `json:"malformed,omitempty"` // its author encrypted junk
}

// OneSided is the part of a Record that only an energy trade has.
type OneSided struct {
	Seller   string    `json:"seller"`
	Buyer    string    `json:"buyer"`
	Price    int64     `json:"price_millionths_per_kwh"`
	AmountWh uint64    `json:"amount_wh"`
	Start    time.Time `json:"start"`
	End      time.Time `json:"end"`
}

// Details is the part of a Record that accepts, cancels, voids or adjusts a deal. It is kept apart from OneSided,
// which a program may sum record by record, because a deal counts once for all its records.
type Details struct {
	ID ID `json:"id"`
	*Terms
	Reason string `json:"reason,omitempty"`
	Ends   bool   `json:"ends,omitempty"`

	Adjustment *Adjustment `json:"adjustment,omitempty"`
}

// TermsOn returns the terms of details that have been kept as JSON, if they are still those of the deal that they name on that ledger.
// A member can so cancel a deal that it has heard of, without reading its trade.
func (d *Details) TermsOn(l *client.Ledger) (*Terms, error) {
	if d == nil || d.Terms == nil {
		return nil, client.ErrMalformed.Errorf("that holds no deal's terms; give a deal as the inbox has it")
	}
	encoded, err := d.encode()
	if err != nil || newID(l.ID(), d.Expires, encoded) != d.ID {
		return nil, client.ErrMalformed.Errorf("the terms are not those of deal %v on this ledger; give the deal as the inbox has it", d.ID)
	}
	return d.Terms, nil
}

// NewRecord returns the record of a trade with its verdict.
func NewRecord(t *client.Trade, v Verdict) Record {
	r := Record{
		Position: t.Position, ID: t.ID, Time: t.Time.UTC(), Kind: v.Kind, Refusal: v.Refusal,
		Author: t.Author, To: t.To.Sign, ToRead: t.To.Read, AuthorName: v.Author, ToName: v.To,
		Data: t.Body, Malformed: t.Malformed,
	}
	if e := v.Trade; e != nil {
		r.OneSided = &OneSided{v.Seller, v.Buyer, e.Price, e.AmountWh, e.Start, e.End}
	}
	if v.Terms != nil {
		r.Deal = &Details{v.Deal, v.Terms, v.Reason, v.Ends, v.Adjustment}
	}
	if r.Data == nil {
		r.Data = []byte{} // so that data is always base64, and never null
	}
	return r
}
