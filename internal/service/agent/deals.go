package agent

import (
	"context"
	"fmt"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
)

func (a *Agent) routeDeals(api router) {
	route(api, "POST /v1/offers", huma.Operation{
		OperationID: "offer", Summary: "Sign an offer, to hand to the other party. It saves no terms", MaxBodyBytes: deal.MaxOffer,
	}, unqueued(a, a.offer))
	route(api, "POST /v1/trades/{id}/cancellation", huma.Operation{
		OperationID: "offer-to-cancel", Summary: "Sign an offer to cancel the deal that a trade accepted. It saves nothing",
	}, unqueued(a, a.offerToCancel))
	route(api, "POST /v1/deals", huma.Operation{
		OperationID: "accept", Summary: "Save the other party's offer of a deal, or of its cancellation", MaxBodyBytes: deal.MaxOffer, Responses: outcomes(api),
	}, a.accept)
	describeBody[deal.Offer](api, "/v1/deals")
}

// A Proposal holds the terms of an offer, as its maker sees them.
type Proposal struct {
	To       string    `json:"to" doc:"The other party's name on the roster."`
	Side     string    `json:"side" enum:"sell,buy" doc:"What this member does."`
	AmountWh uint64    `json:"amount_wh"`
	Price    *int64    `json:"price_millionths_per_kwh" nullable:"false" doc:"Below zero the seller pays."`
	Start    time.Time `json:"start" doc:"Of delivery. All times are in whole seconds."`
	End      time.Time `json:"end"`
	Expires  time.Time `json:"expires,omitzero" doc:"The offer cannot be withdrawn before. The default is 15 minutes after the time of a dated key. For any other key the ledger is asked for that time, which saves a trade that binds nobody."`
	Note     string    `json:"note,omitempty"`
}

type offerInput struct {
	Keyed
	Body Proposal
}

func (a *Agent) offer(ctx context.Context, in *offerInput) (*reply[*deal.Offer], error) {
	p := in.Body
	if p.Price == nil {
		return nil, client.ErrMalformed.Errorf("the price is null")
	}
	name, err := a.member.Name(ctx)
	if err != nil {
		return nil, err
	}
	terms := deal.Terms{Seller: name, Buyer: p.To, Price: *p.Price, AmountWh: p.AmountWh, Start: p.Start, End: p.End, Expires: p.Expires, Note: p.Note}
	if p.Side == "buy" {
		terms.Seller, terms.Buyer = p.To, name
	}
	offer, err := a.answers.once(offering{
		operation: "offer", key: in.Key, request: p, expires: p.Expires,
		terms: func() (deal.Terms, error) { return terms, nil },
		sign: func(terms deal.Terms) (*deal.Offer, error) {
			offer, err := a.propose(ctx, in.Key, terms)
			if err != nil {
				return nil, err
			}
			return offer, a.commit(ctx, offer, true)
		},
	})
	return &reply[*deal.Offer]{offer}, err
}

// propose is deal.ProposeOnce, but has the ledger date a key with no time if the terms name no expiry. It ends a key that
// follows from the caller's. The block of that trade has the same time for every copy of the profile, for ever.
func (a *Agent) propose(ctx context.Context, key string, terms deal.Terms) (*deal.Offer, error) {
	key, err := client.BareKey(key)
	if err != nil {
		return nil, err
	}
	if _, dated, _ := client.KeyTime(key); dated || !terms.Expires.IsZero() { // BareKey has checked it
		return deal.ProposeOnce(ctx, a.member, key, terms)
	}
	// Wrong terms must not start the offer's time. This trial is shown to nobody.
	trial := terms
	now, _ := a.member.Clock()
	trial.Expires = now.Add(deal.DefaultValidity)
	if _, err := deal.Propose(ctx, a.member, trial); err != nil {
		return nil, err
	}
	if _, err := a.checkLimits(&trial, true); err != nil {
		return nil, err
	}
	var receipt *client.Receipt
	err = a.upgrader.around(ctx, func() (err error) {
		receipt, err = a.member.Withdraw(ctx, reservedKeys+"offer/"+key)
		return err
	})
	if receipt == nil { // with a receipt, any trade dates the key
		return nil, fmt.Errorf("%w; only the ledger can date this offer, since it has neither a dated key nor an expiry", err)
	}
	terms.Expires = receipt.Time.Add(deal.DefaultValidity)
	return deal.ProposeOnce(ctx, a.member, key, terms)
}

// cancelBy returns the expiry of a new offer to cancel, or zero for the default. A second such offer doubles nothing, so any key will do.
func (a *Agent) cancelBy(key string, given time.Time) (time.Time, error) {
	if key == "" {
		return given, nil
	}
	bare, err := client.BareKey(key)
	if err != nil {
		return time.Time{}, err
	}
	return deal.ExpiryUnder(a.member, bare, given)
}

type cancelInput struct {
	Key string `header:"Idempotency-Key" doc:"A repeat under this key gets the first offer."`
	TradePath
	Expires time.Time `query:"expires" doc:"Until when the other party can accept the cancellation. The default is 15 minutes after the time of a dated key, or else from now."`
	Body    *struct {
		_       struct{}      `nullable:"true"`
		Expires time.Time     `json:"expires,omitzero" doc:"In place of the parameter."`
		Deal    *deal.Details `json:"deal,omitempty" doc:"That of the trade's item in the inbox. With it the agent need not read the trade through a gateway."`
	}
}

// request returns what a repeat under the same key must have too.
func (in *cancelInput) request() []any {
	if in.Body != nil && in.Body.Deal != nil {
		return []any{in.ID, in.Expires.Unix(), in.Body.Deal}
	}
	return []any{in.ID, in.Expires.Unix()}
}

// termsToCancel reads the trade only if neither the caller nor a watch has its terms.
func (a *Agent) termsToCancel(ctx context.Context, in *cancelInput) (*deal.Terms, error) {
	heard := a.watches.heard(in.ID)
	switch {
	case in.Body != nil && in.Body.Deal != nil:
		return in.Body.Deal.TermsOn(a.member.Ledger())
	case heard != nil:
		return heard, nil
	}
	return a.reader().Terms(ctx, in.ID)
}

func (a *Agent) offerToCancel(ctx context.Context, in *cancelInput) (*reply[*deal.Offer], error) {
	if in.Body != nil && !in.Body.Expires.IsZero() {
		if !in.Expires.IsZero() && !in.Expires.Equal(in.Body.Expires) {
			return nil, client.ErrMalformed.Errorf("the query and the body give different expiries")
		}
		in.Expires = in.Body.Expires
	}
	offer, err := a.answers.once(offering{
		operation: "cancel", key: in.Key, request: in.request(), expires: in.Expires,
		terms: func() (deal.Terms, error) {
			terms, err := a.termsToCancel(ctx, in)
			if err != nil {
				return deal.Terms{}, err
			}
			return *terms, nil
		},
		sign: func(terms deal.Terms) (*deal.Offer, error) {
			expires, err := a.cancelBy(in.Key, in.Expires)
			if err != nil {
				return nil, err
			}
			offer, err := deal.ProposeCancel(ctx, a.member, &terms, expires)
			if err != nil {
				return nil, err
			}
			return offer, a.checkCancellation(offer)
		},
	})
	return &reply[*deal.Offer]{offer}, err
}
