package office

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/protocol/fate"
	"tidewater.example/sealed/internal/rosters/offices"
)

// A State is what has become of an offer of a deal.
type State = fate.State

// An offer is open until it is accepted, has lapsed or has ended. Lapsed and ended are final.
const (
	OfferOpen     = fate.Open
	OfferAccepted = fate.Accepted
	OfferLapsed   = fate.Lapsed // its deadline has passed on the ledger, and no trade accepted it
	OfferEnded    = fate.Ended  // its deal was cancelled or voided, before or after it was accepted

	// OfferUnknown is in place of OfferLapsed if the offer may have been accepted by a trade that was written off
	// before the office had read it, or on the lost ledger that this one follows.
	OfferUnknown = fate.Unknown
)

// An Offered names an offer of a deal that the member has made or received.
type Offered struct {
	Deal     deal.ID
	Deadline time.Time

	// Ledger is the offer's field of that name. Without it no offer lapses on a ledger that follows a lost one.
	Ledger digest.Hash
	// Made is a time of the ledger's before which the offer did not exist. Without it no offer lapses while the office lacks any earlier trade.
	Made time.Time
}

// facts returns those that need no office.
func (o Offered) facts(l *client.Ledger, readUntil time.Time) fate.Facts {
	f := fate.Facts{Deadline: o.Deadline, Made: o.Made, ReadUntil: readUntil, Origin: fate.ThisLedger}
	switch {
	case l == nil, o.Ledger == l.ID(): // a News that a caller has made has no ledger
	case o.Ledger != digest.Hash{}:
		f.Origin = fate.OtherLedger
	case l.Genesis().Predecessor != nil:
		f.Origin = fate.EitherLedger
	}
	return f
}

// An Acceptance is the office's word that a trade was the first to accept a deal of the member's.
type Acceptance struct {
	Deal deal.ID `json:"deal"`
	Entry
}

// A Fate is the office's word on an offer.
type Fate struct {
	State State
	Entry Entry // of the trade that accepted it, if any
}

// Fates returns what has become of each of some offers, as the ledger ends now. As with an inbox, the
// office could leave an acceptance out. [Client.Fetch] proves those that it names.
func (c *Client) Fates(ctx context.Context, offers ...Offered) ([]Fate, error) {
	now, _ := c.member.Clock()
	var passed time.Time // the latest deadline that has come; the answer is for a ledger that has reached it
	for _, o := range offers {
		if o.Deadline.Before(now) && o.Deadline.After(passed) {
			passed = o.Deadline
		}
	}
	request, err := newRequest(ctx, c, []digest.Hash(nil), passed)
	if err != nil {
		return nil, err
	}
	writtenOff := sync.OnceValues(func() (officeapi.Set, error) { return c.member.WrittenOff(ctx) })
	fates := make([]Fate, 0, len(offers))
	for part := range slices.Chunk(offers, officeapi.MaxAcceptances) {
		request.Query = request.Query[:0]
		for _, o := range part {
			request.Query = append(request.Query, digest.Hash(o.Deal))
		}
		answer, err := offices.Gather(request, func(each func(*officeapi.DealTrade) error) (*officeapi.Acceptances, error) {
			return call[officeapi.Acceptances](ctx, c, officeapi.AcceptancesPath, request, each)
		})
		if err == nil {
			err = answer.CompleteLosses(ctx, func(context.Context) (officeapi.Set, error) { return writtenOff() })
		}
		if err != nil {
			return nil, err
		}
		for _, o := range part {
			first := answer.Accepted[digest.Hash(o.Deal)]
			entry := Entry{Position: first.Position, ID: first.ID, Time: first.Time, Links: Links{EndedBy: first.EndedBy}}
			state := answer.Fate(digest.Hash(o.Deal), o.facts(c.member.Ledger(), passed))
			if state == OfferEnded {
				c.noteEnded(o.Deal, o.Deadline)
			}
			fates = append(fates, Fate{state, entry})
		}
	}
	return fates, nil
}

// noteEnded keeps the member from accepting an offer that is still open, and whose deal another copy of its profile may have cancelled.
func (c *Client) noteEnded(id deal.ID, deadline time.Time) {
	if now, _ := c.member.Clock(); now.Before(deadline) {
		c.member.NoteCancellation(id)
	}
}

// Fetch is [Client.Check] by the office's own proof, so that no gateway learns whose trade it is. It reads the trade
// through a gateway only if the office no longer keeps that proof.
func (c *Client) Fetch(ctx context.Context, e Entry) (*Item, error) {
	w := c.Watch(Cursor{Position: e.Position - 1})
	w.ReadExpired = true
	for news, err := range w.Follow(ctx) {
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(news.Items, func(item *Item) bool { return item.Position == e.Position && item.ID == e.ID }); i >= 0 {
			return news.Items[i], nil
		}
		if news.Cursor.Position >= e.Position {
			break
		}
	}
	return nil, ErrBadInbox.Errorf("the office names trade %v at position %d, but does not prove it to be this member's", e.ID, e.Position)
}
