package client

import (
	"cmp"
	"sync"
	"time"
)

const (
	// A slow trade adds slowWeight to a gateway's score, and a prompt one takes 1 away. So a
	// gateway that is slow with more than one trade in a hundred reaches leaveAbove.
	slowWeight = 100
	leaveAbove = 2 * slowWeight
	// minStay bounds the handshakes of a Ledger for which every gateway is slow.
	minStay = time.Minute

	// maxHedgeDelay is the most that slow trades put off a hedge, in multiples of the Patience.
	// It is above the delay at which gateways hold an overloaded ledger.
	maxHedgeDelay = 3
	// slownessMemory is how long one trade's delay is taken to say something about the next.
	slownessMemory = 30 * time.Second
)

// An affinity is which gateway a Ledger with few calls in flight keeps to, and what its own
// trades have shown.
//
// Such a Ledger cannot tell a slow gateway from a slow ledger, so it does what is right for
// both. It moves on to the next gateway, because a liar could otherwise answer just before each
// hedge for ever. And it hedges later, because an overloaded ledger deals every copy in full.
// Gateways are never compared, so none can attract a Ledger by being quick for a while.
type affinity struct {
	mu     sync.Mutex
	origin uint64 // ranks form a ring, which is read upwards from here
	score  int    // of the gateway that is first on the ring
	moved  time.Time

	took  time.Duration // by the attempt that saved the latest trade
	saved time.Time
}

// order returns a function that sorts gateways by preference.
func (a *affinity) order() func(x, y *gateway) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	origin := a.origin
	return func(x, y *gateway) int { return cmp.Compare(x.rank-origin, y.rank-origin) }
}

// judge scores the gateway that a trade went to first, and reports whether the Ledger has now left it.
func (a *affinity) judge(first *gateway, slow bool, began, now time.Time) (left bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case began.Before(a.moved): // the trade went to a gateway that has been left
	case !slow:
		a.score = max(a.score-1, 0)
	case a.score+slowWeight > leaveAbove && now.Sub(a.moved) >= minStay:
		a.origin, a.score, a.moved = first.rank+1, 0, now
		return true
	default:
		a.score = min(a.score+slowWeight, leaveAbove)
	}
	return false
}

// succeeded notes how long the attempt took that saved a trade.
func (a *affinity) succeeded(took time.Duration, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.took, a.saved = took, now
}

// hedgeDelay returns how long the next trade should wait at least before it is hedged.
func (a *affinity) hedgeDelay(patience time.Duration, now time.Time) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.took <= patience/2 || now.Sub(a.saved) > slownessMemory {
		return 0
	}
	return min(a.took*3/2, maxHedgeDelay*patience)
}
