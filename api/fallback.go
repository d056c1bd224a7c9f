package api

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
)

// A fallback is a connection that a member dials only because another gateway is slow or full. It helps
// the member only if this gateway is quicker, and when the whole ledger is slow every member dials several.
// So the member says in its TLS hello that it is one, and the gateway decides before any costly work.

// These names, among the protocols of a hello, mark a fallback. They are never chosen.
const (
	fallbackProtocol = "sealed-fallback"
	silenceProtocol  = "sealed-fallback-silence" // beside the first, which is all that earlier gateways know
)

// A Fallback is why a member dials a further gateway.
type Fallback uint8

const (
	noFallback Fallback = iota
	// FromSlowness says that another gateway is slow or full, as this one may be too.
	FromSlowness
	// FromSilence says that another gateway has not even answered a ping or a dial.
	FromSilence
)

func (f Fallback) marks() []string {
	switch f {
	case FromSlowness:
		return []string{fallbackProtocol}
	case FromSilence:
		return []string{fallbackProtocol, silenceProtocol}
	}
	return nil
}

// DeclineFallbacks is the wait of a gateway that takes none.
const DeclineFallbacks time.Duration = math.MaxInt64

// fallbackReview is how often a waiting fallback looks whether the wait has changed.
const fallbackReview = time.Second

// ErrDeclined ends a call whose fallback the gateway has declined. Nothing of the call was sent.
var ErrDeclined = code.Overloaded.Errorf("the gateway has no room for the members of others")

type fallbackKey struct{}

// AsFallback returns a context whose calls, if they must dial, dial a fallback.
func AsFallback(ctx context.Context) context.Context { return FromSlowness.Mark(ctx) }

// Mark returns a context whose calls, if they must dial, dial a fallback of this kind.
func (f Fallback) Mark(ctx context.Context) context.Context {
	return context.WithValue(ctx, fallbackKey{}, f)
}

// IsFallback reports whether a context has come from AsFallback or Mark.
func IsFallback(ctx context.Context) bool { return fallbackOf(ctx) != noFallback }

func fallbackOf(ctx context.Context) Fallback {
	f, _ := ctx.Value(fallbackKey{}).(Fallback)
	return f
}

// DelayFallbacks has each fallback wait for its handshake until it is as old as wait says. A member
// whose own gateway answers meanwhile hangs up, and has cost no handshake and no second copy of its call.
// Call it before Serve.
func (s *Server) DelayFallbacks(wait func(Fallback) time.Duration) {
	s.tls.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !slices.Contains(hello.SupportedProtos, fallbackProtocol) {
			return nil, nil
		}
		kind := FromSlowness
		if slices.Contains(hello.SupportedProtos, silenceProtocol) {
			kind = FromSilence
		}
		err := delay(hello.Conn, func() time.Duration { return wait(kind) })
		if err != nil {
			hello.Conn.Close() // an alert would cost a third as much again
		}
		return nil, err
	}
}

// delay returns nil once a connection has waited for long enough. Its other end must be silent meanwhile.
func delay(conn net.Conn, wait func() time.Duration) error {
	for began := time.Now(); ; {
		due := wait()
		if due == DeclineFallbacks {
			return ErrDeclined
		}
		left := due - time.Since(began)
		if left <= 0 {
			return conn.SetReadDeadline(time.Time{})
		}
		conn.SetReadDeadline(time.Now().Add(min(left, fallbackReview)))
		_, err := conn.Read(make([]byte, 1))
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return errors.New("the caller did not wait for its turn")
		}
	}
}

// declined reports whether a handshake ended with the other end's hanging up.
func declined(err error) bool { return errors.Is(err, io.EOF) }
