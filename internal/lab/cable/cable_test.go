package cable

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

// pair returns both ends of a connection that was dialled through a panel.
func pair() (p *Panel, near, far net.Conn) {
	p = NewPanel()
	near, far = net.Pipe()
	return p, newConn(p, near, "far"), far
}

func TestDelayKeepsOrderAndBoundsMemory(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, near, far := pair()
		p.Set(Conditions{Delay: time.Second})
		sent, began := make([]byte, 3*window), time.Now()
		rand.Read(sent)
		go func() {
			for at := 0; at < len(sent); at += window / 8 {
				if near.Write(sent[at:][:window/8]); at == window+window/2 {
					p.Set(Conditions{}) // what follows must not overtake
				}
			}
			near.Close()
		}()
		if synctest.Wait(); near.(*conn).waiting != window {
			t.Errorf("%d bytes wait, and the window is %d", near.(*conn).waiting, window)
		}
		got, _ := io.ReadAll(far)
		if took := time.Since(began); !bytes.Equal(got, sent) || took != 2*time.Second {
			t.Errorf("got %d bytes of %d, or others, after %v", len(got), len(sent), took)
		}
	})
}

func TestCutIsSilentBothWays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, near, far := pair()
		p.Set(Conditions{Unreachable: []string{"far"}})
		began := time.Now()
		time.AfterFunc(time.Minute, func() { p.Set(Conditions{}) })
		go far.Write([]byte("in"))
		near.Write([]byte("out"))
		heard := make(chan time.Duration)
		for _, end := range []net.Conn{near, far} {
			go func() {
				end.Read(make([]byte, 8))
				heard <- time.Since(began)
			}()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := p.Dial(ctx, "far"); err != context.DeadlineExceeded {
			t.Errorf("dialling: %v", err)
		}
		if a, b := <-heard, <-heard; a != time.Minute || b != time.Minute {
			t.Errorf("bytes crossed after %v and %v", a, b)
		}

		p.Set(Conditions{Unreachable: []string{"far"}})
		time.AfterFunc(time.Minute, func() { p.Set(Conditions{}) })
		near.Close()
		if _, err := far.Read(make([]byte, 1)); err != io.EOF || time.Since(began) != 2*time.Minute {
			t.Errorf("the close crossed after %v, as %v", time.Since(began), err)
		}
	})
}

type sink struct{ net.Conn }

func (sink) Write(p []byte) (int, error) { return len(p), nil }

// BenchmarkClearWrite is what a write costs while no fault is on.
func BenchmarkClearWrite(b *testing.B) {
	c, data := newConn(NewPanel(), sink{}, "far"), make([]byte, 100)
	for b.Loop() {
		c.Write(data)
	}
}

func TestADistanceHoldsBothWays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const distance = 15 * time.Millisecond
		p := NewPanel()
		inner, far := net.Pipe()
		accepted := newConn(p, inner, "")
		go func() {
			io.CopyN(accepted, accepted, 4)
			accepted.SetWriteDeadline(time.Now()) // as TLS does when it closes
			accepted.Close()
		}()
		far.Write(notice(distance))
		dialled, began := newConn(p, far, "far"), time.Now()
		dialled.distance.Store(int64(distance))
		dialled.Write([]byte("ping"))
		got, _ := io.ReadAll(dialled)
		if took := time.Since(began); string(got) != "ping" || took != 2*distance || p.Delayed.Load() != 0 {
			t.Errorf("got %q after %v, and %d writes count as slowed by a fault", got, took, p.Delayed.Load())
		}
	})
}

func TestAConnectionKeepsItsDistanceInAnotherPanel(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		first := newConn(NewPanel(), nil, "")
		first.distance.Store(int64(time.Second))
		near, far := net.Pipe()
		adopted := NewPanel().Adopt(near)
		go far.Write(append(first.Preface(), "hello"...))
		got := make([]byte, len("hello"))
		if _, err := io.ReadFull(adopted, got); err != nil || string(got) != "hello" {
			t.Fatalf("read %q, %v", got, err)
		}
		began := time.Now()
		adopted.Write([]byte("x"))
		if far.Read(got); time.Since(began) != time.Second {
			t.Errorf("the answer took %v", time.Since(began))
		}
	})
}
