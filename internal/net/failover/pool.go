package failover

import (
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/wake"
)

// A Pool is the gateways that a process uses, and what it has seen of them. It is safe for concurrent use.
type Pool struct {
	Budget Budget

	patience time.Duration // the Patience: the time within which a healthy ledger serves a call
	escapes  Budget        // pays for leaving silent gateways, and for nothing else
	usual    [duties]median
	affinity affinity

	listMu   sync.RWMutex
	gateways []*Gateway  // replaced whole, and never changed in place
	relisted wake.Signal // raised when gateways is replaced
}

// NewPool returns a Pool that has no gateways yet. The patience is the time within which a healthy ledger serves a call.
func NewPool(patience time.Duration) *Pool {
	return &Pool{
		Budget: Budget{patience: patience, jittered: Jittered}, escapes: Budget{patience: patience},
		patience: patience,
	}
}

// listed returns the gateways in use, and a channel that is closed when they change.
func (l *Pool) listed() ([]*Gateway, <-chan struct{}) {
	l.listMu.RLock()
	defer l.listMu.RUnlock()
	return l.gateways, l.relisted.Next()
}

// InUse returns the gateways in use. The caller must not change the slice.
func (l *Pool) InUse() []*Gateway {
	l.listMu.RLock()
	defer l.listMu.RUnlock()
	return l.gateways
}

// Relist has the Pool use these gateways, unless there are none. It calls open for each that is new.
// One that stays keeps its connection and what has been seen of it.
func (l *Pool) Relist(entries []Entry, open func(Entry) *Gateway) {
	l.listMu.Lock()
	defer l.listMu.Unlock()
	var next []*Gateway
	for _, entry := range entries {
		same := func(g *Gateway) bool { return g.Entry == entry }
		switch i := slices.IndexFunc(l.gateways, same); {
		case slices.ContainsFunc(next, same):
		case i >= 0:
			next = append(next, l.gateways[i])
		default:
			next = append(next, open(entry))
		}
	}
	if len(next) == 0 || slices.Equal(next, l.gateways) {
		return
	}
	for _, g := range l.gateways {
		l.Release(g) // it has been removed, or the Pool may now keep to another
	}
	l.gateways = next
	l.relisted.Raise()
}

// Close closes the connections to the gateways in use.
func (l *Pool) Close() {
	for _, g := range l.InUse() {
		g.API.Close()
		g.API.HangUp() // a connection is still busy for a moment after its last request was cancelled
	}
}

// StayUntil has the Pool keep to its own gateway until then, however slow that is. A test so sees the effect of shunning alone.
func (l *Pool) StayUntil(t time.Time) {
	l.affinity.mu.Lock()
	defer l.affinity.mu.Unlock()
	l.affinity.moved = t
}
