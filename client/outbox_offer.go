package client

import (
	"context"
	"errors"
	"time"

	"tidewater.example/sealed/internal/base/code"
)

// An Acceptance holds what an outbox must know of the offer that a Request accepts. Package deal fills it in.
type Acceptance struct {
	Kind      string    `json:"kind"`      // of the offer
	Key       PublicKey `json:"key"`       // that signed it, which the counterparty must hold
	Taker     string    `json:"taker"`     // the only member that may accept it
	Deadline  time.Time `json:"deadline"`  // from which no block can accept it
	Reference string    `json:"reference"` // under which it is accepted by a caller with no dated key
}

// checkOpen runs before a new draft is sent. Place returns its refusal only once it has then found the key's slot empty.
// A block at or past the deadline comes before that look-up, so no earlier attempt can still be saved in time.
func (a *Acceptance) checkOpen(ctx context.Context, m *Member) error {
	name, err := m.Name(ctx)
	if err != nil {
		return err
	} else if name != a.Taker {
		return code.ForeignOffer.Errorf("the offer is for %s, so %s cannot accept it", a.Taker, name)
	}
	if now, _ := m.Clock(); now.Before(a.Deadline) {
		return nil
	}
	// This clock may be fast, and the ledger's time decides.
	now, err := m.Now(ctx)
	if err != nil || now.Before(a.Deadline) {
		return err
	}
	if _, err := m.EndAfter(ctx, a.Deadline); err != nil {
		return err
	}
	return code.ExpiredOffer.Errorf("the offer expired at %s, and this machine's clock says %s; a new offer is needed",
		a.Deadline.Format(time.RFC3339), time.Now().UTC().Format(time.RFC3339))
}

// place is Place for the order of an entry, which may be nil. It also judges an acceptance by its deadline.
func (e *entry) place(ctx context.Context, m *Member, order Order) (_ *Receipt, repeated bool, _ error) {
	if e != nil && e.Former != "" {
		former := order
		former.Reference = e.Former
		if receipt, err := m.Outcome(ctx, former); receipt != nil || !errors.Is(err, code.Malformed) {
			return receipt, receipt != nil, err
		}
	}
	receipt, repeated, err := m.Place(ctx, order)
	err = e.judge(receipt, err)
	if e == nil || e.Offer == nil || !errors.Is(err, code.ExpiredOffer) && !errors.Is(err, code.BadOffer) {
		return receipt, repeated, err
	}
	// The slot is empty and the offer's key is not in force, so nothing can be saved. If it has expired too, that is the final word.
	if errors.Is(err, code.BadOffer) {
		if closed := e.Offer.checkOpen(ctx, m); errors.Is(closed, code.ExpiredOffer) {
			err = closed
		}
	}
	if e.Reference == e.Offer.Reference {
		return receipt, repeated, err
	}
	// A caller with no dated key may have accepted the offer in time, and then the deal stands.
	order.Reference = e.Offer.Reference
	earlier, unfound := m.Outcome(ctx, order)
	switch {
	case e.judge(earlier, unfound) == nil:
		return earlier, true, nil
	case earlier == nil && !errors.Is(unfound, code.UnknownID) && !IsRefusal(unfound):
		return nil, false, unfound
	}
	return receipt, repeated, err
}

// judge returns the error of Place, or ErrExpiredOffer for an acceptance that was saved too late.
func (e *entry) judge(receipt *Receipt, err error) error {
	if err != nil || e == nil || e.Offer == nil || receipt.Time.Before(e.Offer.Deadline) {
		return err
	}
	return code.ExpiredOffer.Errorf("trade %v was saved at %s, after the offer expired, so it counts for nothing; a new offer is needed",
		receipt.ID, receipt.Time.Format(time.RFC3339))
}
