package agent

// Any process on the machine can connect to the agent. This file keeps one that lacks the token from using up what a caller needs.

import (
	linked "container/list"
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"tidewater.example/sealed/api"
)

// strangersGrace is how long a connection that has yet to show the token is safe from newer ones.
// A program that makes thousands of requests at once opens all its connections before it writes to any.
const strangersGrace = 2 * time.Second

// maxStrangers returns how many such connections may be open. They take about 19 KB each, and leave the agent files for its work.
func maxStrangers() int { return min(1024, api.NewConnections().Lasting()) }

// newServer returns a server on which every read and write has a deadline. Only a caller that has shown the token may stay idle.
func newServer(ctx context.Context, handler http.Handler, mostStrangers int, log *slog.Logger) *http.Server {
	unknown := strangers{most: mostStrangers, places: make(map[net.Conn]*linked.Element)}
	return &http.Server{
		Handler:     handler,
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			unknown.admit(c)
			return context.WithValue(ctx, showsTokenKey{}, sync.OnceFunc(func() { unknown.remove(c) }))
		},
		ConnState: func(c net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				unknown.remove(c)
			}
		},
		ReadTimeout: callTimeout, WriteTimeout: callTimeout, IdleTimeout: -1, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
}

type showsTokenKey struct{}

// noteToken says that a request's connection is no stranger's.
func noteToken(r *http.Request) {
	if note, tracked := r.Context().Value(showsTokenKey{}).(func()); tracked {
		note()
	}
}

// strangers holds the connections that have yet to show the token, the oldest first.
type strangers struct {
	most int

	mu     sync.Mutex
	open   linked.List // of stranger
	places map[net.Conn]*linked.Element
}

type stranger struct {
	net.Conn
	accepted time.Time
}

// admit makes room by closing the oldest. It holds the listener up until that one has had its grace, or has gone.
func (s *strangers) admit(c net.Conn) {
	for oldest, full := s.tryAdmit(c); full; oldest, full = s.tryAdmit(c) {
		if time.Since(oldest.accepted) < strangersGrace {
			time.Sleep(time.Millisecond)
			continue
		}
		oldest.Close()
		s.remove(oldest.Conn)
	}
}

func (s *strangers) tryAdmit(c net.Conn) (oldest stranger, full bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open.Len() >= s.most {
		return s.open.Front().Value.(stranger), true
	}
	s.places[c] = s.open.PushBack(stranger{c, time.Now()})
	return stranger{}, false
}

func (s *strangers) remove(c net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if place, listed := s.places[c]; listed {
		s.open.Remove(place)
		delete(s.places, c)
	}
}

// A patientWriter counts the deadline for writing from each write, since a request may first wait for minutes.
type patientWriter struct{ http.ResponseWriter }

func (w patientWriter) renew() {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(callTimeout)) // a closed connection fails the write
}

func (w patientWriter) WriteHeader(status int) {
	w.renew()
	w.ResponseWriter.WriteHeader(status)
}

func (w patientWriter) Write(p []byte) (int, error) {
	w.renew()
	return w.ResponseWriter.Write(p)
}

// Unwrap is for http.ResponseController.
func (w patientWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
