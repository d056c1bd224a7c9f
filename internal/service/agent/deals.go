package agent

import (
	"context"
	"errors"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/crypto/digest"
)

func (a *Agent) routeDeals(api huma.API) {
	route(api, "POST /v1/offers", huma.Operation{
		OperationID: "offer", Summary: "Sign an offer, to hand to the other party. It saves nothing", MaxBodyBytes: deal.MaxOffer,
	}, unqueued(a, a.offer))
	route(api, "POST /v1/trades/{id}/cancellation", huma.Operation{
		OperationID: "offer-to-cancel", Summary: "Sign an offer to cancel the deal that a trade accepted. It saves nothing",
	}, unqueued(a, a.offerToCancel))
	route(api, "POST /v1/deals", huma.Operation{
		OperationID: "accept", Summary: "Save the other party's offer of a deal, or of its cancellation", MaxBodyBytes: deal.MaxOffer, Responses: outcomes(api),
	}, a.accept)
	describeBody[deal.Offer](api, "/v1/deals")
}

// Offering holds the parameter of the operations that sign an offer.
type Offering struct {
	Key string `header:"Idempotency-Key" doc:"A repeat under this key gets the first offer, so that only one deal can come of it."`
}

// A Proposal holds the terms of an offer, as its maker sees them.
type Proposal struct {
	To       string    `json:"to" doc:"The other party's name on the roster."`
	Side     string    `json:"side" enum:"sell,buy" doc:"What this member does."`
	AmountWh uint64    `json:"amount_wh"`
	Price    *int64    `json:"price_millionths_per_kwh" nullable:"false" doc:"Below zero the seller pays."`
	Start    time.Time `json:"start" doc:"Of delivery. All times are in whole seconds."`
	End      time.Time `json:"end"`
	Expires  time.Time `json:"expires,omitzero" doc:"The offer cannot be withdrawn before. The default is in 15 minutes."`
	Note     string    `json:"note,omitempty"`
}

type offerInput struct {
	Offering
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
	// An offer that names its expiry is so the same deal again, though the record of its key was lost with a disk.
	if in.Key != "" {
		secret := a.member.Keys().Signer().Seed()
		nonce := digest.Sum(digest.OfferNonce, secret[:], []byte(client.Spellings(in.Key)[0]))
		terms.Nonce = deal.Nonce(nonce[:])
	}
	offer, err := a.answers.once(offering{
		operation: "offer", key: in.Key, request: p, expires: p.Expires,
		terms: func() (deal.Terms, error) { return terms, nil },
		sign:  func(terms deal.Terms) (*deal.Offer, error) { return deal.Propose(ctx, a.member, terms) },
	})
	return &reply[*deal.Offer]{offer}, err
}

type cancelInput struct {
	Offering
	TradePath
	Expires time.Time `query:"expires" doc:"Until when the other party can accept the cancellation. The default is in 15 minutes."`
	Body    *struct {
		_       struct{}  `nullable:"true"`
		Expires time.Time `json:"expires,omitzero" doc:"In place of the parameter."`
	}
}

func (a *Agent) offerToCancel(ctx context.Context, in *cancelInput) (*reply[*deal.Offer], error) {
	if in.Body != nil && !in.Body.Expires.IsZero() {
		if !in.Expires.IsZero() && !in.Expires.Equal(in.Body.Expires) {
			return nil, client.ErrMalformed.Errorf("the query and the body give different expiries")
		}
		in.Expires = in.Body.Expires
	}
	offer, err := a.answers.once(offering{
		operation: "cancel", key: in.Key, request: []any{in.ID, in.Expires.Unix()}, expires: in.Expires,
		terms: func() (deal.Terms, error) {
			terms, err := a.reader().Terms(ctx, in.ID)
			if err != nil {
				return deal.Terms{}, err
			}
			return *terms, nil
		},
		sign: func(terms deal.Terms) (*deal.Offer, error) {
			return deal.ProposeCancel(ctx, a.member, &terms, in.Expires)
		},
	})
	return &reply[*deal.Offer]{offer}, err
}

type acceptInput struct {
	Saving
	RawBody []byte
}

// accept saves an offer once, with a key or without. The key only tells a retry, which gets the receipt, from a second acceptance.
func (a *Agent) accept(ctx context.Context, in *acceptInput) (*outcome, error) {
	offer, err := deal.ParseOffer(in.RawBody)
	if err != nil {
		return nil, err
	}
	until := in.until()
	checking, cancel := context.WithTimeout(ctx, leastLookup)
	defer cancel()
	r := &request{
		OutboxEntry: OutboxEntry{Key: offer.Reference(), Kind: string(offer.Kind), To: offer.Maker},
		Body:        mustMarshal(offer), Caller: a.callerOf(offer.Reference(), in.Key),
	}
	if !a.queue.waits(r.Key) { // or else that entry's outcome is the answer
		before := a.Roster()
		refusal := deal.CheckAcceptableAs(checking, a.outbox, offer, r.Caller)
		if err := a.unlessAwaitingDecree(before, refusal); client.IsFinal(err) {
			return nil, err
		}
		if a.mayBeSaved(r.Key) {
			_, _ = a.provenUnsent(checking, r) // out of the ledger's reach, the request is queued all the same
		}
	}
	e, err := a.enqueueAcceptance(r, in.Key)
	if fate, _ := a.outbox.Fate(r.Key); err == errAcceptedBefore && fate == client.Saved {
		return outcomeOf(a.await(ctx, r, nil, until)) // the trade's ID says whose it is
	} else if queued := a.queue.queuedAs(r.Key); err == errAcceptedBefore && in.Key == "" && queued != nil && a.acceptedWithNoKey(r.Key) {
		return outcomeOf(nil, queued, nil) // it may be the same caller
	} else if err != nil {
		return nil, err
	}
	receipt, queued, err := a.await(ctx, r, e, until)
	if receipt != nil && errors.Is(err, client.ErrReplayed) && a.claimDecides(r.Key, receipt.ID) {
		err = nil
	}
	return outcomeOf(receipt, queued, err)
}

func (a *Agent) enqueueAcceptance(r *request, key string) (*entry, error) {
	defer a.accepting.lock(r.Key)()
	defer a.binding.lock(key)()
	if err := a.claim(r.Key, key); err != nil {
		return nil, err
	}
	return a.enqueue(r)
}
