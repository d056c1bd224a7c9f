package office

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/officeapi"
)

// ErrBadInbox says that the office listed what was not asked for, or what the ledger contradicts.
const ErrBadInbox = code.BadInbox

// KindUnreadable is that of an inbox's trade which exists, and may be for a key of the member's that it has lost.
const KindUnreadable energy.Kind = "unreadable"

// A Query selects from a member's trades. The zero value selects all.
type Query struct {
	After uint64    `json:"after"`          // a cursor: the position of the last trade that the caller has
	Since time.Time `json:"since,omitzero"` // saved at or after this time
	Until time.Time `json:"until,omitzero"` // saved before this time, which must have come: see client.Member.EndAfter
}

// Lacks returns those of an office's losses in which the query may select a trade.
func (q Query) Lacks(losses []Loss) []Loss {
	return slices.DeleteFunc(slices.Clone(losses), func(l Loss) bool {
		when := l.Times()
		tooLate := !q.Until.IsZero() && !when.From.Before(q.Until)
		return l.Last <= q.After || when.Until.Before(q.Since) || tooLate
	})
}

// CheckWhole fails with client.ErrWrittenOff if the query lacks any of an office's losses.
func (q Query) CheckWhole(losses []Loss) error {
	lacked := q.Lacks(losses)
	if len(lacked) == 0 {
		return nil
	}
	slices.SortFunc(lacked, func(a, b Loss) int { return cmp.Compare(a.Last, b.Last) })
	first, last := lacked[0], lacked[len(lacked)-1]
	return code.WrittenOff.Errorf("trades from %s to %s were written off before the office had read them, so some of yours may be missing; all others are given, and --after %d goes on behind them",
		first.Times().From.Format(time.RFC3339), last.Times().Until.Format(time.RFC3339), last.Last)
}

// An Entry is the office's word that a trade names the member as its author or its counterparty.
type Entry struct {
	Position uint64    `json:"position"`
	ID       client.ID `json:"id"`
	Time     time.Time `json:"time"`
	Links
}

// Links are the office's word on what other trades of the inbox have done to the deal that an entry accepts, voids or adjusts.
type Links struct {
	Repeats uint64 `json:"repeats,omitzero"`  // the position that accepted it first, if that is another
	EndedBy uint64 `json:"ended_by,omitzero"` // the position that cancelled or voided it

	// Adjusted is the adjustment that bills count, or zero if there is none.
	Adjusted deal.Adjustment `json:"adjusted,omitzero"`
	// Pending marks half of a void or an adjustment, which changes nothing until the other party has been sent it too.
	Pending bool `json:"pending,omitzero"`
}

// An Amendment is an entry from before a cursor, whose deal the trade at a later position has ended or adjusted. That trade is not the member's.
type Amendment struct {
	At uint64 `json:"amended_at"`
	Entry
}

// An InboxEnd is what an office says after a page of entries.
type InboxEnd struct {
	Gap
	// Amended has those of the positions that the page covers, in order. If they fill a page themselves, more may follow the last.
	Amended []Amendment `json:"amended,omitempty"`
	// Losses are all the written-off trades that the office has not read.
	Losses []Loss `json:"losses,omitempty"`
}

// A Gap is what a caller that goes by a cursor may be missing, since the office cannot tell the parties of a trade that it has not read.
type Gap struct {
	// Returned has the member's trades before the cursor that were written off, and may have been recovered since it was given out. Ask again from before them.
	Returned []uint64 `json:"returned,omitempty"`
}

