package frames

import (
	"sync"
	"sync/atomic"
	"time"
)

// leastRise is how far one round trip may raise the estimate, besides doubling it. The end of an outage answers a very old ping.
const leastRise = 200 * time.Millisecond

// A Pulse tells a server that is out of reach from one that is slow. It notes what a server answers without any work,
// which is a dial, a hello or a ping. All the connections to one server share a Pulse. The zero value is ready for use.
type Pulse struct {
	// Received counts the bytes from the server. Any of them is a sign of life, since a slow link takes seconds over one TLS record.
	Received atomic.Int64

	mu        sync.Mutex
	owedSince time.Time // zero if the server has been heard since it was last asked
	received  int64     // by then
	roundTrip time.Duration
}

// Ask notes that the server is being dialled or pinged. Call the function that it returns if the server answers.
func (p *Pulse) Ask() (answered func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if !p.owes() {
		p.owedSince, p.received = now, p.Received.Load()
	}
	return func() { p.answered(time.Since(now)) }
}

// answered notes that the server has given a sign of life, so long after it was asked. The estimate
// rises at once and falls slowly, so that a link whose delay varies is not often taken for dead.
func (p *Pulse) answered(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	took = max(took, time.Microsecond)
	if p.roundTrip > 0 {
		took = min(took, 2*p.roundTrip+leastRise)
	}
	p.owedSince, p.roundTrip = time.Time{}, max(took, p.roundTrip+(took-p.roundTrip)/4)
}

// Reached notes that a dial has connected. Its time is no measure of the link: a proxy may have answered, and it carried no bytes.
func (p *Pulse) Reached() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.owedSince = time.Time{}
}

// owes reports whether the server has not been heard since it was asked. The caller holds mu.
func (p *Pulse) owes() bool { return !p.owedSince.IsZero() && p.Received.Load() == p.received }

// Read returns since when the server has owed a sign of life, or the zero time if it owes
// none. It also returns how long one has lately taken at most, or zero if none has come yet.
func (p *Pulse) Read() (owedSince time.Time, roundTrip time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.owes() {
		return time.Time{}, p.roundTrip
	}
	return p.owedSince, p.roundTrip
}
