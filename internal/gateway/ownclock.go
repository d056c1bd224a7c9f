package gateway

import (
	"sync/atomic"
	"time"
)

// clockOff is less than tokens tolerate, so that a clock which refuses them cannot pass for right.
const clockOff = 5 * time.Minute

// A clockWatch finds out that the gateway's own clock is wrong. That takes two witnesses, since either may be wrong
// itself: the time of a new block, and a member whose token fits that time and not the gateway's.
type clockWatch struct {
	last    atomic.Pointer[arrival]
	refused atomic.Bool // such a token has come since the last good one
}

// An arrival is a new block's time, and when it came.
type arrival struct{ dated, came time.Time }

func (w *clockWatch) sawNewBlock(timeMs uint64) {
	w.last.Store(&arrival{time.UnixMilli(int64(timeMs)), time.Now()})
}

// ledgerAhead returns how far the ledger's time is ahead of the clock, or 0 if that is unknown. Setting the clock changes it at once.
func (w *clockWatch) ledgerAhead() time.Duration {
	a := w.last.Load()
	if a == nil {
		return 0
	}
	return time.Until(a.dated.Add(time.Since(a.came)))
}

func (w *clockWatch) wrong() bool { return w.refused.Load() && w.ledgerAhead().Abs() > clockOff }
