package gateway

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/net/remote"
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

// fullAskGap bounds how often a gateway that can prove no tip asks the dealers about their disks.
const fullAskGap = 5 * time.Second

// withFullDisks adds to the failure of a proof what the dealers last said of their disks. A member
// that needs the proof sends no trade, and would otherwise never hear why saving has stopped.
func (g *gateway) withFullDisks(ctx context.Context, failure error) error {
	if full := g.fullDealers.Load(); full > 0 && code.Of(failure) == code.Unconfirmed {
		failure = code.Unconfirmed.Errorf("too few dealers answer, and %d of them say that their disks are full", full)
	}
	g.fullAsks.Do(func() {
		g.fullDealers.Store(0)
		for _, dealer := range remote.Dealers(g.Network, g.verifier.Latest()) {
			go func() {
				ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
				defer cancel()
				if status, err := dealer.Status(ctx, remote.StatusRequest{Brief: true}); err == nil && status.Full {
					g.fullDealers.Add(1)
				}
			}()
		}
	})
	return failure
}
