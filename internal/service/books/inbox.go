package books

import (
	"context"
	"slices"
	"time"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/service/books/watchers"
	"tidewater.example/sealed/office"
)

// Inbox returns the first page of a member's trades that a query selects, among those up to a position.
func (b *Books) Inbox(ctx context.Context, member string, q office.Query, through uint64) (page []office.Entry, _ error) {
	if err := b.checkLists(through); err != nil {
		return nil, err
	}
	err := b.read(ctx, func(v *view) error {
		positions, err := v.selected(member, q, through)
		if err != nil {
			return err
		}
		entries, err := b.entriesAt(v, positions, through)
		for _, e := range entries {
			page = append(page, listed(e))
		}
		return err
	})
	return page, err
}

func listed(e *watchers.Entry) office.Entry {
	links := office.Links{Repeats: e.Repeats, EndedBy: e.EndedBy, Adjusted: deal.Adjustment{Revision: e.Revision, AmountWh: e.AmountWh}, Pending: e.Pending}
	return office.Entry{Position: e.Position, ID: e.ID, Time: time.UnixMilli(int64(e.TimeMs)).UTC(), Links: links}
}

// Amended returns the first of a member's trades up to a query's cursor that come again within the positions which its page covers.
func (b *Books) Amended(ctx context.Context, member string, q office.Query, page []office.Entry, through uint64) (amended []office.Amendment, _ error) {
	if q.After == 0 {
		return nil, nil
	}
	err := b.read(ctx, func(v *view) error {
		after, last, err := v.bounds(q, through)
		if err != nil {
			return err
		}
		if len(page) == officeapi.InboxPage {
			last = page[len(page)-1].Position
		}
		due, err := b.amendments.between(v, member, after, last)
		if err != nil {
			return err
		}
		due = slices.DeleteFunc(due, func(a amendment) bool { return uint64(a.again) > q.After })
		again, err := b.amended(v, map[string][]amendment{member: due[:min(len(due), officeapi.InboxPage)]}, through)
		for _, e := range again {
			amended = append(amended, office.Amendment{At: e.Position, Entry: listed(e.Amends)})
		}
		return err
	})
	return amended, err
}

// bounds returns the positions after which, and up to which, a query selects.
func (v *view) bounds(q office.Query, through uint64) (after, last uint64, err error) {
	last = through
	if !q.Since.IsZero() {
		after, err = v.savedBefore(q.Since, through)
	}
	if err == nil && !q.Until.IsZero() {
		last, err = v.savedBefore(q.Until, through)
	}
	return max(q.After, after), last, err
}

// selected returns the positions of an inbox's page.
func (v *view) selected(member string, q office.Query, through uint64) (page []int64, _ error) {
	after, last, err := v.bounds(q, through)
	if err != nil {
		return nil, err
	}
	for first, last := range stretches(after, last, stretchBits) {
		own, err := v.ownPositions(member, first, last)
		if err != nil {
			return nil, err
		}
		page = append(page, own...)
		if len(page) >= officeapi.InboxPage {
			return page[:officeapi.InboxPage], nil
		}
	}
	return page, nil
}

// savedBefore counts the trades up to a position that were saved before a time. Blocks' times never fall, so it bisects.
func (v *view) savedBefore(t time.Time, through uint64) (uint64, error) {
	low, high := uint64(0), through
	for low < high {
		middle := high - (high-low)/2
		trades, err := v.tradesAt(int64(middle))
		if err != nil {
			return 0, err
		}
		if time.UnixMilli(trades[0].timeMs).Before(t) {
			low = middle
		} else {
			high = middle - 1
		}
	}
	return low, nil
}
