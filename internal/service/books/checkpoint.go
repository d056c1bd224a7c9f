package books

import (
	"context"
	"log/slog"
	"time"
)

const (
	// checkpointEvery is after how many positions SQLite's log is copied into its database. That is about a second of the grid's peak.
	checkpointEvery = 1 << 14
	// checkpointDelay is how long after a commit the log is copied at the latest. People back up the database's own file.
	checkpointDelay = time.Second
)

// checkpoint syncs SQLite's log and copies it into the database beside the commits, until the context ends. A commit that
// finds 256 MB in the log does the same by itself, and no deal is heard meanwhile. This leaves it only the last second's part.
func (b *Books) checkpoint(ctx context.Context, log *slog.Logger) error {
	for failing := false; b.dialect == sqlite && ctx.Err() == nil; {
		position, committed := b.watch()
		whole, err := b.copyLog(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			log.Warn("failed to copy the database's log, so its own file is out of date, and commits will pause to do that", "error", err)
		}
		failing = err != nil
		if whole {
			select {
			case <-committed:
			case <-ctx.Done():
			}
		}
		delay, cancel := context.WithTimeout(ctx, checkpointDelay)
		b.Await(delay, position+checkpointEvery) // either end of the wait will do
		cancel()
	}
	return ctx.Err()
}

// copyLog reports whether the database's own file now has every commit. An older reader keeps the later ones out.
func (b *Books) copyLog(ctx context.Context) (whole bool, _ error) {
	if b.dialect != sqlite {
		return true, nil
	}
	var busy, frames, copied int
	err := b.readers.QueryRowContext(ctx, `PRAGMA wal_checkpoint(passive)`).Scan(&busy, &frames, &copied)
	return err == nil && busy == 0 && copied == frames, err
}
