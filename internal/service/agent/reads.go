package agent

import (
	"context"
	"encoding/json"
	"reflect"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/hidden"
	"tidewater.example/sealed/office"
)

const (
	// maxDisclosure is well over the size of the largest trade's disclosure at 64 dealers.
	maxDisclosure = 1 << 20
	// maxPageBytes ends a page of the inbox once its trades are this large together.
	maxPageBytes = 256 << 10
)

// Disclosure describes the JSON that client.Member.Prove returns.
type Disclosure struct {
	Version    int     `json:"disclosure"`
	Receipt    Receipt `json:"receipt"`
	Committee  []byte  `json:"committee"`
	Secret     string  `json:"secret"`
	Ciphertext []byte  `json:"ciphertext"`
}

func (a *Agent) routeReads(api huma.API) {
	answering := func(content map[string]*huma.MediaType) map[string]*huma.Response {
		return map[string]*huma.Response{"200": {Description: "OK", Content: content}}
	}
	route(api, "GET /v1/trades/{id}", huma.Operation{
		OperationID: "read", Summary: "Rebuild a trade's bytes",
		Responses: answering(map[string]*huma.MediaType{bytesType: {Schema: &huma.Schema{Type: huma.TypeString, Format: "binary"}}}),
	}, unqueued(a, a.read))
	route(api, "GET /v1/trades/{id}/record", huma.Operation{
		OperationID: "record", Summary: "Rebuild a trade, with its parties, its verdict and any deal's terms",
	}, unqueued(a, a.record))
	route(api, "GET /v1/trades/{id}/receipt", huma.Operation{
		OperationID: "look-up", Summary: "Get the receipt of anyone's trade", Responses: answering(jsonOf[Receipt](api)),
	}, unqueued(a, a.lookUp))
	route(api, "GET /v1/trades/{id}/disclosure", huma.Operation{
		OperationID: "prove", Summary: "Get a proof of what one trade said, which anyone can check offline", Responses: answering(jsonOf[Disclosure](api)),
	}, unqueued(a, a.prove))
	route(api, "POST /v1/verify", huma.Operation{
		OperationID: "verify", Summary: "Check a disclosure", MaxBodyBytes: maxDisclosure,
	}, unqueued(a, a.verify))
	describeBody[Disclosure](api, "/v1/verify")
	route(api, "GET /v1/inbox", huma.Operation{
		OperationID: "inbox", Summary: "List the member's trades from the office, each rebuilt from the ledger",
	}, unqueued(a, a.inbox))
	makeOneSidedOptional(api.OpenAPI().Components.Schemas)
}

// makeOneSidedOptional corrects Huma, which takes the fields of an embedded pointer for required.
func makeOneSidedOptional(schemas huma.Registry) {
	optional := huma.SchemaFromType(schemas, reflect.TypeFor[deal.OneSided]()).Required
	for _, record := range []any{deal.Record{}, office.Item{}} {
		s := schemas.Schema(reflect.TypeOf(record), false, "")
		s.Required = slices.DeleteFunc(s.Required, func(field string) bool { return slices.Contains(optional, field) })
	}
}

// TradePath names the trade of an operation.
type TradePath struct {
	ID client.ID `path:"id" doc:"The 40 hexadecimal digits of a receipt's id."`
}

type bytesReply struct {
	ContentType string `header:"Content-Type" hidden:"true"`
	Body        []byte `contentType:"application/octet-stream"`
}

func (a *Agent) reader() hidden.Reader {
	return hidden.Reader{Member: a.member, Profile: a.options.Profile, Wait: leastLookup}
}

func (a *Agent) read(ctx context.Context, in *TradePath) (*bytesReply, error) {
	trade, err := a.reader().Read(ctx, in.ID)
	if err != nil {
		return nil, err
	}
	return &bytesReply{bytesType, trade.Body}, nil
}

func (a *Agent) record(ctx context.Context, in *TradePath) (*reply[deal.Record], error) {
	trade, verdict, err := a.reader().Judge(ctx, in.ID)
	if err != nil {
		return nil, err
	}
	return &reply[deal.Record]{deal.NewRecord(trade, verdict)}, nil
}

func (a *Agent) lookUp(ctx context.Context, in *TradePath) (*reply[any], error) {
	receipt, err := a.member.Lookup(ctx, in.ID)
	return &reply[any]{receipt}, err
}

func (a *Agent) prove(ctx context.Context, in *TradePath) (*reply[any], error) {
	disclosure, err := a.reader().Prove(ctx, in.ID)
	return &reply[any]{json.RawMessage(disclosure)}, err
}

func (a *Agent) verify(ctx context.Context, in *struct{ RawBody []byte }) (*reply[deal.Record], error) {
	trade, receipt, err := client.VerifyDisclosure(a.member.Ledger().Genesis(), in.RawBody)
	if err == nil {
		err = a.member.ConfirmReceipt(ctx, receipt)
	}
	if err != nil {
		return nil, blameDisclosure(err)
	}
	roster, err := a.member.RosterFor(ctx, trade)
	if err != nil {
		return nil, err
	}
	verdict, err := deal.Judge(trade, roster)
	return &reply[deal.Record]{deal.NewRecord(trade, verdict)}, err
}

func blameDisclosure(err error) error {
	if p := problemOf(err); p.Code == client.ErrBadReceipt || p.Code == client.ErrUnknownID {
		return client.ErrBadDisclosure.Errorf("its receipt does not hold: %s", p.Message)
	}
	return err
}

type inboxInput struct {
	After uint64    `query:"after" doc:"The cursor of the last page."`
	Since time.Time `query:"since" doc:"Saved at or after this time."`
	Until time.Time `query:"until" doc:"Saved before this time."`
	Limit int       `query:"limit" default:"100" minimum:"1" maximum:"500"`
}

// An InboxPage holds some of the member's trades, in order.
type InboxPage struct {
	Items  []*office.Item `json:"items" nullable:"false"`
	Cursor uint64         `json:"cursor" doc:"Give it as after, to go on."`
	More   bool           `json:"more" doc:"The page was full, so more trades may follow. Large trades make short pages."`

	Returned []uint64 `json:"returned,omitempty" doc:"Positions before the cursor whose trades were written off, and have been recovered. Ask again from before them."`
}

func (a *Agent) inbox(ctx context.Context, in *inboxInput) (*reply[InboxPage], error) {
	o, err := office.Open(a.member, a.options.Profile)
	if err != nil {
		return nil, err
	}
	o.Wait = callTimeout / 2
	page, size := InboxPage{Items: []*office.Item{}, Cursor: in.After}, 0
	o.OnGap = func(gap office.Gap) { page.Returned = gap.Returned }
	for item, err := range o.Inbox(ctx, office.Query{After: in.After, Since: in.Since, Until: in.Until}) {
		if err != nil {
			return nil, err
		}
		page.Items, page.Cursor = append(page.Items, item), item.Position
		size += len(item.Data)
		page.More = len(page.Items) == in.Limit || size >= maxPageBytes
		if page.More {
			break
		}
	}
	return &reply[InboxPage]{page}, nil
}
