package books

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/office"
)

// inboxQuery reads at most a page from each of two indexes, so its cost follows the page and not the ledger.
const inboxQuery = `
SELECT t.position, t.id, t.time_ms,
	coalesce((SELECT position FROM deals WHERE t.kind = 'deal' AND deal = t.deal AND position < t.position), 0),
	coalesce((SELECT position FROM endings WHERE t.kind = 'deal' AND deal = t.deal AND position <= $4), 0)
FROM (
	SELECT * FROM (SELECT * FROM trades WHERE author = $1 AND position > $2 AND position <= $3 ORDER BY position LIMIT $5) AS written
	UNION
	SELECT * FROM (SELECT * FROM trades WHERE counterparty = $1 AND position > $2 AND position <= $3 ORDER BY position LIMIT $5) AS received
) AS t ORDER BY t.position LIMIT $5`

// Inbox returns the first page of a member's trades that a query selects, among those up to a position.
func (b *Books) Inbox(ctx context.Context, member string, q office.Query, through uint64) (page []office.Entry, err error) {
	early, last := uint64(0), through
	if !q.Since.IsZero() {
		early, err = b.savedBefore(ctx, q.Since, through)
	}
	if err == nil && !q.Until.IsZero() {
		last, err = b.savedBefore(ctx, q.Until, through)
	}
	if err != nil || q.After >= last {
		return nil, err
	}
	var e office.Entry
	var id []byte
	var timeMs int64
	args := []any{member, int64(max(q.After, early)), int64(last), int64(through), officeapi.InboxPage}
	err = b.query(ctx, inboxQuery, args, []any{&e.Position, &id, &timeMs, &e.Repeats, &e.EndedBy}, func() {
		copy(e.ID[:], id)
		e.Time = time.UnixMilli(timeMs).UTC()
		page = append(page, e)
	})
	return page, err
}

// savedBefore counts the trades up to a position that were saved before a time. Blocks' times never fall, so it bisects.
func (b *Books) savedBefore(ctx context.Context, t time.Time, through uint64) (uint64, error) {
	low, high := uint64(0), through
	for low < high {
		middle := high - (high-low)/2
		var timeMs int64
		if err := b.readers.QueryRowContext(ctx, `SELECT time_ms FROM trades WHERE position = $1`, int64(middle)).Scan(&timeMs); err != nil {
			return 0, err
		}
		if time.UnixMilli(timeMs).Before(t) {
			low = middle
		} else {
			high = middle - 1
		}
	}
	return low, nil
}
