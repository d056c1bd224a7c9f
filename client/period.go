package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A Range selects the trades of a settlement. The zero value selects all that the ledger holds.
type Range struct {
	From, To     uint64    // the first and the last position; a To of zero sets no end
	Since, Until time.Time // by the time of a trade's block; Until is left out, and the zero time sets no end
	Follow       bool      // wait for an end that the ledger has not reached, or for ever if there is none

	// Last and Skipped say what earlier calls gave, as they do for Resume. Of Skipped, only the positions from the range's start on count.
	Last    uint64
	Skipped []Span

	// Proofs sets the Proof of each trade that can be read. Only an office needs that.
	Proofs bool

	// Listed, unless nil, is told the time of each trade's block as the reading of the trade begins. It is for an
	// office's metrics, and is called from several goroutines.
	Listed func(blockTime time.Time)

	// LeftOut, unless nil, is told the first of each run of positions that no grant covers.
	LeftOut func(position uint64)
}

// SettleRange is Settle for a range. It ends with no error only once sealed blocks prove that no more trades can fall in the
// range: see EndAfter. Without Follow, an end that the ledger has not reached is ErrUnavailable.
func (m *Member) SettleRange(ctx context.Context, r Range) iter.Seq2[*Trade, error] {
	return func(yield func(*Trade, error) bool) {
		s, err := m.newSettlement(ctx, r)
		for again := err == nil; again; again = err == errRegranted || err == errEndFound {
			err = s.runToEnd(ctx, func(t *Trade) bool { return yield(t, nil) })
		}
		if err == nil && r.To > 0 && !s.done() {
			err = code.Unavailable.Errorf("the ledger ends before --to; add --follow to wait for the rest")
		}
		if err == nil && s.yielded == 0 && len(s.passed) > 0 {
			err = s.notAuthorized(s.from)
		}
		if err != nil && err != errCallerStopped {
			yield(nil, err)
		}
	}
}

// StartOf returns the first position of a range, or that the range is empty. One that ends where the ledger does
// is empty if no block is dated Since or later, so it asks for no such block. Any other waits and fails as PositionAt does.
func (m *Member) StartOf(ctx context.Context, r Range) (first uint64, empty bool, err error) {
	var tip *ledger.Header
	switch {
	case r.Since.IsZero():
		return max(r.From, 1), false, nil
	case r.Follow || r.To > 0 || !r.Until.IsZero():
		tip, err = m.datedBlock(ctx, r.Since, m.witness(r))
	default:
		tip, err = withQuorum(ctx, m, m.witness(r))
	}
	if err != nil {
		return 0, false, err
	}
	if blockTime(tip).Before(r.Since) {
		return max(r.From, tip.End()), true, nil
	}
	first, err = m.search(ctx, r.Since, tip)
	return max(r.From, first), false, err
}

// witness returns an attempt that proves the tip. Without a quorum, any sealed block from the range's start on will do.
func (m *Member) witness(r Range) func(context.Context, *gateway) (*ledger.Header, error) {
	return func(ctx context.Context, g *gateway) (*ledger.Header, error) {
		tip, err := m.proveTip(ctx, g)
		if !errors.Is(err, code.Unconfirmed) {
			return tip, err
		}
		if _, latest, _ := m.registry(ctx, g, new(ledger.Header)); latest != nil && !blockTime(latest).Before(r.Since) {
			return latest, nil
		}
		return nil, m.outlasting(r.Follow, err)
	}
}

// endWait bounds the wait for the ledger's end before a range is read.
const endWait = 10 * time.Second

// endIfPrompt is End for a caller that can do without it, and so leaves that caller most of its time. The
// failure's code means nothing, since any gateway can choose it. Sealed blocks prove a range's trades with no quorum.
func (m *Member) endIfPrompt(ctx context.Context) (end uint64, proven bool) {
	wait := endWait
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, time.Until(deadline)/4)
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	end, err := m.End(ctx)
	return end, err == nil
}

func (m *Member) newSettlement(ctx context.Context, r Range) (*settlement, error) {
	from, empty, err := m.StartOf(ctx, r)
	if err != nil {
		return nil, err
	}
	if r.To > 0 && !r.Follow {
		if end, proven := m.endIfPrompt(ctx); proven && end <= r.To {
			return nil, code.Unavailable.Errorf("the ledger ends at position %d, before --to; add --follow to wait for the rest", end-1)
		}
	}
	s := &settlement{member: m, follow: r.Follow, from: from, next: from, last: cmp.Or(r.To, math.MaxUint64), until: r.Until, leftOut: r.LeftOut, proofs: r.Proofs, listed: r.Listed}
	if empty {
		s.last = from - 1
	}
	if r.Last >= from {
		s.from, s.next, s.yielded = r.Last, r.Last+1, r.Last
		for _, gap := range r.Skipped {
			if gap.Last >= from {
				s.passed = append(s.passed, Span{First: max(gap.First, from), Last: gap.Last})
			}
		}
	}
	var public group.Encoded
	s.key, public = m.keys.GrantKey()
	s.grants = newGrants(public, &m.ledger.genesis.Registry, new(ledger.Header))
	return s, s.recheck(ctx)
}

// errEndFound ends a run that has learned which position the end of its time is, and may have trades left before that.
var errEndFound = errors.New("the period's last position is known")

// runToEnd is run, which may meet no block that is dated at the range's end, since an idle ledger makes none.
func (s *settlement) runToEnd(ctx context.Context, yield func(*Trade) bool) error {
	if s.until.IsZero() || s.dated {
		return s.run(ctx, yield)
	}
	if s.follow {
		return s.followToEnd(ctx, yield)
	}
	if err := s.run(ctx, yield); err != nil || s.done() {
		return err
	}
	tip, err := s.member.datedTip(ctx, s.until)
	if err != nil {
		return err
	}
	s.note(tip)
	return errEndFound
}

// followToEnd runs until the range is done, or until a tip is proven that is dated past its end.
func (s *settlement) followToEnd(ctx context.Context, yield func(*Trade) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	var tip *ledger.Header
	var awaiting sync.WaitGroup
	awaiting.Go(func() {
		defer cancel()
		tip = s.member.awaitDatedTip(ctx, s.until)
	})
	err := s.run(ctx, yield)
	cancel()
	awaiting.Wait()
	if tip == nil || err == errCallerStopped || errors.Is(err, code.GrantExtended) {
		return err
	}
	s.note(tip) // the next run meets any other error again, unless cancelling caused it
	return errEndFound
}

// awaitDatedTip is datedTip with no limit on the wait. It returns nil if the context ends.
func (m *Member) awaitDatedTip(ctx context.Context, t time.Time) *ledger.Header {
	patience := m.ledger.options.Patience
	for time.Until(t) > 0 { // in short waits, since the clock may be set meanwhile
		if !retry.Sleep(ctx, min(time.Until(t), patience)) {
			return nil
		}
	}
	for {
		tip, err := m.datedTip(ctx, t)
		if err == nil || !retry.Sleep(ctx, patience) {
			return tip
		}
	}
}

// note ends the range before a block that is dated at or after its end in time.
func (s *settlement) note(h *ledger.Header) {
	if !s.until.IsZero() && !blockTime(h).Before(s.until) {
		s.last, s.dated = min(s.last, h.First-1), true
	}
}

// done reports whether every position of the range and the shard has been yielded or passed over.
func (s *settlement) done() bool { return s.member.shard.firstFrom(s.next) > s.last }
