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
		holder, _ := c.holderOf(ctx, offices, *request, needed)
		offices = withFirst(offices, holder)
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

// holderOf returns the first office that has the most of some written-off trades, and all that it lacks. An answer says only
// at its end what the office lacks, when its lines have been given out, so this asks each for a statement that has none.
// Every try is hasty, since the call can do without a better office.
func (c *Client) holderOf(ctx context.Context, offices []Contact, request officeapi.Request[Period], needed officeapi.Set) (holder Contact, lacks officeapi.Set) {
	request.Query = Period{From: time.Unix(0, 0).UTC(), To: time.Unix(1, 0).UTC(), Member: request.Query.Member}
	holder, most := offices[0], uint64(0)
	for _, office := range offices {
		summary, err := callAt[Summary](ctx, c, try{office, true}, officeapi.StatementPath, &request, func(*Line) error { return nil })
		if err == nil && summary.check() == nil { // the call itself will say what fails
			if held := needed.Minus(summary.Lacks.set()).Len(); held > most {
				holder, lacks, most = office, summary.Lacks.set(), held
			}
		}
		if most == needed.Len() || ctx.Err() != nil {
			break
		}
	}
	return holder, lacks
}

// betterPage repeats a page that has named some losses at the office that has the most of the written-off trades up to those.
// The client's calls then begin at that office. It returns nil if the first page is to stand.
func (c *Client) betterPage(ctx context.Context, losses []Loss, listing *officeapi.Request[Query]) (*listedPage, error) {
	offices := c.inOrder()
	if len(offices) == 1 {
		return nil, nil
	}
	name, err := c.member.Name(ctx)
	if err != nil {
		return nil, err
	}
	writtenOff, err := c.member.WrittenOff(ctx)
	if err != nil {
		return nil, err
	}
	ahead := officeapi.Set(writtenOff).UpTo(listing.Through).Minus(officeapi.Through(listing.Query.After))
	needed := ahead.UpTo(losses[len(losses)-1].Last)
	if len(needed) == 0 {
		return nil, nil
	}
	// An office that is behind need not catch up in order to say that it has nothing more.
	probe := officeapi.Request[Period]{Ledger: listing.Ledger, Through: ahead[len(ahead)-1].Last, WaitMs: listing.WaitMs, Query: Period{Member: name}}
	holder, lacks := c.holderOf(ctx, offices, probe, needed)
	if holder == offices[0] {
		return nil, nil
	}
	page, err := c.at(holder).nextPage(ctx, listing)
	hidesLosses := len(page.losses) == 0 && ahead.Minus(lacks).Len() < ahead.Len() // an office of 0.4.0 names none
	if err != nil || hidesLosses {
		return nil, nil
	}
	c.answered.Store(&holder)
	return &page, nil
}
