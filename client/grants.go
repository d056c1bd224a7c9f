package client

import (
	"context"
	"slices"
	"time"

	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/group"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/read"
)

// A lookout lets a stream go past trades that too few dealers withheld to prove a
// refusal, as it must when no quorum is up. One of those dealers is honest and has
// the trade's block, so only a grant in a later block can cover the trade. The
// lookout reads the later blocks.
type lookout struct {
	key  group.Encoded
	turn chan struct{} // a lock that can be given up on

	walk   walk
	after  uint64           // the walk began after this height
	issued genesis.Registry // the grants to key that it met, and that stand
	looked time.Time        // when its last run to the tip began
}

func newLookout(m *Member, key group.Encoded) *lookout {
	return &lookout{key: key, turn: make(chan struct{}, 1), walk: walk{member: m}}
}

// check fails if a trade of block h is withheld although a later block grants it.
func (l *lookout) check(ctx context.Context, h *ledger.Header, results []read.Result) error {
	if !slices.ContainsFunc(results, unconfirmed) {
		return nil
	}
	asked := time.Now()
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if last := l.walk.last; last == nil || h.Height < l.after || h.Height > last.Height {
		l.walk.last, l.after, l.issued, l.looked = h, h.Height, genesis.Registry{}, time.Time{}
	}
	if l.looked.Before(asked) { // entries that wait together share one run
		if err := l.runToTip(ctx); err != nil {
			return err
		}
	}
	for _, r := range results {
		if unconfirmed(r) && l.issued.Granted(l.key, r.Position) {
			return r.Err
		}
	}
	return nil
}

func (l *lookout) runToTip(ctx context.Context) error {
	began := time.Now()
	for {
		blocks, err := l.walk.next(ctx)
		if err != nil {
			return err
		}
		if len(blocks) == 0 {
			l.looked = began
			return nil
		}
		for _, b := range blocks {
			for _, note := range b.Body.Notes {
				switch d := note.Decree; {
				case d == nil || d.Grant.Key != l.key:
				case d.Act == ledger.IssueGrant:
					l.issued.Grants = append(l.issued.Grants, d.Grant)
				case d.Act == ledger.RevokeGrant:
					l.issued.Grants = nil
				}
			}
		}
	}
}
