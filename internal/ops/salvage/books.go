package salvage

import (
	"context"
	"errors"
	"iter"
	"os"
	"path/filepath"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/storage/plain"
)

// CheckRoster returns an error unless a roster can judge a trade.
func CheckRoster(r *client.Roster, t *client.Trade) error {
	if !r.Covers(t.Roster) {
		return code.StaleRoster.Errorf("--roster: trade %d was saved under roster %d, which this one does not cover; get the last roster from the authority, a gateway or a member's fetched-roster.json", t.Position, t.Roster.Number)
	}
	return nil
}

// CheckLastRoster returns an error unless a roster is the one under which a history ends, or a later one.
// A new ledger that is founded on an earlier one would admit keys that were retired.
func CheckLastRoster(r *client.Roster, end *End) error {
	if !r.Covers(end.Roster) {
		return code.StaleRoster.Errorf("--roster: every trade is salvaged, but the history ends under roster %d, and this is roster %d, which may list keys that were retired. "+
			"Found no new ledger on it; get the last roster from the authority, a gateway or a member's fetched-roster.json", end.Roster.Number, r.Number)
	}
	return nil
}

// Post is Run into a new SQLite database of an office, so that the ledger's last months can be billed.
// The file gets its name only once the run has succeeded, so nobody bills by books that stop at a gap.
func (p Plan) Post(ctx context.Context, path string, roster *client.Roster) (end End, _ error) {
	if _, err := os.Lstat(path); err == nil {
		return end, code.BadConfig.Errorf("--books: %s exists and is never overwritten; choose another name, or move it away", path)
	}
	scratch, err := os.MkdirTemp(filepath.Dir(path), filepath.Base(path)+".unfinished-")
	if err != nil {
		return end, code.BadConfig.Errorf("--books: %v; name a file in a folder that you may write to", err)
	}
	defer os.RemoveAll(scratch)
	draft := filepath.Join(scratch, "books.db")
	b, err := books.Open(ctx, draft, p.Genesis.ID())
	if err != nil {
		return end, err
	}
	s := &booksSource{plan: p, roster: roster}
	failure := b.Follow(ctx, s)
	if err := b.Close(); failure != nil || err != nil {
		return s.end, errors.Join(failure, err)
	}
	if err := newRecord(&s.end, roster).write(ctx, draft); err != nil {
		return s.end, err
	}
	if log, err := os.Stat(draft + "-wal"); err == nil && log.Size() > 0 {
		return s.end, code.Internal.Errorf("the database was closed with part of its trades in its log; check the disk, and run this again")
	}
	if err := os.Rename(draft, path); err != nil {
		return s.end, err
	}
	return s.end, plain.SyncName(path)
}

// A booksSource is a Plan as a books.Source.
type booksSource struct {
	plan   Plan
	roster *client.Roster
	end    End
}

var errNotWanted = errors.New("the books take no more trades")

func (s *booksSource) Settle(ctx context.Context, _ uint64, _ bool) iter.Seq2[*client.Trade, error] {
	return func(yield func(*client.Trade, error) bool) {
		var err error
		s.end, err = s.plan.Run(ctx, func(t *client.Trade) error {
			if err := CheckRoster(s.roster, t); err != nil {
				return err
			}
			if !yield(t, nil) {
				return errNotWanted
			}
			return nil
		})
		if err != nil && err != errNotWanted {
			yield(nil, err)
		}
	}
}

func (s *booksSource) RosterFor(context.Context, *client.Trade) (*client.Roster, error) {
	return s.roster, nil
}
