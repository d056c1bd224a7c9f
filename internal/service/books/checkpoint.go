package books

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"log/slog"
	"os"
	"time"

	sqlitedriver "modernc.org/sqlite"
	sqlitelib "modernc.org/sqlite/lib"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
)

const (
	// checkpointEvery is after how many positions SQLite's log is copied into its database. That is about a second of the grid's peak.
	checkpointEvery = 1 << 14
	// checkpointDelay is how long after any program's commit the log is copied at the latest. People back up the database's own file.
	checkpointDelay = time.Second
	// lastCheckpointWait is how long an office that stops waits for readers, its own among them, to let the log be copied.
	lastCheckpointWait = 3 * time.Second
)

// checkpoint syncs SQLite's log and copies it into the database beside the commits, until the context ends. A commit that
// finds 256 MB in the log does the same by itself, and no deal is heard meanwhile. This leaves it only the last second's part.
func (b *Books) checkpoint(ctx context.Context, log *slog.Logger) error {
	for failing := false; b.dialect == sqlite && ctx.Err() == nil; {
		position := b.Position()
		err := b.copyLog(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			log.Warn("failed to copy the database's log, so its own file is out of date, and commits will pause to do that", "error", err)
		}
		failing = err != nil
		delay, cancel := context.WithTimeout(ctx, checkpointDelay)
		b.Await(delay, position+checkpointEvery) // either end of the wait will do
		cancel()
	}
	return ctx.Err()
}

// copyLog copies the log into the database's own file, and empties it unless a commit or a reader is in the way.
// Any program that opens the file replays a log that a crash has left, even over a backup, and an empty one does no harm.
func (b *Books) copyLog(ctx context.Context) error {
	if b.dialect != sqlite {
		return nil
	}
	if log, err := os.Stat(b.logPath); err == nil && log.Size() == 0 {
		return nil
	}
	_, committed := b.watch()
	whole, err := runCheckpoint(ctx, b.copier, "passive")
	if !whole {
		return err
	}
	select {
	case <-committed: // commits would have to wait while that one is copied
	default:
		_, err = runCheckpoint(ctx, b.copier, "truncate")
	}
	return err
}

// runCheckpoint reports whether the database's own file now has every commit. An older reader keeps the later ones out.
func runCheckpoint(ctx context.Context, db *sql.DB, mode string) (whole bool, _ error) {
	var busy, frames, copied int
	err := db.QueryRowContext(ctx, `PRAGMA wal_checkpoint(`+mode+`)`).Scan(&busy, &frames, &copied)
	if failure, ok := errors.AsType[*sqlitedriver.Error](err); ok && failure.Code()&0xff == sqlitelib.SQLITE_BUSY {
		return false, nil // another connection is recovering the log, or closing
	}
	return err == nil && busy == 0 && copied == frames, err
}

// CompleteFile fails unless SQLite's own file has every commit, so that a copy of it is a backup. No commit can follow it.
func (b *Books) CompleteFile(ctx context.Context) error {
	if b.dialect != sqlite {
		return nil
	}
	if b.copier == nil {
		return code.Unavailable.Errorf("database: it could not be opened, so a copy of its file may be no backup; start the office again to see why")
	}
	b.writing.Lock() // a caller's request may still be writing
	b.writer.Close()
	b.writing.Unlock()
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
