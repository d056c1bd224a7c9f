package failover

import (
	"time"

	"tidewater.example/sealed/internal/net/pull"
)

// A PullBudget has a Pool's Budget pay for the further gateways of a transfer in pieces.
type PullBudget struct {
	*Budget

	// Served, if set, is when a stream last got a piece. One that is starved may use the trickle, even if gateways have asked it to wait.
	Served *time.Time
}

// Pay takes a token, or else lets a transfer that has stalled use the trickle.
func (b PullBudget) Pay(stalled bool, now time.Time) pull.Payment {
	if b.Take(0, now) {
		return pull.Token
	}
	starved := b.Served != nil && now.Sub(*b.Served) >= shedPatience*b.patience
	if (stalled || starved) && b.trickle(Listing, maxHedgeDelay*b.patience, now) {
		return pull.Free
	}
	return pull.Denied
}

// Refund gives a token back.
func (b PullBudget) Refund(now time.Time) { b.Credit(1, now) }

// Piece counts a request for a piece as in flight at g, until done is called. Its outcome says nothing of g's standing.
func (l *Pool) Piece(g *Gateway) (done func()) {
	began := time.Now()
	g.health[Listing].begin()
	return func() {
		g.health[Listing].end(began, errAbandoned, time.Now())
		l.Release(g)
	}
}
