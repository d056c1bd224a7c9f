package peer

import (
	"errors"
	"sync"
)

// Only insiders may send requests of megabytes, and are sure of hundreds of calls. An honest one sends
// those of a lane on one link, but a key may have eight. So an insider's requests are also counted
// for its key and their method's lane, whichever link brings them.

var errSuperseded = errors.New("a newer link of its key has begun a large request")

// A sender is one insider's lane.
type sender struct {
	Caller
	lane Lane
}

// insiderRequests is what insiders have in hand. A large request is one that takes more than a record.
type insiderRequests struct {
	mu      sync.Mutex
	reading map[sender]*guest // whose reader has a large request in hand
	open    map[sender]openCalls
}

type openCalls struct{ calls, bytes int }

// begin makes g the one link whose reader has a large request of a sender in hand. If another has
// one, the older link is closed, since an honest peer redials only when it has given that up.
// The caller must call finish, unless begin reports that g was closed.
func (r *insiderRequests) begin(s sender, g *guest) (ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if other := r.reading[s]; other != nil {
		if other.number > g.number && other.ctx.Err() == nil {
			g.close(errSuperseded)
			return false
		}
		other.close(errSuperseded)
	}
	if r.reading == nil {
		r.reading = make(map[sender]*guest)
	}
	r.reading[s] = g
	return true
}

func (r *insiderRequests) finish(s sender, g *guest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reading[s] == g {
		delete(r.reading, s)
	}
}

// fits reports whether a sender may open one more call. A lone call always fits.
func (r *insiderRequests) fits(s sender, size int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	open := r.open[s]
	return open.calls == 0 || open.calls < forInsiders.calls && open.bytes+size <= forInsiders.requestBytes
}

// count notes an open call, until the function that it returns is called.
func (r *insiderRequests) count(s sender, size int) (end func()) {
	r.add(s, 1, size)
	return func() { r.add(s, -1, -size) }
}

func (r *insiderRequests) add(s sender, calls, bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open == nil {
		r.open = make(map[sender]openCalls)
	}
	open := openCalls{r.open[s].calls + calls, r.open[s].bytes + bytes}
	if open.calls == 0 {
		delete(r.open, s)
	} else {
		r.open[s] = open
	}
}
