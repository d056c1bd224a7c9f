package client

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"tidewater.example/sealed/api"
)

const (
	// callTimeout ends a call that a gateway has lost or is sitting on.
	callTimeout = 15 * time.Second
	// probeInterval is how often a shunned gateway is given one call to redeem itself.
	probeInterval = 3 * time.Second
	// orderMemory is how long a call bears on the order of the gateways after the first. For
	// as long, dealers that have slowed a member's call can know its next one by that order.
	orderMemory = 10 * time.Second
)

// A gateway is one of the Ledger's gateways, and what has been seen of it.
type gateway struct {
	Gateway
	rank      uint64 // random, so that all Ledgers together spread evenly: see affinity
	api       *api.Client
	following singleflight.Group
	health    [duties]health
	rereads   chan struct{} // a semaphore
	writeOffs writeOffs
	releasing atomic.Bool // a timer will see whether its connection is still wanted
	seeking   atomic.Bool // seekInForce is asking it
}

// release closes the connection to g once that has been idle for the orderMemory, unless the Ledger keeps to g
// by then. On a slow ledger every controller tries every gateway, and they could not hold all those connections.
func (l *Ledger) release(g *gateway) {
	if g.api == nil || g.releasing.Swap(true) {
		return
	}
	var check func()
	check = func() {
		idle := orderMemory
		for d := range g.health {
			idle = min(idle, g.health[d].idle(time.Now()))
		}
		own := slices.MinFunc(l.inUse(), l.affinity.order()) == g
		if idle < orderMemory && !own {
			time.AfterFunc(orderMemory-idle, check)
			return
		}
		g.releasing.Store(false)
		if !own {
			g.api.Close()
		}
	}
	time.AfterFunc(orderMemory, check)
}

// A duty is a kind of call. A gateway is judged on each apart, so that serving
// reads well does not excuse swallowing trades.
type duty int

const (
	saving duty = iota
	listing
	reading
	settling
	duties
)

type health struct {
	mu      sync.Mutex
	calls   int       // in flight
	heard   time.Time // its last reply, or the start of the first call since it was idle
	prompt  time.Time // likewise, of replies that were not overdue
	shunned time.Time // when it last failed or was probed; zero if it is in good standing
	lastWon time.Time // when it last ended a call well
}

func (h *health) begin(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.calls++; h.calls == 1 {
		h.heard, h.prompt = now, now
	}
}

// replied ends a call that got a proper reply. Only one begun after the gateway
// was shunned redeems it.
func (h *health) replied(began, now time.Time, overdue time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.calls--; now.Sub(began) < overdue {
		h.prompt = now
	}
	if h.heard = now; !began.Before(h.shunned) {
		h.shunned = time.Time{}
	}
}

// abandoned ends a call that got no proper reply.
func (h *health) abandoned() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.calls--
}

func (h *health) shun(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.shunned = now
}

// silence is how long the gateway has had work and answered none of it.
func (h *health) silence(now time.Time) time.Duration { return h.busySince(&h.heard, now) }

// lag is how long the gateway has had work and answered none of it promptly.
func (h *health) lag(now time.Time) time.Duration { return h.busySince(&h.prompt, now) }

// busySince takes a pointer so as to read the field under the lock.
func (h *health) busySince(field *time.Time, now time.Time) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.calls == 0 {
		return 0
	}
	return now.Sub(*field)
}

// idle is how long the gateway has had no call.
func (h *health) idle(now time.Time) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.calls > 0 {
		return 0
	}
	return now.Sub(h.heard)
}

func (h *health) inFlight() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.calls
}

// fit reports whether the gateway is in good standing.
func (h *health) fit() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.shunned.IsZero()
}

func (h *health) won(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lastWon = now
}

// standsIn reports whether the gateway has just served a call, and so has a connection.
func (h *health) standsIn(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return now.Sub(h.lastWon) < orderMemory
}

// forgotten reports whether the gateway's last failure is too old to put it last.
func (h *health) forgotten(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return now.Sub(h.shunned) > orderMemory
}

// probe takes up a call's offer to try a shunned gateway, once in each probeInterval.
func (h *health) probe(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	due := !h.shunned.IsZero() && now.Sub(h.shunned) > probeInterval
	if due {
		h.shunned = now
	}
	return due
}
