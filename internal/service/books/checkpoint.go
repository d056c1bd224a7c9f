package books

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"log/slog"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
)

const (
	// checkpointEvery is after how many positions SQLite's log is copied into its database. That is about a second of the grid's peak.
	checkpointEvery = 1 << 14
	// checkpointDelay is how long after a commit the log is copied at the latest. People back up the database's own file.
	checkpointDelay = time.Second
	// lastCheckpointWait is how long an office that stops waits for readers, its own among them, to let the log be copied.
	lastCheckpointWait = 3 * time.Second
)

// checkpoint syncs SQLite's log and copies it into the database beside the commits, until the context ends. A commit that
// finds 256 MB in the log does the same by itself, and no deal is heard meanwhile. This leaves it only the last second's part.
func (b *Books) checkpoint(ctx context.Context, log *slog.Logger) error {
	for failing := false; b.dialect == sqlite && ctx.Err() == nil; {
		position, committed := b.watch()
		emptied, err := b.copyLog(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			log.Warn("failed to copy the database's log, so its own file is out of date, and commits will pause to do that", "error", err)
		}
		failing = err != nil
		if emptied {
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

// copyLog copies the log into the database's own file, and empties it unless a commit or a reader is in the way.
// Any program that opens the file replays a log that a crash has left, even over a backup, and an empty one does no harm.
func (b *Books) copyLog(ctx context.Context) (emptied bool, _ error) {
	if b.dialect != sqlite {
		return true, nil
	}
	_, committed := b.watch()
	whole, err := runCheckpoint(ctx, b.copier, "passive")
	if !whole {
		return false, err
	}
	select {
	case <-committed: // commits would have to wait while that one is copied
		return false, nil
	default:
		return runCheckpoint(ctx, b.copier, "truncate")
	}
}

// runCheckpoint reports whether the database's own file now has every commit. An older reader keeps the later ones out.
func runCheckpoint(ctx context.Context, db *sql.DB, mode string) (whole bool, _ error) {
	var busy, frames, copied int
	err := db.QueryRowContext(ctx, `PRAGMA wal_checkpoint(`+mode+`)`).Scan(&busy, &frames, &copied)
	return err == nil && busy == 0 && copied == frames, err
}

// CompleteFile fails unless SQLite's own file has every commit, so that a copy of it is a backup. Call it after the last commit.
func (b *Books) CompleteFile(ctx context.Context) error {
	if b.dialect != sqlite {
		return nil
	}
	waiting, cancel := context.WithTimeout(ctx, lastCheckpointWait)
	defer cancel()
	for {
		whole, err := runCheckpoint(ctx, b.copier, "passive")
		if whole {
			return nil
		}
		if err == nil && retry.Sleep(waiting, lastCheckpointWait/30) {
			continue
		}
		return code.Unavailable.Errorf("database: a copy of its file alone is no backup, since the last commits are still in its log (%v); "+
			"see to that, and then start and stop the office again", cmp.Or(err, errHeldByReader))
	}
}

var errHeldByReader = errors.New("another program has a transaction open on the database")
