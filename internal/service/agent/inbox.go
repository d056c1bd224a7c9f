package agent

import (
	"context"
	"reflect"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/office"
)

// maxPageBytes ends a page of the inbox once its trades are this large together.
const maxPageBytes = 256 << 10

// An optionalSeconds tells a wait of zero from none.
type optionalSeconds struct {
	Value int
	IsSet bool
}

// Receiver implements huma.ParamWrapper.
func (o *optionalSeconds) Receiver() reflect.Value { return reflect.ValueOf(&o.Value).Elem() }

// OnParamSet implements huma.ParamReactor.
func (o *optionalSeconds) OnParamSet(isSet bool, _ any) { o.IsSet = isSet }

// Schema implements huma.SchemaProvider.
func (o optionalSeconds) Schema(huma.Registry) *huma.Schema {
	return &huma.Schema{Type: huma.TypeInteger, Minimum: new(0.0), Maximum: new(300.0)}
}

type inboxInput struct {
	After       uint64          `query:"after" doc:"The cursor of the last page."`
	Since       time.Time       `query:"since" doc:"Saved at or after this time. It does not go with wait."`
	Until       time.Time       `query:"until" doc:"Saved before this time. It does not go with wait."`
	Limit       int             `query:"limit" default:"100" minimum:"1" maximum:"500"`
	Wait        optionalSeconds `query:"wait" doc:"Answer as soon as there is news, or with no items after so many seconds, up to 300. The trades then come from the office with their proofs, and no gateway is asked for them."`
	Lapse       time.Time       `query:"lapse" doc:"With wait: also answer as soon as the page's time reaches this, such as the expiry of an offer."`
	ReadExpired bool            `query:"read_expired" doc:"With wait: read through a gateway the trades whose proofs the office no longer keeps, in place of expired_cursor. That shows the gateway who their counterparty is."`
}

// An InboxPage holds some of the member's trades, in order.
type InboxPage struct {
	Items  []*office.Item `json:"items" nullable:"false"`
	Cursor uint64         `json:"cursor" doc:"Give it as after, to go on."`
	More   bool           `json:"more" doc:"The page was full, or the agent is still catching up, so more trades may follow. Large trades make short pages."`
	Time   time.Time      `json:"time,omitzero" doc:"With wait: every trade saved before this time lies at or before the cursor. An offer that this agent has signed, that expires no later, and that is not among those, has lapsed."`

	TimeHeld bool `json:"time_held,omitzero" doc:"The time has stopped at trades that were written off, and that may have accepted an offer of this agent's. Ask for each offer's state by its deal."`

	Returned []uint64 `json:"returned,omitempty" doc:"Positions before the cursor whose trades were written off, and have been recovered. Ask again from before them."`

	WrittenOff []LostSpan `json:"written_off,omitempty" doc:"Trades in what was asked for that were written off before the office had read them. Any of the member's among them are missing."`

	bytes int // of the items' data
}

// A LostSpan is some consecutive trades that the office lacks.
type LostSpan struct {
	Last  uint64    `json:"last" doc:"The position of the last one."`
	From  time.Time `json:"from" doc:"When the first one was saved."`
	Until time.Time `json:"until" doc:"When the last one was saved."`
}

func (p *InboxPage) setLosses(losses []office.Loss) {
	p.WrittenOff = nil
	for _, l := range losses {
		when := l.Times()
		p.WrittenOff = append(p.WrittenOff, LostSpan{l.Last, when.From, when.Until})
	}
}

// add appends an item, and sets More if that fills the page.
func (p *InboxPage) add(item *office.Item, limit int) {
	p.Items, p.Cursor = append(p.Items, item), item.Place()
	p.bytes += len(item.Data)
	p.More = len(p.Items) == limit || p.bytes >= maxPageBytes
}

func (a *Agent) inbox(ctx context.Context, in *inboxInput) (*reply[InboxPage], error) {
	switch {
	case !in.Wait.IsSet && (in.ReadExpired || !in.Lapse.IsZero()):
		return nil, client.ErrMalformed.Errorf("lapse and read_expired go only with wait")
	case !in.Wait.IsSet:
		return unqueued(a, a.listInbox)(ctx, in)
	case !in.Since.IsZero() || !in.Until.IsZero():
		return nil, client.ErrMalformed.Errorf("wait goes with a cursor, and not with since or until; list the period without wait, and go on from its cursor")
	}
	before := a.Roster()
	page, err := a.awaitInbox(ctx, in)
	return &reply[InboxPage]{page}, a.unlessAwaitingDecree(before, err)
}

// listInbox answers for the ledger as it ends now, and rebuilds each trade through a gateway.
func (a *Agent) listInbox(ctx context.Context, in *inboxInput) (*reply[InboxPage], error) {
	page := InboxPage{Items: []*office.Item{}, Cursor: in.After}
	err := a.withOffice(ctx, func(o *office.Client) error {
		o.OnGap = func(gap office.Gap) { page.Returned = gap.Returned }
		o.OnLosses = page.setLosses
		for item, err := range o.Inbox(ctx, office.Query{After: in.After, Since: in.Since, Until: in.Until}) {
			if err != nil {
				return err
			}
			page.add(item, in.Limit)
			if page.More {
				break
			}
		}
		return nil
	})
	return &reply[InboxPage]{page}, err
}
