package gateway

import (
	"net"
	"runtime"
	runtimemetrics "runtime/metrics"
	"sync"
)

// backlogPerThread is how many goroutines may wait for each thread before members must.
const backlogPerThread = 64

// A turnstile is a listener whose connections are read no faster than the gateway
// gets through what they have sent. Go knows no priorities: if every request became a
// goroutine on arrival, acks, blocks and the door's own ticks would queue behind
// tens of thousands of them, each holding its memory. Unread, they wait in TCP.
type turnstile struct {
	net.Listener
	swamped func() bool // called under mu
	mu      sync.Mutex
}

func newTurnstile(l net.Listener) *turnstile {
	most := backlogPerThread * uint64(runtime.GOMAXPROCS(0))
	runnable := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	return &turnstile{Listener: l, swamped: func() bool {
		runtimemetrics.Read(runnable)
		return runnable[0].Value.Uint64() > most
	}}
}

func (t *turnstile) Accept() (net.Conn, error) {
	c, err := t.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &pacedConn{c, t}, nil
}

// pass lets a swamped gateway take one read for each round of the scheduler, so it
// neither idles nor shuts members out.
func (t *turnstile) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.swamped() {
		runtime.Gosched()
	}
}

type pacedConn struct {
	net.Conn
	turnstile *turnstile
}

// Read waits afterwards, so that a silent connection holds up nobody.
func (c *pacedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.turnstile.pass()
	}
	return n, err
}
