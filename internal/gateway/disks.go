package gateway

import (
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
)

// While disks are full, this many places a second are still sent, to find out when there is room. The dealers that
// have room charge them to the gateway's quota, of which they forgive about twice as much.
const (
	probesPerSecond = 100
	probeBurst      = 1000
)

// checkRoom refuses a trade of so many places if it would only meet full disks, and is not needed as a probe.
func (e *epoch) checkRoom(places int) error {
	if !e.disksFull.Load() || e.probes.AllowN(time.Now(), places) {
		return nil
	}
	return e.outOfRoom(time.Time{})
}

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
	full := e.outOfRoom(time.Time{}) != nil
	if e.disksFull.Store(full); !full {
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
