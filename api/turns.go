package api

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// turnsPerCore is how many connections may be about to start their turns at once, for each core.
	turnsPerCore = 4
	// turnLength is the least time for which a connection may start calls before it waits for another turn.
	turnLength = 30 * time.Millisecond
)

// Turns gives new calls only the CPU that work in progress leaves. Go runs goroutines in the order in which they
// became ready. On a server that is short of CPU, each step of a batch would so wait behind thousands of new calls.
//
// Here connections queue outside the scheduler instead, and each lets all that is ready run first. That costs
// next to nothing while a core is idle. A connection that has waited has several calls to start, which
// share their system calls, so an overloaded server spends less on each.
type Turns struct {
	next    chan struct{} // a semaphore
	longest atomic.Int64  // wait since LongestWait was called
}

// NewTurns returns Turns for all the servers of a process to share.
func NewTurns() *Turns {
	return &Turns{next: make(chan struct{}, turnsPerCore*runtime.GOMAXPROCS(0))}
}

// LongestWait returns about the longest wait for a turn that has ended since it was last called.
func (t *Turns) LongestWait() time.Duration { return time.Duration(t.longest.Swap(0)) }

// await returns when it is the connection's turn. A turn lasts until the connection has been read dry. Calls that
// were left in its socket would grow old where no limiter sees them, and be served after their callers had given up.
// Anyone can keep a socket full, so a turn also ends with as many calls as a client has open on one.
//
// It returns how long ago the connection asked for this turn.
func (t *Turns) await(c *conn) (waited time.Duration) {
	began := time.Since(c.accepted)
	if c.callsLeft.Add(-1) >= 0 || began < time.Duration(c.turnEnds.Load()) {
		return began - time.Duration(c.askedAt.Load())
	}
	t.next <- struct{}{}
	runtime.Gosched()
	<-t.next
	now := time.Since(c.accepted)
	c.askedAt.Store(int64(began))
	c.callsLeft.Store(callsPerLink - 1)
	c.turnEnds.Store(int64(now + turnLength))
	if wait := int64(now - began); wait > t.longest.Load() {
		t.longest.Store(wait)
	}
	return now - began
}
