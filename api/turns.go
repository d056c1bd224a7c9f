package api

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// turnsPerCore is how many connections may be about to start their turns at once, for each core.
	turnsPerCore = 4
	// turnLength is how long a turn lasts at least, for each call that it has started.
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
// Most of a large backlog is with its sender, and the socket runs dry now and then, so each call lengthens the turn.
// Anyone can keep a socket full, so a turn also ends with as many calls as a client has open on one.
//
// It returns about how long the call has waited: for the turn, and then behind others in the socket.
func (t *Turns) await(c *conn) (waited time.Duration) {
	began, dry, calls := time.Since(c.accepted), c.ranDry.Swap(false), c.turnCalls.Add(1)
	ends := time.Duration(c.turnEnds.Load())
	if ends > 0 && calls < callsPerLink && (!dry || began < ends+time.Duration(calls-1)*turnLength) {
		if dry {
			c.filledAt.Store(int64(began))
		}
		return began + time.Duration(c.turnWait.Load()-c.filledAt.Load())
	}
	c.turnEnds.Store(0) // by HTTP, further calls may come meanwhile
	t.next <- struct{}{}
	runtime.Gosched()
	<-t.next
	now := time.Since(c.accepted)
	waited = now - began
	c.filledAt.Store(int64(now))
	c.turnWait.Store(int64(waited))
	c.turnCalls.Store(0)
	c.turnEnds.Store(int64(now + turnLength))
	if int64(waited) > t.longest.Load() {
		t.longest.Store(int64(waited))
	}
	return waited
}
