package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"tidewater.example/sealed/internal/base/code"
)

// An Acceptance holds what an outbox must know of the offer that a Request accepts. Package deal fills it in.
type Acceptance struct {
	Kind      string    `json:"kind"`      // of the offer
	Key       PublicKey `json:"key"`       // that signed it, which the counterparty must hold
	Taker     string    `json:"taker"`     // the only member that may accept it
	Deadline  time.Time `json:"deadline"`  // from which no block can accept it
	Reference string    `json:"reference"` // under which it is accepted by a caller with no key; it ends in Key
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
	if e == nil || e.Offer == nil {
		return m.Place(ctx, order)
	}
	// Every earlier build accepted under the offer's own key. A dated key is spared that look-up until it would be refused.
	if _, dated, _ := KeyTime(e.Reference); !dated && e.Reference != e.Offer.Reference {
		if earlier, err := e.acceptedWithNoKey(ctx, m); earlier != nil || err != nil {
			return earlier, earlier != nil, err
		}
	}
	receipt, repeated, err := m.Place(ctx, order)
	err = e.judge(receipt, err)
	if errors.Is(err, code.ExpiredOffer) || errors.Is(err, code.BadOffer) {
		if earlier, unknown := e.acceptedWithNoKey(ctx, m); earlier != nil || unknown != nil {
			return earlier, earlier != nil, unknown
		}
	}
	return receipt, repeated, err
}

// acceptedWithNoKey returns the receipt of a timely acceptance under the offer's own key, or nothing if there is provably none.
// The maker may have signed the same offer with each key that it has had, and each signature has its own Reference.
func (e *entry) acceptedWithNoKey(ctx context.Context, m *Member) (*Receipt, error) {
	prefix := strings.TrimSuffix(e.Offer.Reference, e.Offer.Key.String())
	references := []string{e.Offer.Reference}
	for _, maker := range m.ledger.Roster().AddressesOf(e.To) {
		if maker.Sign != e.Offer.Key {
			references = append(references, prefix+maker.Sign.String())
		}
	}
	for _, reference := range references {
		order := e.order(m)
		order.Reference = reference
		receipt, err := m.Outcome(ctx, order)
		binds := receipt != nil && (err == nil || errors.Is(err, code.Replayed)) // another signature makes another body
		switch {
		case binds && receipt.Time.Before(e.Offer.Deadline):
			return receipt, nil
		case !binds && !errors.Is(err, code.UnknownID) && !errors.Is(err, code.Ended):
			return receipt, fmt.Errorf("%w; so it is unknown whether this offer was accepted before", err)
		}
	}
	return nil, nil
}

// judge returns the error of Place, or ErrExpiredOffer for an acceptance that was saved too late.
func (e *entry) judge(receipt *Receipt, err error) error {
	if err != nil || e == nil || e.Offer == nil || receipt.Time.Before(e.Offer.Deadline) {
		return err
	}
	return code.ExpiredOffer.Errorf("trade %v was saved at %s, after the offer expired, so it counts for nothing; a new offer is needed",
		receipt.ID, receipt.Time.Format(time.RFC3339))
}
