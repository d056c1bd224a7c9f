package books

import (
	"context"
	"iter"
	"time"

	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/office"
)

// stretchBits is the shift with which the indexes by member begin. Were they by name first, each of 40,000 members would
// have a page of its own being filled, and a commit would write them all. The price is one look-up for each stretch.
const stretchBits = 20

// stretches cuts the positions after one and up to another wherever their bits from the given one up change.
func stretches(after, through uint64, bits int) iter.Seq2[int64, int64] {
	return func(yield func(first, last int64) bool) {
		for after < through {
			first := after + 1
			after = min(first|(1<<bits-1), through)
			if !yield(int64(first), int64(after)) {
				return
			}
		}
	}
}

// These select the trades of the member $3, from the position $1 to $2 within one stretch.
const (
	inStretch     = `SELECT position FROM trades WHERE position >> 20 = CAST($1 AS bigint) >> 20 AND position BETWEEN $1 AND $2`
	writtenTrades = inStretch + ` AND author = $3`
	takenTrades   = inStretch + ` AND counterparty = $3`
	ownTrades     = writtenTrades + ` UNION ` + takenTrades
)

// inboxQuery reads at most a page from each of two indexes.
const inboxQuery = `
SELECT t.position, t.id, t.time_ms,
	coalesce((SELECT position FROM deals WHERE t.kind = 'deal' AND deal = t.deal AND position < t.position), 0),
	coalesce((SELECT position FROM endings WHERE t.kind = 'deal' AND deal = t.deal AND position <= $4), 0)
FROM trades AS t WHERE t.position IN (
	SELECT * FROM (` + writtenTrades + ` ORDER BY position LIMIT $5) AS written UNION
	SELECT * FROM (` + takenTrades + ` ORDER BY position LIMIT $5) AS taken
) ORDER BY t.position LIMIT $5`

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
	for first, last := range stretches(max(q.After, early), last, stretchBits) {
		args := []any{first, last, member, int64(through), officeapi.InboxPage - len(page)}
		err = b.query(ctx, inboxQuery, args, []any{&e.Position, &id, &timeMs, &e.Repeats, &e.EndedBy}, func() {
			copy(e.ID[:], id)
			e.Time = time.UnixMilli(timeMs).UTC()
			page = append(page, e)
		})
		if err != nil || len(page) == officeapi.InboxPage {
			break
		}
	}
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
