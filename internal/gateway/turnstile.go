package gateway

import (
	"net"
	"runtime"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	backlogPerThread = 8 // goroutines that may wait to run before newcomers must
	turnstileNap     = 2 * time.Millisecond
	turnstileNaps    = 50 // at most, for each connection: nobody is shut out
)

// A turnstile is a listener that takes no new connection while the gateway is
// behind with those that it has. Go knows no priorities: if every call became a
// goroutine on arrival, acks, blocks and the door's own ticks would queue behind
// tens of thousands of them, each holding its memory.
//
// Open connections are left alone. Pacing their reads would hold up the bodies
// of trades that have been let in.
type turnstile struct {
	net.Listener
	swamped func() bool
}

func newTurnstile(l net.Listener) turnstile {
	most := backlogPerThread * uint64(runtime.GOMAXPROCS(0))
	return turnstile{l, func() bool {
		runnable := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
		runtimemetrics.Read(runnable)
		return runnable[0].Value.Uint64() > most
	}}
}

func (t turnstile) Accept() (net.Conn, error) {
	c, err := t.Listener.Accept()
	for naps := 0; err == nil && naps < turnstileNaps && t.swamped(); naps++ {
		time.Sleep(turnstileNap)
	}
	return c, err
}
