package frames

import (
	"sync"
	"time"
)

// leastRise is how far one round trip may raise the estimate, besides doubling it. The end of an outage answers a very old ping.
const leastRise = 200 * time.Millisecond

// A Pulse tells a server that is out of reach from one that is slow. It notes what a server answers without any work,
// which is a dial or a ping. All the connections to one server share a Pulse. The zero value is ready for use.
type Pulse struct {
	mu        sync.Mutex
	owedSince time.Time // zero if the server has been heard since it was last asked
	roundTrip time.Duration
}

// Asked notes that the server has been dialled or pinged.
func (p *Pulse) Asked(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.owedSince.IsZero() {
		p.owedSince = now
	}
}

// Answered notes that the server has given a sign of life, so long after it was asked. The estimate
// rises at once and falls slowly, so that a link whose delay varies is not often taken for dead.
func (p *Pulse) Answered(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	took = max(took, time.Microsecond)
	if p.roundTrip > 0 {
		took = min(took, 2*p.roundTrip+leastRise)
	}
	p.owedSince, p.roundTrip = time.Time{}, max(took, p.roundTrip+(took-p.roundTrip)/4)
}

// heard notes a sign of life that answers no ping. A dial may have failed beside a connection that works.
func (p *Pulse) heard() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.owedSince = time.Time{}
}

// Read returns since when the server has owed a sign of life, or the zero time if it owes
// none. It also returns how long one has lately taken at most, or zero if none has come yet.
func (p *Pulse) Read() (owedSince time.Time, roundTrip time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.owedSince, p.roundTrip
}
