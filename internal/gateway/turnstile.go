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
	turnstileWait = 100 * time.Millisecond // at most, for each connection
	// A gateway that has had no respite for this long takes all comers again, or those
	// who are connected could keep the rest out for good.
	turnstileLimit = 8 * time.Second
)

// A turnstile is a listener that takes no new HTTP connection while the gateway is
// behind with those that it has. HTTP makes a goroutine of every call on arrival, and
// Go knows no priorities: acks, blocks and the door's own ticks would queue behind
// tens of thousands of them, each holding its memory. Connections of frames do not pass
// it, because they read the next call only when the last has been admitted or refused.
//
// Open connections are left alone. Pacing their reads would hold up the bodies
// of trades that have been let in.
type turnstile struct {
	net.Listener
	swamped func() bool
	held    time.Duration // since it last found the gateway not swamped
}

func newTurnstile(l net.Listener, trades *admission.Room) *turnstile {
	threads := uint64(runtime.GOMAXPROCS(0))
	return &turnstile{Listener: l, swamped: func() bool {
		most := usualBacklog * threads
		if trades.Places() < admission.MaxWindow {
			most = strainedBacklog * threads
		}
		runnable := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
		runtimemetrics.Read(runnable)
		return runnable[0].Value.Uint64() > most
	}}
}

// Accept is for one goroutine to call.
func (t *turnstile) Accept() (net.Conn, error) {
	c, err := t.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for began := time.Now(); t.swamped(); time.Sleep(turnstileNap) {
		if waited := time.Since(began); waited >= turnstileWait || t.held >= turnstileLimit {
			t.held += waited
			return c, nil
		}
	}
	t.held = 0
	return c, nil
}
