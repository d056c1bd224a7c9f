package gateway

import (
	"net"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

type endlessCallers struct{ net.Listener }

func (endlessCallers) Accept() (net.Conn, error) { return new(net.TCPConn), nil }

func TestATurnstileWaitsOnlyWhileSwampedAndNeverForLong(t *testing.T) {
	for swamped, want := range map[time.Duration]time.Duration{0: 0, 5 * turnstileNap: 5 * turnstileNap, time.Hour: turnstileWait} {
		bubble.Test(t, func(t *testing.T) {
			began := time.Now()
			c, _ := (&turnstile{Listener: endlessCallers{}, swamped: func() bool { return time.Since(began) < swamped }}).Accept()
			if c == nil || time.Since(began) != want {
				t.Errorf("swamped for %v, it waited %v", swamped, time.Since(began))
			}
		})
	}
}

func TestAGatewayThatStaysSwampedKeepsNoCrowdOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began, gate := time.Now(), &turnstile{Listener: endlessCallers{}, swamped: func() bool { return true }}
		for range 40_000 {
			gate.Accept()
		}
		if took := time.Since(began); took != turnstileLimit {
			t.Errorf("40,000 members waited %v", took)
		}
	})
}