// An Item is an entry whose trade the member has verified, opened and judged.
type Item struct {
	deal.Record
	Links

	// Returned is set by a watch for a trade behind the cursor that the ledger has written off, and that this office has all the same.
	// The office that passed it may have lacked it, or else this is a repeat. It is also set for a void or an adjustment whose other half is such a trade.
	Returned bool `json:"returned,omitzero"`
	// Recovered is set by a watch for an item that comes in order, at a place that the ledger has written off.
	// It matters to a program that serves other readers from one watch, since they may have passed it by.
	Recovered bool `json:"-"`
	// Amended marks a trade that comes again because a void or an adjustment of its deal has taken effect, by a trade to the other party.
	// It is the member's own half, or the deal's acceptance if the member was off the roster and was sent none.
	Amended bool `json:"amended,omitzero"`
	// AmendedAt is the position of that other trade.
	AmendedAt uint64 `json:"amended_at,omitzero"`
}

// Place returns the position at which the item is given, and from which to go on. It is the trade's own unless the item is Amended.
func (i *Item) Place() uint64 {
	if i.Amended {
		return cmp.Or(i.AmendedAt, i.EndedBy)
	}
	return i.Position
}

// Ending returns the position that ended a deal, if the item is what tells of that. Otherwise it is zero.
func (i *Item) Ending() uint64 {
	switch {
	case i.Deal != nil && i.Deal.Ends:
		return i.Position
	case i.Kind == deal.KindVoid, i.Amended:
		return i.EndedBy
	}
	return 0
}

// After returns the item with what another says of the same deal, since the office's word is as of when it was sent.
// It returns the item itself if that is nothing new, and otherwise a copy.
func (i *Item) After(other *Item) *Item {
	if i.Deal == nil || other.Deal == nil || i.Deal.ID != other.Deal.ID || i.Kind == deal.KindCancel {
		return i
	}
	links := i.Links
	links.EndedBy = cmp.Or(links.EndedBy, other.EndedBy, other.Ending())
	if other.Adjusted.Overrides(links.Adjusted) {
		links.Adjusted = other.Adjusted
	}
	if own := i.Deal.Adjustment; links.EndedBy > 0 || own != nil && !own.Overrides(links.Adjusted) {
		links.Pending = false
	}
	if links == i.Links {
		return i
	}
	updated := *i
	updated.Links = links
	return &updated
}

// List yields the member's entries in order, a page at a time, without checking them against the ledger. An error ends it.
func (c *Client) List(ctx context.Context, q Query) iter.Seq2[[]Entry, error] {
	return func(yield func([]Entry, error) bool) {
		for page, err := range c.pages(ctx, q) {
			if !yield(page.entries, err) {
				return
			}
		}
	}
}

// A listedPage is all that an office lists of some consecutive positions.
type listedPage struct {
	entries []Entry
	amended []Amendment
	losses  []Loss
	gap     Gap
	full    bool // more may follow
}

// inOrder returns its entries by their places, with the amendments of the trades up to a cursor.
// A later trade needs none, since the same listing gives it as it stands at the end. Nor does a member that wrote the change.
func (p listedPage) inOrder(cursor uint64) []Amendment {
	all := slices.DeleteFunc(slices.Clone(p.amended), func(a Amendment) bool {
		return a.Position > cursor || slices.ContainsFunc(p.entries, func(e Entry) bool { return e.Position == a.At })
	})
	for _, e := range p.entries {
		all = append(all, Amendment{Entry: e})
	}
	slices.SortFunc(all, func(a, b Amendment) int { return cmp.Compare(max(a.At, a.Position), max(b.At, b.Position)) })
	return all
}

