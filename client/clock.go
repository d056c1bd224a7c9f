package client

import (
	"context"
	"errors"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// clockSlack is how far this machine's clock may be from the ledger's time, and still stand for it.
const clockSlack = 2 * time.Second

// Now returns the time that a trade would be given now, by which every expiry is judged. That is this machine's time,
// unless a block shows it to be wrong. An idle ledger is asked for an empty block. If the ledger does not answer within
// twice the Patience, this machine's time is all there is. Now fails only if every gateway refuses the member's clock.
func (m *Member) Now(ctx context.Context) (time.Time, error) {
	wait := 2 * m.ledger.options.Patience
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	tip, err := m.timelyTip(ctx)
	switch {
	case errors.Is(err, code.Unauthenticated):
		return time.Time{}, code.Unauthenticated.Errorf("no gateway takes this machine's time; check its clock (%v)", err)
	case err != nil:
		return time.Now(), nil
	case time.Since(blockTime(tip)).Abs() <= clockSlack:
		m.ledger.skew.Store(nil)
		return time.Now(), nil
	}
	m.ledger.noteLedgerTime(blockTime(tip), time.Now())
	return blockTime(tip), nil
}

// timelyTip returns a tip that is behind neither this machine's clock nor the corrected one, or else one that was proposed during the call.
// The block after the present tip will not do, since an outage may have come between its date and its seal.
func (m *Member) timelyTip(ctx context.Context) (*ledger.Header, error) {
	first, err := m.freshTip(ctx)
	tip := first
	ahead := max(m.ledger.offset(), 0)
	for err == nil && time.Since(blockTime(tip))+ahead > clockSlack && tip.Height < first.Height+2 {
		tip, err = m.datedTip(ctx, blockTime(tip).Add(time.Millisecond))
	}
	return tip, err
}

// Clock returns this machine's time, and whether it has been corrected because a block has shown it to be wrong.
// Unlike Now, it makes no call.
func (m *Member) Clock() (t time.Time, corrected bool) {
	return m.ledger.now(), m.ledger.offset() != 0
}

// A correction is what to add to this machine's clock. It says nothing of a clock that has been set since.
type correction struct {
	offset time.Duration
	wall   time.Time // what the clock showed when the offset was measured
	taken  time.Time // the same moment on the monotonic clock, which nobody sets
}

func correctionBy(offset time.Duration, now time.Time) *correction {
	return &correction{offset: offset, wall: now.Round(0), taken: now}
}

// offset returns what to add to this machine's clock now.
func (l *Ledger) offset() time.Duration {
	c := l.skew.Load()
	if c == nil {
		return 0
	}
	now := time.Now()
	if setBy := now.Sub(c.wall) - now.Sub(c.taken); setBy.Abs() > clockSlack {
		return 0
	}
	return c.offset
}

func (l *Ledger) now() time.Time { return time.Now().Add(l.offset()) }

// noteLedgerTime corrects the clock by the time of a block that has just been seen. It was sealed
// after this machine's time since, which is zero if the block may be of any age.
func (l *Ledger) noteLedgerTime(block, since time.Time) {
	now := time.Now()
	switch {
	case block.After(now.Add(clockSlack)) && (!since.IsZero() || block.After(l.now())):
		l.skew.Store(correctionBy(block.Sub(now), now))
	case since.IsZero():
	case block.Before(since.Add(-clockSlack)):
		l.skew.Store(correctionBy(block.Sub(since), now))
	default:
		l.skew.Store(nil)
	}
}
