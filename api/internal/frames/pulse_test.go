package frames

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

// callInVain makes a call that gets no answer, and returns whether the server owed a sign of life a second later.
func callInVain(t *testing.T, conn net.Conn) (owed bool) {
	var pulse Pulse
	c := NewClient(conn, func() { conn.Close() })
	defer c.Close()
	c.Report(&pulse)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err := c.Call(ctx, "procedure", "", 0, func(b []byte) ([]byte, error) { return b, nil }, nil)
	if err != context.DeadlineExceeded {
		t.Errorf("the call ended with %v", err)
	}
	since, _ := pulse.Read()
	return !since.IsZero()
}

func TestAPulseTellsASilentServerFromASlowOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		slow := Server{IdleTimeout: time.Minute, ReadTimeout: time.Minute, Handle: func(context.Context, *Request) *code.Error {
			<-t.Context().Done()
			return &code.Error{Code: code.Unavailable}
		}}
		slow.Serve(t.Context(), far, func() { far.Close() })
		if callInVain(t, near) {
			t.Error("a server that is only slow to take up the call passes for silent")
		}

		near, swallowing := net.Pipe()
		go io.Copy(io.Discard, swallowing)
		if !callInVain(t, near) {
			t.Error("a server that sends nothing does not pass for silent")
		}
	})
}

func TestARoundTripRisesAtOnceAndFallsSlowly(t *testing.T) {
	const ms = time.Millisecond
	var pulse Pulse
	for _, step := range []struct{ took, want time.Duration }{{40 * ms, 40 * ms}, {120 * ms, 120 * ms}, {40 * ms, 100 * ms}, {time.Minute, 400 * ms}} {
		pulse.Answered(step.took)
		if _, got := pulse.Read(); got != step.want {
			t.Errorf("after an answer in %v the estimate is %v, want %v", step.took, got, step.want)
		}
	}
}