func (c *Client) pages(ctx context.Context, q Query) iter.Seq2[listedPage, error] {
	return func(yield func(listedPage, error) bool) {
		request, err := newRequest(ctx, c, q, q.Until)
		if err == nil {
			err = checkWithin(q.After, request.Through+1)
		}
		var doubt error // of any page, which ends the sequence
		var losses []Loss
		told, hasCompared := 0, false
		for err == nil {
			var page listedPage
			from := request.Query
			page, err = c.nextPage(ctx, request)
			if lacked := from.Lacks(page.losses); len(lacked) > 0 && !hasCompared {
				again := *request
				again.Query, hasCompared = from, true
				var better *listedPage
				if better, err = c.betterPage(ctx, lacked, &again); err != nil {
					break
				} else if better != nil {
					page, request = *better, &again
				}
			}
			if c.OnGap != nil && from.After == q.After && len(page.gap.Returned) > 0 {
				c.OnGap(page.gap)
			}
			losses = officeapi.JoinLosses(losses, q.Lacks(page.losses)) // another office may give the next page
			if c.OnLosses != nil && len(losses) > told {
				c.OnLosses(losses)
				told = len(losses)
			}
			answered := err == nil || len(page.entries) > 0 && errors.Is(err, client.ErrUnconfirmed) // by an office that is being upgraded
			if answered && !yield(page, nil) {
				return
			}
			doubt = cmp.Or(err, doubt)
			if answered && page.full {
				err = nil
			} else if err = doubt; err == nil {
				break
			}
		}
		if err == nil && c.OnLosses == nil && !q.Until.IsZero() {
			err = q.CheckWhole(losses)
		}
		if err != nil {
			yield(listedPage{}, err)
		}
	}
}

// nextPage moves the request's cursor past the page that it returns.
func (c *Client) nextPage(ctx context.Context, request *officeapi.Request[Query]) (listedPage, error) {
	q, from := &request.Query, request.Query.After
	var page []Entry
	end, err := call[InboxEnd](ctx, c, officeapi.InboxPath, request, func(e *Entry) error {
		inTime := !e.Time.Before(q.Since) && (q.Until.IsZero() || e.Time.Before(q.Until))
		if e.Position <= q.After || e.Position > request.Through || !inTime || len(page) == officeapi.InboxPage {
			return ErrBadInbox.Errorf("the office lists position %d out of order, or outside what was asked for", e.Position)
		}
		page, q.After = append(page, *e), e.Position
		return nil
	})
	listed := listedPage{entries: page, full: len(page) == officeapi.InboxPage}
	if err != nil {
		return listed, err
	}
	place := from
	for _, a := range end.Amended {
		if a.Position > from || a.At <= place || a.At > request.Through || listed.full && a.At > q.After {
			return listedPage{}, ErrBadInbox.Errorf("the office amends position %d out of order, or outside what was asked for", a.Position)
		}
		place = a.At
	}
	listed.amended, listed.losses, listed.gap = end.Amended, end.Losses, end.Gap
	if len(end.Amended) >= officeapi.InboxPage {
		listed.entries = slices.DeleteFunc(page, func(e Entry) bool { return e.Position > place })
		listed.full, q.After = true, place
	}
	return listed, nil
}

// An inbox rebuilds its trades in waves. A read spends most of its time waiting at the gateway for others to
// join it, so a wide wave takes little longer than a narrow one. See journal/interfaces.md.
const (
	leastWave = 8
	mostWave  = 64
	slowWave  = 500 * time.Millisecond
)

// nextWave returns how many trades to rebuild at once, after a wave of that width took so long.
// A ledger that is slow or overloaded gets the fewest.
func nextWave(width int, took time.Duration) int {
	if took > slowWave {
		return leastWave
	}
	return min(2*width, mostWave)
}

// Inbox yields the member's trades in order. The office only says where they are, and each is then
// rebuilt from the ledger. So the office can forge none. It can leave one out, which Member.Find would show.
// A trade from before the cursor comes again, as Amended, if its deal has changed since. So go on from the last item's Place.
func (c *Client) Inbox(ctx context.Context, q Query) iter.Seq2[*Item, error] {
	return func(yield func(*Item, error) bool) {
		width := leastWave
		var given accepted
		for listed, err := range c.pages(ctx, q) {
			if err != nil {
				yield(nil, err)
				return
			}
			for page := listed.inOrder(q.After); len(page) > 0; {
				began := time.Now()
				items, errs := c.checkAll(ctx, page[:min(width, len(page))])
				page, width = page[len(items):], nextWave(width, time.Since(began))
				for i, err := range errs {
					if err == nil {
						given.mark(items[i])
					}
					if !yield(items[i], err) || err != nil {
						return
					}
				}
			}
		}
	}
}

