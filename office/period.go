package office

import (
	"context"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/protocol/read"
)

// callPeriod passes on the items of an answer for a period, and holds its summary against what the ledger has written off.
func callPeriod[Item any](ctx context.Context, c *Client, path string, p Period, each func(*Item) error) (*Summary, error) {
	corrects, check := path == officeapi.CorrectionsPath, p.Check
	if corrects {
		check = p.CheckCorrections
	}
	if err := check(); err != nil {
		return nil, err
	}
	p.From, p.To = p.From.UTC(), p.To.UTC()
	if last := Ever().To; p.To.After(last) && p.From.Before(last) { // nothing is delivered later, and JSON has no year 10000
		p.To = last
	}
	request, err := newRequest(ctx, c, p, time.Time{})
	if err != nil {
		return nil, err
	}
	secret, _ := c.member.Keys().GrantKey()
	request.Grant = wire.Marshal(read.NewGrantClaim(request.Ledger, c.member.Address().Sign, &secret))
	var writtenOff officeapi.Set
	if p.AsOf != 0 || c.Offices() > 1 {
		if writtenOff, err = c.member.WrittenOff(ctx); err != nil {
			return nil, err
		}
	}
	offices := c.inOrder()
	if needed := p.counted(writtenOff, request.Through, corrects); len(needed) > 0 && len(offices) > 1 {
		offices = c.holderFirst(ctx, offices, *request, needed)
	}
	end, err := callAmong[periodEnd](ctx, c, offices, path, request, each)
	if err != nil {
		return nil, err
	}
	summary := &end.Summary
	if err := summary.check(); err != nil {
		return nil, err
	}
	if len(summary.Lacks.set().Minus(writtenOff)) > 0 {
		if writtenOff, err = c.member.WrittenOff(ctx); err != nil {
			return nil, err
		}
	}
	if unread := summary.Lacks.set().Minus(writtenOff); len(unread) > 0 { // an office of 0.4.0 says so of trades that it has yet to read again
		return nil, client.ErrUnconfirmed.Errorf("this answer may be short: the office lacks the trades at %v, which are not written off; if that lasts, an archive may be down", unread)
	}
	summary.nameEmptyClosings()
	if err := p.CheckLosses(summary, writtenOff, corrects); err != nil {
		return summary, err
	}
	if end.NoneStale {
		c.noneStale.Store(&sharesAt{p.From, p.To, summary.AsOf, summary.Without})
	}
	return summary, nil
}

// A periodEnd is the end of an answer for a period.
type periodEnd struct {
	Summary
	NoneStale bool `json:"none_stale"` // see sharesAt
}

// holderFirst moves to the front the first office that has the most of some written-off trades. An answer says only
// at its end what the office lacks, when its lines have been given out, so this asks each for a statement that has none.
func (c *Client) holderFirst(ctx context.Context, offices []Contact, request officeapi.Request[Period], needed officeapi.Set) []Contact {
	request.Query = Period{From: time.Unix(0, 0).UTC(), To: time.Unix(1, 0).UTC(), Member: request.Query.Member}
	holder, most := offices[0], uint64(0)
	_ = c.inTurn(ctx, offices, func(t try) (another bool, _ error) { // the call itself will say what fails
		summary, err := callAt[Summary](ctx, c, t, officeapi.StatementPath, &request, func(*Line) error { return nil })
		if err != nil {
			return anotherMayServe(err), err
		}
		if held := needed.Minus(summary.Lacks.set()).Len(); held > most {
			holder, most = t.office, held
		}
		return most < needed.Len(), client.ErrWrittenOff // with an error, inTurn remembers no office
	})
	return withFirst(offices, holder)
}

// turnFrom reports whether another office has more of the written-off trades up to some losses than the one whose
// page has named them. The client's calls then begin at that office.
func (c *Client) turnFrom(ctx context.Context, losses []Loss, listing *officeapi.Request[Query], after uint64) (turned bool, _ error) {
	offices := c.inOrder()
	if len(losses) == 0 || len(offices) == 1 {
		return false, nil
	}
	name, err := c.member.Name(ctx)
	if err != nil {
		return false, err
	}
	writtenOff, err := c.member.WrittenOff(ctx)
	if err != nil {
		return false, err
	}
	needed := officeapi.Set(writtenOff).UpTo(losses[len(losses)-1].Last).Minus(officeapi.Through(after))
	request := officeapi.Request[Period]{Ledger: listing.Ledger, Through: listing.Through, WaitMs: listing.WaitMs, Query: Period{Member: name}}
	holder := c.holderFirst(ctx, offices, request, needed)[0]
	c.answered.Store(&holder)
	return holder != offices[0], nil
}
