package agent

import (
	"context"
	"errors"
	"fmt"
	"strings"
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
	Expires  time.Time `json:"expires,omitzero" doc:"The offer cannot be withdrawn before. The default is 15 minutes after the time of a dated key. For any other key it counts from when the ledger first had the key."`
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
	offer, err := a.answers.once(ctx, offering{
		operation: "offer", key: in.Key, request: p, expires: p.Expires,
		terms: func() (deal.Terms, error) { return terms, nil },
		sign:  func(terms deal.Terms) (*deal.Offer, error) { return a.propose(ctx, in.Key, terms) },
	})
	if err != nil {
		return nil, err
	}
	return &reply[*deal.Offer]{offer}, a.signAnew(ctx, offer)
}

// signAnew gives a stored offer the signature of the member's present key, which keeps its deal's ID. Nobody can accept one of a retired key.
func (a *Agent) signAnew(ctx context.Context, offer *deal.Offer) error {
	if err := a.checkSigningKey(ctx); err != nil {
		return err
	}
	if offer.Key == a.member.Address().Sign || offer.Ledger != a.member.Ledger().ID() {
		return nil
	}
	return offer.Sign(a.member.Keys())
}

// propose is deal.ProposeOnce within the limits. It gives the offer out only once the ledger has the key's pledge of
// these terms, so that no copy of the profile signs others under it, whatever becomes of this one's files.
func (a *Agent) propose(ctx context.Context, key string, terms deal.Terms) (*deal.Offer, error) {
	key, err := client.BareKey(key)
	if err != nil {
		return nil, err
	}
	terms.Expires, err = deal.ExpiryUnder(a.member, key, terms.Expires)
	if err != nil {
		return nil, err
	}
	// With neither a dated key nor an expiry, the pledge's block dates the offer. Until then a trial that nobody sees
	// stands for it, so that a request which is refused does not use up its key.
	trial, isTrial := terms, terms.Expires.IsZero()
	if isTrial {
		now, _ := a.member.Clock()
		trial.Expires = now.Add(deal.DefaultValidity)
	}
	offer, err := deal.ProposeOnce(ctx, a.member, key, trial)
	if err != nil {
		return nil, err
	}
	// Nobody has the offer before this returns it, so until then it is only reserved, and neither a failure nor a crash leaves anything to undo.
	reservation := offer.Deal
	defer func() { a.commitments.unreserve(reservation) }()
	refusal := a.reserveOffer(ctx, offer)
	mayBeRepeat := refusal != nil && isTrial && a.countsWithOtherExpiry(offer) // a trial is no rival to its own key's offer
	if refusal != nil && !mayBeRepeat {
		return nil, refusal
	}
	if err := a.commitments.checkWritable(reservation); err != nil {
		return nil, err
	}
	pledged, err := a.pledge(ctx, key, terms)
	made := earliestUnder(key)
	if err == nil && isTrial {
		made = pledged // the deal's ID follows from this time, so nobody has signed the deal before
		terms.Expires = made.Add(deal.DefaultValidity)
		offer, err = deal.ProposeOnce(ctx, a.member, key, terms)
	}
	if err == nil && mayBeRepeat {
		reservation = offer.Deal
		err = a.reserveOffer(ctx, offer)
	}
	if err == nil {
		err = a.commitments.keep(reservation, a.commitmentOfOffer(offer))
	}
	if err != nil {
		return nil, err
	}
	_ = a.answers.note(offer, made) // see note
	return offer, nil
}

// earliestUnder returns a time before which no offer was signed under a bare key, or zero if there is none.
// The key's pledge is no such time, since the command, an SDK or an earlier build may have signed the same offer before it.
func earliestUnder(key string) time.Time {
	keyTime, dated, _ := client.KeyTime(key) // BareKey has checked it
	if !dated {
		return time.Time{}
	}
	return keyTime.Add(-client.KeyLead)
}

// pledge ties a bare key to some terms on the ledger. It returns the time of the pledge, which is the same for every copy of the profile.
func (a *Agent) pledge(ctx context.Context, key string, terms deal.Terms) (saved time.Time, _ error) {
	ctx, cancel := waitAside(ctx)
	defer cancel()
	began := time.Now()
	saved, err := a.savePledge(ctx, key, terms)
	a.pledges.note(err, ctx.Err() != nil && time.Since(began) < callTimeout/2)
	switch {
	case errors.Is(err, client.ErrReplayed):
		return saved, errKeyTaken(key)
	case err != nil:
		return saved, fmt.Errorf("%w; the ledger must tie the key to these terms before the offer is given out", err)
	}
	return saved, nil
}

func (a *Agent) savePledge(ctx context.Context, key string, terms deal.Terms) (saved time.Time, _ error) {
	under := reservedKeys + "offer/" + key
	if _, dated, _ := client.KeyTime(key); dated { // the pledge's key is dated too, which costs the ledger less
		date, rest, _ := strings.Cut(key, "/")
		under = date + "/" + reservedKeys + "offer/" + rest
	}
	content := mustMarshal([]any{terms.Seller, terms.Buyer, terms.Price, terms.AmountWh, terms.Start.Unix(), terms.End.Unix(), terms.Expires.Unix(), terms.Note})
	var receipt *client.Receipt
	err := a.upgrader.around(ctx, func() (err error) {
		receipt, err = a.member.Pledge(ctx, under, content)
		return err
	})
	if err != nil {
		return saved, err
	}
	return receipt.Time, nil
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
	offer, err := a.answers.once(ctx, offering{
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
			return offer, a.checkCancellation(offer, true)
		},
	})
	if err != nil {
		return nil, err
	}
	return &reply[*deal.Offer]{offer}, a.signAnew(ctx, offer)
}
