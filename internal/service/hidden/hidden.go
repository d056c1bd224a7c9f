// Package hidden reads a member's trades, and also those that a thief of its former key has hidden from it by a spoiled tag.
package hidden

import (
	"context"
	"errors"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/office"
)

// A Reader asks the office of a profile for a trade that the member cannot open, once the member has replaced a key.
type Reader struct {
	Member  *client.Member
	Profile string
	Wait    time.Duration // for an office that is behind the ledger, or silent
}

// Read is as for client.Member.
func (r Reader) Read(ctx context.Context, id client.ID) (*client.Trade, error) {
	trade, err := r.Member.Read(ctx, id)
	if err != nil {
		trade, _, err = r.unlessHidden(ctx, id, err)
	}
	return trade, err
}

// Prove is as for client.Member.
func (r Reader) Prove(ctx context.Context, id client.ID) ([]byte, error) {
	disclosure, err := r.Member.Prove(ctx, id)
	if err != nil {
		_, disclosure, err = r.unlessHidden(ctx, id, err)
	}
	return disclosure, err
}

// Judge is as deal.Read.
func (r Reader) Judge(ctx context.Context, id client.ID) (*client.Trade, deal.Verdict, error) {
	trade, err := r.Read(ctx, id)
	if err != nil {
		return nil, deal.Verdict{}, err
	}
	roster, err := r.Member.RosterFor(ctx, trade)
	if err != nil {
		return nil, deal.Verdict{}, err
	}
	verdict, err := deal.Judge(trade, roster)
	return trade, verdict, err
}

// Terms returns those of the deal in a trade.
func (r Reader) Terms(ctx context.Context, id client.ID) (*deal.Terms, error) {
	_, verdict, err := r.Judge(ctx, id)
	if err == nil && verdict.Terms == nil {
		err = client.ErrMalformed.Errorf("trade %v holds no deal; its kind is %s", id, verdict.Kind)
	}
	return verdict.Terms, err
}

// unlessHidden returns a refusal, unless the office proves that the trade is the member's own, or has too many of its calls to look.
func (r Reader) unlessHidden(ctx context.Context, id client.ID, refusal error) (*client.Trade, []byte, error) {
	if !errors.Is(refusal, client.ErrNotAuthorized) || len(r.Member.Addresses()) == 1 {
		return nil, nil, refusal
	}
	o, err := office.Open(r.Member, r.Profile)
	if err != nil {
		return nil, nil, refusal
	}
	o.Wait = r.Wait
	trade, disclosure, err := o.Authored(ctx, id)
	if err != nil && !errors.Is(err, client.ErrOverloaded) {
		err = refusal
	}
	return trade, disclosure, err
}