func (c *Client) checkAll(ctx context.Context, entries []Amendment) ([]*Item, []error) {
	items, errs := make([]*Item, len(entries)), make([]error, len(entries))
	var reads sync.WaitGroup
	for i, e := range entries {
		reads.Go(func() {
			items[i], errs[i] = c.Check(ctx, e.Entry)
			if errs[i] == nil {
				items[i].Amended, items[i].AmendedAt = e.At > 0, e.At
			}
		})
	}
	reads.Wait()
	return items, errs
}

// Check rebuilds an entry's trade from the ledger. It fails with ErrBadInbox if that contradicts the entry.
func (c *Client) Check(ctx context.Context, e Entry) (*Item, error) {
	saved, verdict, err := deal.Read(ctx, c.member, e.ID)
	if errors.Is(err, client.ErrNotAuthorized) && !c.hasLostKeys() {
		saved, verdict, err = c.readDisclosed(ctx, e)
	}
	switch {
	case errors.Is(err, client.ErrWrittenOff):
		verdict.Kind = energy.KindWrittenOff
		saved, err = c.place(ctx, e.ID)
	case errors.Is(err, client.ErrNotAuthorized) && c.hasLostKeys():
		verdict.Kind = KindUnreadable
		saved, err = c.place(ctx, e.ID)
	case err == nil && !c.isParty(saved):
		err = client.ErrNotAuthorized // a grant opens others' trades too
	}
	switch {
	case errors.Is(err, client.ErrUnknownID), errors.Is(err, client.ErrNotAuthorized), errors.Is(err, client.ErrMalformedTrade):
		return nil, errNotOwn(e, err)
	case err != nil:
		return nil, err
	case saved.Position != e.Position || !saved.Time.Equal(e.Time):
		return nil, ErrBadInbox.Errorf("the office lists trade %v at another position or time than the ledger does", e.ID)
	}
	return c.newItem(saved, verdict, e.Links), nil
}

func (c *Client) newItem(saved *client.Trade, verdict deal.Verdict, links Links) *Item {
	if verdict.Terms != nil && (verdict.Ends || links.EndedBy > 0) {
		c.noteEnded(verdict.Deal, verdict.Terms.Expires)
	}
	return &Item{Record: deal.NewRecord(saved, verdict), Links: links}
}

func errNotOwn(e Entry, why error) error {
	return ErrBadInbox.Errorf("the office lists %v at position %d, but the ledger has no such trade of this member (%s)", e.ID, e.Position, client.CodeOf(why))
}

// isParty reports whether a card that the member's name has had is the trade's counterparty, or has signed it.
func (c *Client) isParty(t *client.Trade) bool {
	roster := c.member.Ledger().Roster()
	own, listed := roster.ByKey(c.member.Address().Sign)
	author, _ := roster.ByKey(t.Author)
	to, _ := roster.ByKey(t.To.Sign)
	return listed && (author.Name == own.Name || to.Name == own.Name && to.Address == t.To)
}

// place returns what the ledger proves of a trade that cannot be read.
func (c *Client) place(ctx context.Context, id client.ID) (*client.Trade, error) {
	receipt, err := c.member.Lookup(ctx, id)
	if err != nil {
		return nil, err
	}
	return &client.Trade{Entry: client.Entry{Position: receipt.Position, ID: id, Time: receipt.Time}}, nil
}

// addresses returns all that the member's name has had.
func (c *Client) addresses() []client.Address {
	roster := c.member.Ledger().Roster()
	card, _ := roster.ByKey(c.member.Address().Sign)
	return roster.AddressesOf(card.Name)
}

func (c *Client) hasLostKeys() bool {
	held := c.member.Addresses()
	return slices.ContainsFunc(c.addresses(), func(a client.Address) bool { return !slices.Contains(held, a) })
}
