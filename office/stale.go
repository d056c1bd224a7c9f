package office

import (
	"context"
	"errors"
	"strings"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/net/officeapi"
)

// A StaleShare is a deal that was adjusted to its share of some readings, before its seller made or ended another deal for that time.
// A trade that was written off when the readings were applied, and has returned, counts as later than they are.
// A deal that came after some readings for its time were applied, and has had no such adjustment, is one too.
// Its amount may be wrong until `sealed deal adjust` is given those readings again.
type StaleShare struct {
	Position uint64    `json:"position"` // of the trade that accepted the deal, as in a Share
	Seller   string    `json:"seller"`
	From     time.Time `json:"from"` // the span of those readings
	To       time.Time `json:"to"`

	// Begun says that the deal is listed for another cause: it has half of a later adjustment, whose other half may still be
	// on its way. Its amount is in force until then, and only a still later adjustment rules that one out.
	Begun bool `json:"begun,omitempty"`

	// Step is how many seconds each reading lasts, in a span of Coverage that no adjustment shows. Otherwise it is zero.
	Step int64 `json:"step_s,omitempty"`
}

// StaleShares returns those of a period's deals at its closing, by position, and fails as Statement does. The period must name no member.
// An office of release 0.4.0 cannot tell, and the error then matches errors.ErrUnsupported.
func (c *Client) StaleShares(ctx context.Context, p Period) ([]StaleShare, error) {
	if known := c.noneStale.Load(); known != nil && known.answers(p) {
		return nil, nil
	}
	return c.shares(ctx, officeapi.StalePath, p)
}

// A sharesAt is a period and a closing. Its stale shares never change, so the end of the statement that made the closing can spare a call.
type sharesAt struct {
	from, to time.Time
	asOf     uint64
	without  Positions
}

// answers reports whether p asks about exactly that.
func (s *sharesAt) answers(p Period) bool {
	return p == Period{From: p.From, To: p.To, AsOf: s.asOf, Without: s.without} && p.From.Equal(s.from) && p.To.Equal(s.to)
}

// MeteredShares is like StaleShares, but returns every deal whose amount follows from readings, with the span that its reason names.
func (c *Client) MeteredShares(ctx context.Context, p Period) ([]StaleShare, error) {
	return c.shares(ctx, officeapi.MeteredPath, p)
}

// Coverage is like StaleShares, but returns the spans for which the office knows each seller to have readings, with no Position.
// An office of release 0.4.1 cannot tell either.
func (c *Client) Coverage(ctx context.Context, p Period) ([]StaleShare, error) {
	return c.shares(ctx, officeapi.CoveragePath, p)
}

func (c *Client) shares(ctx context.Context, path string, p Period) (stale []StaleShare, _ error) {
	_, err := callPeriod(ctx, c, path, p, func(s *StaleShare) error {
		stale = append(stale, *s)
		return checkNames(s.Seller)
	})
	if errors.Is(err, client.ErrMalformed) && strings.Contains(err.Error(), "no such call") {
		err = errors.Join(errors.ErrUnsupported, err)
	}
	return stale, err
}
