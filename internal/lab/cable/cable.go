// Package cable cuts and slows a process's TCP connections, beneath TLS.
//
// A cut is silent, as a real one is: bytes wait in a bounded buffer, dials time
// out, and not even a close gets through. So what is tested is how the links
// themselves notice a dead peer and find it again.
//
// A connection may also be long: each end then holds back what it sends for the
// same time. Only the dialler knows whom it calls, so it tells the other end.
package cable

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

// Conditions are what a process's connections suffer. The zero value is nothing.
type Conditions struct {
	// Unreachable addresses are cut off in both directions. Every connection has
	// a side that dialled, so it is enough that all processes know their own.
	Unreachable []string `json:"unreachable,omitempty"`
	// Deaf cuts accepted connections too, whose dialler may be outside the lab.
	Deaf bool `json:"deaf,omitempty"`
	// Delay is added to everything that the process sends.
	Delay time.Duration `json:"delay,omitempty"`
}

// A Panel is where all of a process's connections pass.
type Panel struct {
	// Distance, if it is set before the first dial, returns the time that bytes take one way between
	// this process and an address. A Panel must listen at each address for which that is not zero.
	Distance func(address string) time.Duration

	now atomic.Pointer[period]

	Blocked atomic.Uint64 // dials, reads and writes that met a cut
	Delayed atomic.Uint64 // writes
	Sent    atomic.Uint64 // bytes, with those of TLS but not those of TCP
}

// A period is the time for which one set of conditions holds.
type period struct {
	Conditions
	over chan struct{}
}

// cuts takes the address that was dialled, or none for an accepted connection.
func (p *period) cuts(address string) bool {
	if address == "" {
		return p.Deaf
	}
	return slices.Contains(p.Unreachable, address)
}

// NewPanel returns a Panel that lets everything through.
func NewPanel() *Panel {
	p := new(Panel)
	p.now.Store(&period{over: make(chan struct{})})
	return p
}

// Set applies conditions to all connections, the open ones too.
func (p *Panel) Set(c Conditions) { close(p.now.Swap(&period{c, make(chan struct{})}).over) }

// Dial connects by TCP. A dial into a cut lasts as long as ctx, even if the cut does not.
func (p *Panel) Dial(ctx context.Context, address string) (net.Conn, error) {
	if p.now.Load().cuts(address) {
		p.Blocked.Add(1)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	var distance time.Duration
	if p.Distance != nil {
		distance = p.Distance(address)
	}
	inner, err := dialFar(ctx, address, distance)
	if err != nil {
		return nil, err
	}
	c := newConn(p, inner, address)
	c.distance.Store(int64(distance))
	return c, nil
}

// Listen listens by TCP.
func (p *Panel) Listen(address string) (net.Listener, error) {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return listener{l, p}, nil
}

type listener struct {
	net.Listener
	panel *Panel
}

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.panel.Adopt(c), nil
}

// Adopt passes a connection through the panel that has been accepted elsewhere.
func (p *Panel) Adopt(c net.Conn) net.Conn { return newConn(p, c, "") }

// await reports whether the way to an address is open before stop is closed.
func (p *Panel) await(address string, stop <-chan struct{}) bool {
	for now := p.now.Load(); now.cuts(address); now = p.now.Load() {
		p.Blocked.Add(1)
		select {
		case <-now.over:
		case <-stop:
			return false
		}
	}
	return true
}
