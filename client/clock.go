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
	case err != nil || time.Since(blockTime(tip)).Abs() <= clockSlack:
		return time.Now(), nil
	}
	m.ledger.noteLedgerTime(blockTime(tip), time.Now())
	return blockTime(tip), nil
}

// timelyTip returns a tip that is not behind this machine's clock, or else one that was proposed during the call.
// The block after the present tip will not do, since an outage may have come between its date and its seal.
func (m *Member) timelyTip(ctx context.Context) (*ledger.Header, error) {
	first, err := m.freshTip(ctx)
	tip := first
	for err == nil && time.Since(blockTime(tip)) > clockSlack && tip.Height < first.Height+2 {
		tip, err = m.datedTip(ctx, blockTime(tip).Add(time.Millisecond))
	}
	return tip, err
}

// Clock returns this machine's time, and whether it has been corrected because a block has shown it to be wrong.
// Unlike Now, it makes no call.
func (m *Member) Clock() (t time.Time, corrected bool) {
	return m.ledger.now(), m.ledger.skew.Load() != 0
}

func (l *Ledger) now() time.Time { return time.Now().Add(time.Duration(l.skew.Load())) }

// noteLedgerTime corrects the clock by the time of a block that has just been seen. It was sealed
// after this machine's time since, which is zero if the block may be of any age.
func (l *Ledger) noteLedgerTime(block, since time.Time) {
	now := time.Now()
	switch {
	case block.After(now.Add(clockSlack)) && (!since.IsZero() || block.After(l.now())):
		l.skew.Store(int64(block.Sub(now)))
	case since.IsZero():
	case block.Before(since.Add(-clockSlack)):
		l.skew.Store(int64(block.Sub(since)))
	default:
		l.skew.Store(0)
	}
}
