package books

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/net/officeapi"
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
			links := office.Links{Repeats: e.Repeats, EndedBy: e.EndedBy}
			if e.Void { // an inbox has the ending on the deal, and can be asked for again
				links = office.Links{}
			}
			page = append(page, office.Entry{Position: e.Position, ID: e.ID, Time: time.UnixMilli(int64(e.TimeMs)).UTC(), Links: links})
		}
		return err
	})
	return page, err
}

// selected returns the positions of an inbox's page.
func (v *view) selected(member string, q office.Query, through uint64) (page []int64, err error) {
	early, last := uint64(0), through
	if !q.Since.IsZero() {
		early, err = v.savedBefore(q.Since, through)
	}
	if err == nil && !q.Until.IsZero() {
		last, err = v.savedBefore(q.Until, through)
	}
	if err != nil {
		return nil, err
	}
	for first, last := range stretches(max(q.After, early), last, stretchBits) {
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
