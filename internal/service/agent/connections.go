package agent

// Any process on the machine can connect to the agent. This file keeps one that lacks the token from using up what a caller needs.

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// maxStrangers bounds the connections that have yet to show the token, and so the files and the memory that they take.
	maxStrangers = 512
	// strangersGrace is how long such a connection is safe from newer ones, so that a burst of true callers closes none of its own.
	strangersGrace = 250 * time.Millisecond
)

// newServer returns a server on which every read and write has a deadline. Only a caller that has shown the token may stay idle.
func newServer(ctx context.Context, handler http.Handler, log *slog.Logger) *http.Server {
	var unknown strangers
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
	mu   sync.Mutex
	open []stranger
}

type stranger struct {
	net.Conn
	accepted time.Time
}

// admit makes room by closing the oldest. It holds the listener up until that one has had its grace, or has gone.
func (s *strangers) admit(c net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.open) >= maxStrangers && time.Since(s.open[0].accepted) < strangersGrace {
		s.mu.Unlock()
		time.Sleep(time.Millisecond)
		s.mu.Lock()
	}
	if len(s.open) >= maxStrangers {
		s.open[0].Close()
		s.open = slices.Delete(s.open, 0, 1)
	}
	s.open = append(s.open, stranger{c, time.Now()})
}

func (s *strangers) remove(c net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open = slices.DeleteFunc(s.open, func(other stranger) bool { return other.Conn == c })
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
