package books

import (
	"context"
	"log/slog"
)

// checkpointEvery is after how many positions SQLite's log is copied into its database. That is about a second of the grid's peak.
const checkpointEvery = 1 << 14

// checkpoint syncs SQLite's log and copies it into the database beside the commits, until the context ends. A commit that
// finds 256 MB in the log does the same by itself, and no deal is heard meanwhile. This leaves it only the last second's part.
func (b *Books) checkpoint(ctx context.Context, log *slog.Logger) error {
	for b.dialect == sqlite && b.Await(ctx, b.Position()+checkpointEvery) == nil {
		if _, err := b.readers.ExecContext(ctx, `PRAGMA wal_checkpoint(passive)`); err != nil && ctx.Err() == nil {
			log.Warn("failed to copy the database's log, so commits will pause to do that", "error", err)
		}
	}
	return ctx.Err()
}
