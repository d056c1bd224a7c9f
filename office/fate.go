package office

import (
	"context"
	"slices"
	"time"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// A State is what has become of an offer of a deal.
type State string

// An offer is open until it is accepted or has lapsed. Only an accepted one can change again, by ending.
const (
	OfferOpen     State = "open"
	OfferAccepted State = "accepted"
	OfferLapsed   State = "lapsed" // its deadline has passed on the ledger, and no trade accepted it
	OfferEnded    State = "ended"  // it was accepted, and the deal was then cancelled or voided

	// OfferUnknown is in place of OfferLapsed if the deadline had passed when the ledger's predecessor ended. That ledger may have accepted the offer.
	OfferUnknown State = "unknown"
)

// An Offered names an offer of a deal that the member has made or received.
type Offered struct {
	Deal     deal.ID
	Deadline time.Time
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

// Fates returns what has become of each of some offers, as the ledger ends now. As with an inbox, the office could leave an
// acceptance out, and cannot know of one that was written off before it was read. [Client.Fetch] proves those that it names.
func (c *Client) Fates(ctx context.Context, offers ...Offered) ([]Fate, error) {
	now, _ := c.member.Clock()
	var passed time.Time // the latest deadline that has come; the answer is for a ledger that has reached it
	for _, o := range offers {
		if o.Deadline.Before(now) && o.Deadline.After(passed) {
			passed = o.Deadline
		}
	}
	request, err := newRequest(ctx, c, []deal.ID(nil), passed)
	if err != nil {
		return nil, err
	}
	accepted := make(map[deal.ID]Entry)
	for part := range slices.Chunk(offers, officeapi.MaxAcceptances) {
		request.Query = request.Query[:0]
		for _, o := range part {
			request.Query = append(request.Query, o.Deal)
		}
		_, err := call[struct{}](ctx, c, officeapi.AcceptancesPath, request, func(a *Acceptance) error {
			if !slices.Contains(request.Query, a.Deal) || a.Position == 0 || a.Position > request.Through {
				return ErrBadInbox.Errorf("the office names an acceptance that was not asked for")
			}
			accepted[a.Deal] = a.Entry
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	fates := make([]Fate, len(offers))
	for i, o := range offers {
		entry := accepted[o.Deal]
		fates[i] = Fate{stateOf(entry, o.Deadline, passed, c.member.Ledger().Genesis().Predecessor), entry}
	}
	return fates, nil
}

func stateOf(acceptance Entry, deadline, passed time.Time, old *genesis.Predecessor) State {
	switch {
	case acceptance.EndedBy > 0:
		return OfferEnded
	case acceptance.Position > 0:
		return OfferAccepted
	case deadline.After(passed):
		return OfferOpen
	case old != nil && !deadline.After(old.Ended()):
		return OfferUnknown
	}
	return OfferLapsed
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
