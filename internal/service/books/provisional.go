package books

// A migration needs every old trade, so an archive that is down holds it up. The office then answers from the rows as they
// are, and ends each such answer with an error, since nothing proves those rows.

import (
	"context"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
)

// migrationStall is for how long a migration may stand still before calls stop waiting for it.
const migrationStall = 5 * time.Second

// provisionalKey marks the context of an answer that may read unchecked rows.
type provisionalKey struct{}

// AwaitMigration reports whether no row is unchecked. It waits for that while the migration advances, and the context lasts.
func (b *Books) AwaitMigration(ctx context.Context) bool {
	for {
		_, advanced := b.watch()
		if b.unchecked.Load() == 0 {
			return true
		}
		select {
		case <-advanced:
		case <-time.After(migrationStall):
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// Provisionally makes an answer as of a position although rows are unchecked. It always returns an error.
func (b *Books) Provisionally(ctx context.Context, source RangeSource, through uint64, answer func(context.Context) error) error {
	if err := b.readAhead(ctx, source, through); err != nil {
		return err
	}
	checked := b.Position()
	if err := answer(context.WithValue(ctx, provisionalKey{}, true)); err != nil {
		return err
	}
	return code.Unconfirmed.Errorf("this answer is from an earlier build's rows, which the office has checked against the ledger only up to position %d; "+
		"if that does not rise, an archive may be down", checked)
}

// readAhead adds the trades after the unchecked rows, up to a position, as further unchecked rows. The migration replaces them too.
func (b *Books) readAhead(ctx context.Context, source RangeSource, through uint64) error {
	if err := b.readingAhead.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.readingAhead.Release(1)
	switch unchecked := b.unchecked.Load(); {
	case max(unchecked, b.Position()) >= through:
		return nil
	case unchecked == 0:
		return errMigrated
	default:
		return b.take(ctx, source, client.Range{From: unchecked + 1, To: through}, source.SettleRange, b.commitAhead)
	}
}

var errMigrated = code.Unavailable.Errorf("the office has just checked the last row of an earlier build, and is catching up; ask again")

func (b *Books) commitAhead(ctx context.Context, batch []*posting) error {
	for _, p := range batch {
		if p.change != nil {
			p.sale.delivery, p.change.delivery = delivery{}, delivery{} // as in version 1, so that they are in no list that the migration reads
		}
	}
	return b.write(context.WithoutCancel(ctx), func(e *edit) error { // a caller that hangs up must not leave a commit in doubt
		if e.head.unchecked == 0 {
			return errMigrated
		}
		e.trusting, e.head.unchecked = true, batch[len(batch)-1].trade.position
		defer clear(e.changes) // unchecked rows are in no sum
		return e.post(batch)
	})
}
