package agent

import (
	"context"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/office"
)

func (a *Agent) routeMember(api router) {
	route(api, "GET /v1/member", huma.Operation{
		OperationID: "member", Summary: "Get the member's own name, key and limits",
	}, unqueued(a, a.describeMember))
	route(api, "GET /v1/offers/{deal}", huma.Operation{
		OperationID: "fate", Summary: "Learn whether an offer of a deal, by this member or to it, is open, accepted, lapsed or ended",
	}, unqueued(a, a.fate))
}

// maxOfficeCalls is under the calls that an office takes of one member at once. With maxWatches and the census's watch it is within the watches.
const maxOfficeCalls = 3

// withOffice gives ask a client of the profile's offices, whose list is read anew so that a change needs no restart.
func (a *Agent) withOffice(ctx context.Context, ask func(*office.Client) error) error {
	if a.officeCalls.Acquire(ctx, 1) != nil {
		return client.ErrUnavailable.Errorf("the office has yet to answer earlier requests")
	}
	defer a.officeCalls.Release(1)
	o, err := a.openOffices()
	if err != nil {
		return err
	}
	o.Wait = callTimeout / 2
	return ask(o)
}

// openOffices returns a client that begins at the office which has last served any call or watch of the agent's.
func (a *Agent) openOffices() (*office.Client, error) {
	o, err := office.Open(a.member, a.options.Profile)
	if err != nil {
		return nil, err
	}
	if !a.firstOffices.CompareAndSwap(nil, o) {
		o.GoOnFrom(a.firstOffices.Load())
	}
	return o, nil
}

// A Member is the one that an agent acts for.
type Member struct {
	Name   string           `json:"name" doc:"On the roster."`
	Key    client.PublicKey `json:"key" doc:"The signing key, as on the member's card."`
	Ledger string           `json:"ledger" doc:"Its ID, as in receipts and offers."`
	Limits Limits           `json:"limits"`
}

func (a *Agent) describeMember(ctx context.Context, _ *struct{}) (*reply[Member], error) {
	limits, err := loadLimits(a.options.Profile)
	if err != nil {
		return nil, err
	}
	name, err := a.member.Name(ctx)
	return &reply[Member]{Member{name, a.member.Address().Sign, a.member.Ledger().ID().String(), limits}}, err
}

type fateInput struct {
	Deal deal.ID `path:"deal" doc:"The 64 hexadecimal digits of the offer's deal."`
}

// A Fate is what has become of an offer.
type Fate struct {
	State   office.State `json:"state" enum:"open,accepted,lapsed,ended,unknown" doc:"The deal of an ended offer was cancelled or voided, before or after it was accepted. Lapsed and ended are final. An unknown offer may have been accepted by a trade that is written off or unreadable, or on an earlier ledger."`
	Expires time.Time    `json:"expires"`
	Trade   *office.Item `json:"trade,omitempty" doc:"The one that accepted it, as the inbox has it."`
}

func (a *Agent) fate(ctx context.Context, in *fateInput) (*reply[Fate], error) {
	offered := a.answers.offered(in.Deal)
	fate := Fate{Expires: offered.Deadline}
	err := a.withOffice(ctx, func(o *office.Client) error {
		fates, err := o.Fates(ctx, offered)
		if err != nil {
			return err
		}
		fate.State = fates[0].State
		if fates[0].Entry.Position == 0 {
			// Fetch begins with a proof of the tip, so a gateway sees the same calls whether or not there is a trade.
			_, err = a.member.End(ctx)
			return err
		}
		fate.Trade, err = proveAcceptance(ctx, o, in.Deal, fates[0].Entry)
		if err == nil && fate.Trade.Kind == office.KindUnreadable { // it may be anybody's trade
			fate.State = office.OfferUnknown
		}
		return err
	})
	return &reply[Fate]{fate}, err
}

// proveAcceptance returns the trade that the office names, if that accepts the deal or is under a key that the member has lost.
func proveAcceptance(ctx context.Context, o *office.Client, id deal.ID, named office.Entry) (*office.Item, error) {
	item, err := o.Fetch(ctx, named)
	if err != nil {
		return nil, err
	}
	accepts := item.Kind == deal.KindDeal && item.Deal.ID == id
	if !accepts && item.Kind != office.KindUnreadable {
		return nil, office.ErrBadInbox.Errorf("the office names trade %v, which does not accept this offer", item.ID)
	}
	item.Links = named.Links // the watch may have gone further
	return item, nil
}
