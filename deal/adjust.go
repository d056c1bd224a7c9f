package deal

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/net/officeapi"
)

// MaxRevision bounds the Revision of an Adjustment.
const MaxRevision = 1<<31 - 1

// An Adjustment is the office's word that a deal is to be billed for another amount, as when a meter shows a short delivery.
//
// It is whole once each party has been sent a trade with the same Revision and AmountWh. Of a deal's whole adjustments, the one
// with the highest Revision counts, and of equal ones the lowest amount. So the order of the trades does not matter,
// and a later revision can put a wrong one right.
type Adjustment struct {
	Revision uint64 `json:"revision"`        // from 1
	AmountWh uint64 `json:"amount_wh"`       // from zero to the amount that the parties signed
	Alone    bool   `json:"alone,omitempty"` // this trade is whole by itself, since no party but its counterparty holds a card
}

// Overrides reports whether a whole adjustment counts in place of another of the same deal. The zero value stands for none.
func (a Adjustment) Overrides(other Adjustment) bool {
	return a.Revision > other.Revision || a.Revision == other.Revision && a.AmountWh < other.AmountWh
}

// AdjustBody returns what the office saves to each party to adjust a deal. Most callers want [Adjust].
func AdjustBody(terms *Terms, a Adjustment, reason string) ([]byte, error) {
	encoded, err := terms.encode()
	b := &body{Kind: KindAdjust, Terms: encoded, Reason: reason, Revision: a.Revision, AmountWh: a.AmountWh}
	if err == nil {
		err = b.checkWith(terms)
	}
	if err != nil {
		return nil, client.ErrMalformed.Errorf("the adjustment is not valid: %v", err)
	}
	return mustEncode(b), nil
}

// maxSkippedRevisions bounds the revisions that one call of Adjust finds taken. Each stands for an earlier call that was cut short.
const maxSkippedRevisions = 64

// Adjust has the office set the amount for which a deal is billed. It saves the reason to each party that is still
// a member, or to itself if neither is, and returns the receipts of the revision that it has made whole.
//
// The caller gives the revision in force, which is zero for a deal that stands as it was signed. After a crash or an error, call it again.
// It finishes the revision that was begun if the amount and the reason are the same, and otherwise takes the next.
// It uses no outbox, from which the second half of an adjustment could be sent long after its reading was withdrawn.
func Adjust(ctx context.Context, m *client.Member, terms *Terms, inForce, amountWh uint64, reason string) (receipts []*client.Receipt, err error) {
	for revision := inForce + 1; revision <= inForce+maxSkippedRevisions; revision++ {
		receipts, err = adjustAs(ctx, m, terms, Adjustment{Revision: revision, AmountWh: amountWh}, reason)
		taken := errors.Is(err, client.ErrReplayed) || errors.Is(err, client.ErrEnded) || errors.Is(err, client.ErrWrittenOff)
		if !taken {
			break
		}
	}
	return receipts, err
}

func adjustAs(ctx context.Context, m *client.Member, terms *Terms, a Adjustment, reason string) (receipts []*client.Receipt, _ error) {
	body, err := AdjustBody(terms, a, reason)
	if err != nil {
		return nil, err
	}
	members, err := membersToTell(ctx, m, terms, "adjust")
	if err != nil {
		return nil, err
	}
	if len(members) == 1 {
		// A gateway may hold the one trade after this call has ended. With no first half, only this shows a later caller that it must be overridden.
		if _, err := m.Withdraw(ctx, officeapi.AnnouncementKey(m.Ledger().KeyMark(), terms.idOn(m.Ledger()), a.Revision)); err != nil {
			return nil, fmt.Errorf("%w; the deal keeps its amount", err)
		}
	}
	for _, to := range members {
		receipt, _, err := m.Place(ctx, client.Order{
			Reference: fmt.Sprint(m.Ledger().KeyMark(), "sealed/adjust/", terms.idOn(m.Ledger()), "/", a.Revision, "/", len(members), "/", to),
			To:        to,
			Body:      func(_, _ client.Address) ([]byte, error) { return body, nil },
		})
		if err != nil {
			return receipts, fmt.Errorf("%w; the deal keeps its amount until %s has been sent the adjustment", err, to)
		}
		receipts = append(receipts, receipt)
	}
	if len(members) == 2 {
		return receipts, nil
	}
	_, v, err := Read(ctx, m, receipts[0].ID)
	if err == nil && (v.Adjustment == nil || !v.Adjustment.Alone) {
		err = client.ErrStaleRoster.Errorf("a party was admitted again meanwhile, so the deal keeps its amount; adjust it again")
	}
	return receipts, err
}
