package gateway

import (
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
)

// outOfRoom returns an error for members if dealers' full disks leave no quorum to take a trade, and otherwise nil.
// That takes more than f dealers that are full or out of reach, so liars alone cannot bring it about.
func (e *epoch) outOfRoom() error {
	var full quorum.Seats
	for seat, d := range e.dealers {
		if d.full.Load() {
			full.Add(seat)
		}
	}
	if able := quorum.Seats(e.up.Load()) &^ full; full == 0 || able.Len() >= e.scope.Size.Quorum() {
		return nil
	}
	return code.Unavailable.After(time.Second, "no quorum of dealers can take trades, and %d of them say that their disks are full; "+
		"saving resumes when the operators make room", full.Len())
}

// giveUpIfOutOfRoom stops repeating deliveries, so that members are told in seconds and not when their
// batches expire. A new batch is still sent once, which shows when there is room again.
func (e *epoch) giveUpIfOutOfRoom() {
	if e.outOfRoom() == nil {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, s := range e.shipments {
		s.stopTrying()
	}
}
