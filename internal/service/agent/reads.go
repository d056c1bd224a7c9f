package agent

import (
	"context"
	"encoding/json"
	"reflect"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/hidden"
	"tidewater.example/sealed/office"
)

// maxDisclosure is well over the size of the largest trade's disclosure at 64 dealers.
const maxDisclosure = 1 << 20

// Disclosure describes the JSON that client.Member.Prove returns.
type Disclosure struct {
	Version    int     `json:"disclosure"`
	Receipt    Receipt `json:"receipt"`
	Committee  []byte  `json:"committee"`
	Secret     string  `json:"secret"`
	Ciphertext []byte  `json:"ciphertext"`
}

func (a *Agent) routeReads(api router) {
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
		OperationID: "inbox", Summary: "List the member's trades from the office, each verified, or wait for new ones",
	}, a.inbox)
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
