package gateway

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

type endlessCallers struct{ net.Listener }

func (endlessCallers) Accept() (net.Conn, error) { return new(net.TCPConn), nil }

func TestATurnstileWaitsOnlyWhileSwampedAndNeverForLong(t *testing.T) {
	for swamped, want := range map[time.Duration]time.Duration{0: 0, 5 * turnstileNap: 5 * turnstileNap, time.Hour: turnstileWait} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			c, _ := turnstile{endlessCallers{}, func() bool { return time.Since(began) < swamped }}.Accept()
			if c == nil || time.Since(began) != want {
				t.Errorf("swamped for %v, it waited %v", swamped, time.Since(began))
			}
		})
	}
}
