package gateway

import (
	"net"
	"runtime"
	runtimemetrics "runtime/metrics"
	"time"

	"tidewater.example/sealed/internal/gateway/admission"
)

const (
	// Goroutines that may wait for each thread before newcomers must: when all is
	// well, and when the window for trades has begun to close.
	usualBacklog, strainedBacklog = 64, 8

	turnstileNap  = 2 * time.Millisecond
	turnstileWait = 100 * time.Millisecond // at most, for each connection: nobody is shut out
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

func newTurnstile(l net.Listener, trades *admission.Room) turnstile {
	threads := uint64(runtime.GOMAXPROCS(0))
	return turnstile{l, func() bool {
		most := usualBacklog * threads
		if trades.Places() < admission.MaxWindow {
			most = strainedBacklog * threads
		}
		runnable := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
		runtimemetrics.Read(runnable)
		return runnable[0].Value.Uint64() > most
	}}
}

func (t turnstile) Accept() (net.Conn, error) {
	c, err := t.Listener.Accept()
	for began := time.Now(); err == nil && time.Since(began) < turnstileWait && t.swamped(); {
		time.Sleep(turnstileNap)
	}
	return c, err
}
