package agent

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

// pipes is a listener whose connections stay inside a bubble of simulated time.
type pipes struct {
	net.Listener
	conns chan net.Conn
}

func (l pipes) Close() error { close(l.conns); return nil }

func (l pipes) Accept() (net.Conn, error) {
	if c, open := <-l.conns; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

// send opens a connection, and begins to write to it.
func (l pipes) send(t *testing.T, request string) net.Conn {
	near, far := net.Pipe()
	l.conns <- far
	t.Cleanup(func() { near.Close() })
	if request != "" { // an empty write would hold the pipe's mutex, on which simulated time stands still
		go io.WriteString(near, request)
	}
	return near
}

const fewStrangers = 64

// serveWithNoLedger runs the server of an agent that can only refuse.
func serveWithNoLedger(t *testing.T) pipes {
	l, a := pipes{conns: make(chan net.Conn)}, &Agent{token: "token"}
	server := newServer(context.Background(), a.handler(), fewStrangers, slog.New(slog.DiscardHandler))
	go server.Serve(l)
	t.Cleanup(func() {
		server.Close()
		time.Sleep(time.Hour) // Go's server lingers before it closes some connections
	})
	return l
}

const withToken = "GET /v1/none HTTP/1.1\r\nHost: agent\r\nAuthorization: Bearer token\r\n\r\n"

func requireAnswer(t *testing.T, c net.Conn) {
	t.Helper()
	c.SetReadDeadline(time.Now().Add(time.Second))
	answer, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err != nil || answer.StatusCode != http.StatusNotFound {
		t.Fatalf("the token's holder gets %v, %v", answer, err)
	}
	io.Copy(io.Discard, answer.Body)
}

func TestStrangersTakeNoPlaceThatACallerNeeds(t *testing.T) {
	for name, request := range map[string]string{
		"a body that never comes": "GET /openapi.json HTTP/1.1\r\nHost: agent\r\nContent-Length: 200000\r\n\r\n",
		"an answer never read":    "GET /openapi.json HTTP/1.1\r\nHost: agent\r\n\r\n",
		"a refusal never read":    "POST /v1/trades HTTP/1.1\r\nHost: agent\r\nContent-Length: 9\r\n\r\n",
		"half a header":           "GET /",
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				l := serveWithNoLedger(t)
				caller := l.send(t, withToken)
				requireAnswer(t, caller)
				var others []net.Conn
				for range 2 * getPlaces {
					others = append(others, l.send(t, request))
				}
				synctest.Wait()
				requireAnswer(t, l.send(t, withToken))

				time.Sleep(3 * callTimeout)
				for _, c := range others {
					c.SetWriteDeadline(time.Now().Add(time.Second))
					if _, err := io.WriteString(c, "x"); err != io.ErrClosedPipe {
						t.Fatalf("a stranger's connection is still open (%v)", err)
					}
				}
				go io.WriteString(caller, withToken)
				requireAnswer(t, caller)
			})
		})
	}
}

func TestOnlySoManyStrangersStayConnected(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := serveWithNoLedger(t)
		caller := l.send(t, withToken)
		requireAnswer(t, caller)
		oldest := l.send(t, "")
		for range fewStrangers {
			l.send(t, "")
		}
		requireAnswer(t, l.send(t, withToken))
		oldest.SetReadDeadline(time.Now().Add(time.Second))
		if _, err := oldest.Read(make([]byte, 1)); err != io.EOF {
			t.Errorf("the oldest stranger is still connected (%v)", err)
		}
		go io.WriteString(caller, withToken)
		requireAnswer(t, caller)
	})
}

func TestACallerThatOpensManyConnectionsBeforeItWritesLosesNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := serveWithNoLedger(t)
		var callers sync.WaitGroup
		for range 4 * fewStrangers {
			c := l.send(t, "")
			callers.Go(func() {
				time.Sleep(time.Second)
				go io.WriteString(c, withToken)
				if _, err := http.ReadResponse(bufio.NewReader(c), nil); err != nil {
					t.Error("a true caller is cut off:", err)
				}
			})
		}
		callers.Wait()
	})
}
