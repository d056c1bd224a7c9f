package gateway

import (
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
)

// outOfRoom returns an error for members if the dealers whose disks were full at or after a time leave no quorum to take
// a trade, and otherwise nil. That takes more than f dealers that are full or out of reach, so liars alone cannot bring it about.
func (e *epoch) outOfRoom(since time.Time) error {
	var full quorum.Seats
	for seat, d := range e.dealers {
		if at := d.fullAt.Load(); at != nil && !at.Before(since) {
			full.Add(seat)
		}
	}
	if able := quorum.Seats(e.up.Load()) &^ full; full == 0 || able.Len() >= e.scope.Size.Quorum() {
		return nil
	}
	return code.Unavailable.After(time.Second, "no quorum of dealers can take trades, and %d of them say that their disks are full; "+
		"saving resumes when the operators make room", full.Len())
}

// giveUpIfOutOfRoom recalls the batches that have met too many full disks, so that members are told in seconds and not
// when those expire. A batch is given up at every dealer or at none, or it could be left waiting for one that hangs.
// Earlier refusals do not count against a new batch, which so shows when there is room again.
func (e *epoch) giveUpIfOutOfRoom() {
	if e.outOfRoom(time.Time{}) == nil {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, s := range e.shipments {
		if !s.quorumAcked.Load() && e.outOfRoom(s.sent) != nil {
			s.recall()
		}
	}
}
