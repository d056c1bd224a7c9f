package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/fate"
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
	if order.accepts == nil {
		return m.Place(ctx, order)
	}
	// Every earlier build accepted under the offer's own key. A dated key is spared that look-up until it would be refused.
	if _, dated, _ := KeyTime(e.Reference); !dated && e.Reference != e.Offer.Reference {
		earlier, err := e.acceptedWithNoKey(ctx, m)
		if err != nil {
			return earlier, earlier != nil, err
		} else if earlier != nil {
			return e.adopt(ctx, m, order, earlier)
		}
	}
	receipt, repeated, err := m.Place(ctx, order)
	err = e.judge(receipt, err)
	earlier, unknown := e.acceptedDespite(ctx, m, order, err)
	switch {
	case unknown != nil:
		return nil, false, unknown
	case earlier != nil:
		return e.adopt(ctx, m, order, earlier)
	}
	return receipt, repeated, err
}

// acceptedDespite returns the receipt of another key's acceptance of an offer, if this key's has been refused for good.
// With neither a receipt nor an error, the refusal is true of every key.
func (e *entry) acceptedDespite(ctx context.Context, m *Member, order Order, refusal error) (*Receipt, error) {
	if order.accepts == nil || !errors.Is(refusal, code.ExpiredOffer) && !errors.Is(refusal, code.BadOffer) {
		return nil, nil
	}
	if earlier, err := e.acceptedWithNoKey(ctx, m); earlier != nil && err == nil { // which needs no office
		return earlier, nil
	}
	earlier, _, err := m.acceptedElsewhere(ctx, *order.accepts)
	return earlier, err
}

// adopt answers with the receipt of another key's acceptance. It first saves the offer under the entry's own key too, late or
// not. That adds nothing to the deal, but a key that was told of success and stayed empty could accept a second offer.
func (e *entry) adopt(ctx context.Context, m *Member, order Order, earlier *Receipt) (_ *Receipt, repeated bool, _ error) {
	if e.Reference == e.Offer.Reference { // which can accept no other
		return earlier, true, nil
	}
	order.Check = nil
	own, _, err := m.Place(ctx, order)
	switch {
	case own == nil && IsRefusal(err): // as when the maker has left
		return earlier, true, code.Replayed.Errorf("the offer was accepted before, by trade %v under another key, and counts once", earlier.ID)
	case err == nil && own.Position < earlier.Position && e.judge(own, nil) == nil:
		return own, true, nil
	case err == nil, errors.Is(err, code.BadOffer):
		return earlier, true, nil
	}
	return own, own != nil, err
}

// checkNotCancelled refuses an offer whose deal has ended before it was accepted.
func (m *Member) checkNotCancelled(ctx context.Context, offer fate.Offer) error {
	if offer.Cancels {
		m.NoteCancellation(offer.Deal)
		return nil
	}
	if !m.mayHaveCancelled(offer.Deal) {
		return nil
	}
	earlier, ended, err := m.acceptedElsewhere(ctx, offer)
	if earlier != nil || ended {
		return code.BadOffer.Errorf("the offer's deal has been cancelled or voided, so accepting it would count for nothing; ask for a new offer")
	}
	return err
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

// outcome is Outcome for the order of an entry, which may be nil. It judges an acceptance as place does.
func (e *entry) outcome(ctx context.Context, m *Member, order Order) (*Receipt, error) {
	receipt, err := m.Outcome(ctx, order)
	err = e.judge(receipt, err)
	if earlier, unknown := e.acceptedDespite(ctx, m, order, err); earlier != nil || unknown != nil {
		return earlier, unknown
	}
	return receipt, err
}

// judge returns the error of Place, or ErrExpiredOffer for an acceptance that was saved too late.
func (e *entry) judge(receipt *Receipt, err error) error {
	if err != nil || e == nil || e.Offer == nil || receipt.Time.Before(e.Offer.Deadline) {
		return err
	}
	return code.ExpiredOffer.Errorf("trade %v was saved at %s, after the offer expired, so it counts for nothing; a new offer is needed",
		receipt.ID, receipt.Time.Format(time.RFC3339))
}
