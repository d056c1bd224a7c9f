package failover

import (
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
)

const (
	// probeInterval is how often a shunned gateway is given one call to redeem itself.
	probeInterval = 3 * time.Second
	// orderMemory is how long a call bears on the order of the gateways after the first. For
	// as long, dealers that have slowed a member's call can know its next one by that order.
	orderMemory = 10 * time.Second
)

// A Duty is a kind of call. A gateway is judged on each apart, so that serving
// reads well does not excuse swallowing trades.
type Duty int

const (
	Saving   Duty = iota // a trade
	Listing              // blocks, receipts, committees and rosters
	Reading              // one trade
	Settling             // the trades of a stream
	Proving              // the tip, for a trade. A look-up that is shed must not hold that up.
	duties
)

// health is what a Pool has seen of one gateway in one duty.
type health struct {
	mu sync.Mutex
	standing
}

// A standing is a copy of a gateway's health at one moment.
type standing struct {
	calls   int       // in flight
	ended   time.Time // when one last ended
	won     time.Time // when it last served a call
	serving time.Time // since when it has done so with no gap of over the orderMemory
	prompt  time.Time // when it last served one before a hedge was due
	shed    time.Time // when it last turned one away for want of room
	shunned time.Time // when it last failed or was probed; zero if it is in good standing
}

func (h *health) get() standing {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.standing
}

func (h *health) begin() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.calls++
}

// end takes the outcome of an attempt. Only a proper reply to one begun after the gateway was shunned redeems it.
func (h *health) end(began time.Time, err error, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.calls--
	h.ended = now
	if Shed(err) && code.Of(err) == code.Overloaded { // a throttle is for one member alone
		h.shed = now
	}
	switch {
	case err == errAbandoned:
	case faulty(err):
		h.shunned = now
	case !began.Before(h.shunned):
		h.shunned = time.Time{}
	}
}

func (h *health) served(promptly bool, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if now.Sub(h.won) > orderMemory {
		h.serving = now
	}
	h.won = now
	if promptly {
		h.prompt = now
	}
}

// probe takes up a call's offer to try a shunned gateway, once in each probeInterval.
func (h *health) probe(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	due := !h.fit() && now.Sub(h.shunned) > probeInterval
	if due {
		h.shunned = now
	}
	return due
}

// fit reports whether the gateway is in good standing.
func (s standing) fit() bool { return s.shunned.IsZero() }

// standsIn reports whether the gateway has just served a call, and has not failed since. It so has a connection.
func (s standing) standsIn(now time.Time) bool { return s.fit() && now.Sub(s.won) < orderMemory }
