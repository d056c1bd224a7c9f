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

// owedDuring makes a call that gets no answer, and returns whether the server owed a sign of life before the second ping, and after it.
func owedDuring(t *testing.T, conn net.Conn) (owed [2]bool) {
	var pulse Pulse
	c := NewClient(conn, func() { conn.Close() })
	defer c.Close()
	c.Report(&pulse)
	defer c.Probe()()
	go c.Call(t.Context(), "procedure", "", 0, func(b []byte) ([]byte, error) { return b, nil }, nil)
	for i := range owed {
		time.Sleep(recheckAfter * 3 / 4)
		since, _ := pulse.Read()
		owed[i] = !since.IsZero()
	}
	return owed
}

func TestAPulseTellsASilentServerFromASlowOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		serve := func(begin func(*Request)) net.Conn {
			near, far := net.Pipe()
			s := Server{MaxRequest: 1, IdleTimeout: time.Minute, ReadTimeout: time.Minute, Handle: func(_ context.Context, r *Request) *code.Error {
				begin(r)
				<-t.Context().Done()
				return &code.Error{Code: code.Unavailable}
			}}
			s.Serve(t.Context(), far, func() { far.Close() })
			return near
		}
		if owed := owedDuring(t, serve(func(r *Request) { r.ReadBody() })); owed != [2]bool{false, false} {
			t.Errorf("a server that is slow to answer the call: %v", owed)
		}
		if owed := owedDuring(t, serve(func(*Request) {})); owed != [2]bool{false, true} {
			t.Errorf("a server that stops reading at the call: %v", owed)
		}
		near, swallowing := net.Pipe()
		go io.Copy(io.Discard, swallowing)
		if owed := owedDuring(t, near); owed != [2]bool{true, true} {
			t.Errorf("a server that sends nothing: %v", owed)
		}
	})
}

func TestARoundTripRisesAtOnceAndFallsSlowly(t *testing.T) {
	const ms = time.Millisecond
	var pulse Pulse
	for _, step := range []struct{ took, want time.Duration }{{40 * ms, 40 * ms}, {120 * ms, 120 * ms}, {40 * ms, 100 * ms}, {time.Minute, 400 * ms}} {
		pulse.answered(step.took)
		if _, got := pulse.Read(); got != step.want {
			t.Errorf("after an answer in %v the estimate is %v, want %v", step.took, got, step.want)
		}
	}
}
