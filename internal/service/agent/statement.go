package agent

import (
	"context"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/office"
)

// maxStatementRows bounds the lines, and the items, that one answer holds in memory. A month of quarters fits.
const maxStatementRows = 4096

func (a *Agent) routeStatement(api router) {
	route(api, "GET /v1/statement", huma.Operation{
		OperationID: "statement", Summary: "Get the office's word on what the member bought and sold in a period of delivery",
	}, unqueued(a, a.statement))
	// Huma would take a Sum, which is a number in JSON, for the struct that it is in Go.
	api.OpenAPI().Components.Schemas.Map()["Sum"] = &huma.Schema{Type: huma.TypeInteger}
}

type statementInput struct {
	From    time.Time `query:"from" required:"true" doc:"The start of the period, such as the local midnight that begins a month."`
	To      time.Time `query:"to" required:"true" doc:"Its end, at most 366 days later."`
	Minutes int       `query:"interval_minutes" minimum:"1" maximum:"60" doc:"Give a line for each such interval, and not one for the period."`
	Items   bool      `query:"items" doc:"Also list the deals behind each line."`
	AsOf    uint64    `query:"as_of" doc:"Count only the trades up to this position, as the invoice names it. The default is the ledger's last."`
	Without string    `query:"without" doc:"The written-off trades that do not count, as the invoice or the error written_off names them."`
}

// A Statement is the member's own part of the office's.
type Statement struct {
	Lines []office.Line  `json:"lines" nullable:"false" doc:"There is none for a time with no delivery. Money is a string with nine decimals."`
	Items []office.Share `json:"items,omitempty"`

	AsOf        uint64           `json:"as_of"`
	Without     office.Positions `json:"without"`
	Corrections uint64           `json:"corrections" doc:"The changes to this period's deals since as_of."`
}

func (a *Agent) statement(ctx context.Context, in *statementInput) (*reply[Statement], error) {
	name, err := a.member.Name(ctx)
	if err != nil {
		return nil, err
	}
	p := office.Period{From: in.From, To: in.To, Interval: time.Duration(in.Minutes) * time.Minute, Member: name, AsOf: in.AsOf, Without: office.Positions(in.Without)}
	s := Statement{Lines: []office.Line{}}
	err = a.withOffice(ctx, func(o *office.Client) error {
		summary, err := o.Statement(ctx, p, collect(&s.Lines))
		if err != nil {
			return err
		}
		s.AsOf, s.Without, s.Corrections = summary.AsOf, summary.Without, summary.Corrections
		if in.Items && len(s.Lines) > 0 {
			p.AsOf, p.Without = s.AsOf, s.Without // so that the items add up to the lines, whatever is saved meanwhile
			_, err = o.Items(ctx, p, collect(&s.Items))
		}
		return err
	})
	return &reply[Statement]{s}, err
}

func collect[Row any](rows *[]Row) func(*Row) error {
	return func(r *Row) error {
		if len(*rows) == maxStatementRows {
			return client.ErrTooLarge.Errorf("the statement has over %d lines or items; ask for a shorter period", maxStatementRows)
		}
		*rows = append(*rows, *r)
		return nil
	}
}
