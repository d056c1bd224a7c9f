package sim

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"tidewater.example/sealed/internal/base/wake"
)

// A Network carries streams of bytes between hosts, in memory. As with TCP, a stream loses
// nothing and keeps its order: a partition holds bytes back until it heals, and a host that
// stops resets its connections. Bandwidth and buffers have no limit.
type Network struct {
	latency func(from, to netip.Addr) time.Duration
	slowed  sync.Map // by host, the time.Duration that is added to all that it sends

	mu        sync.Mutex
	listeners map[netip.AddrPort]*listener
	cuts      []*func(from, to netip.Addr) bool
	healed    wake.Signal // raised whenever a cut ends
	lastPort  uint16
}

// NewNetwork returns a network in which bytes take the given time from one host to another.
func NewNetwork(latency func(from, to netip.Addr) time.Duration) *Network {
	return &Network{latency: latency, listeners: make(map[netip.AddrPort]*listener)}
}

// Cut holds back all that goes between the hosts for which blocks is true, until heal is called.
func (n *Network) Cut(blocks func(from, to netip.Addr) bool) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts = append(n.cuts, &blocks)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.cuts = slices.DeleteFunc(n.cuts, func(cut *func(from, to netip.Addr) bool) bool { return cut == &blocks })
		n.healed.Raise()
	}
}

// Slow makes all that a host sends from now on arrive so much later, in order.
func (n *Network) Slow(host netip.Addr, by time.Duration) { n.slowed.Store(host, by) }

func (n *Network) slowness(host netip.Addr) time.Duration {
	stored, _ := n.slowed.Load(host)
	by, _ := stored.(time.Duration)
	return by
}

// blocked returns nil if bytes can go from one host to another, or else a channel that
// is closed when that may have changed.
func (n *Network) blocked(from, to netip.Addr) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, blocks := range n.cuts {
		if (*blocks)(from, to) {
			return n.healed.Next()
		}
	}
	return nil
}

// travel waits for as long as one packet takes from one host to another.
func (n *Network) travel(ctx context.Context, from, to netip.Addr) error {
	for healed := n.blocked(from, to); healed != nil; healed = n.blocked(from, to) {
		select {
		case <-healed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	select {
	case <-time.After(n.latency(from, to) + n.slowness(from)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Sockets are the connections and listeners of one process. They implement peer.Sockets.
type Sockets struct {
	network *Network
	host    netip.Addr

	mu     sync.Mutex
	open   map[io.Closer]bool
	closed bool
}

// Sockets returns those of a new process on a host.
func (n *Network) Sockets(host netip.Addr) *Sockets {
	return &Sockets{network: n, host: host, open: make(map[io.Closer]bool)}
}

// Close closes every connection and listener, as the end of a process does, and refuses new ones.
func (s *Sockets) Close() {
	s.mu.Lock()
	open := s.open
	s.open, s.closed = nil, true
	s.mu.Unlock()
	for c := range open {
		c.Close()
	}
}

// track closes c, and fails, if the process has ended.
func (s *Sockets) track(c io.Closer) error {
	s.mu.Lock()
	closed := s.closed
	if !closed {
		s.open[c] = true
	}
	s.mu.Unlock()
	if closed {
		c.Close()
		return net.ErrClosed
	}
	return nil
}

func (s *Sockets) forget(c io.Closer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, c)
}

// Dial takes a round trip, and is refused if nobody listens.
func (s *Sockets) Dial(ctx context.Context, address string) (net.Conn, error) {
	n := s.network
	remote, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(n.travel(ctx, s.host, remote.Addr()), n.travel(ctx, remote.Addr(), s.host)); err != nil {
		return nil, err
	}
	n.mu.Lock()
	n.lastPort++
	l, local := n.listeners[remote], netip.AddrPortFrom(s.host, n.lastPort)
	n.mu.Unlock()
	if l == nil {
		return nil, syscall.ECONNREFUSED
	}
	there, back := newPipe(n, s.host, remote.Addr()), newPipe(n, remote.Addr(), s.host)
	ours := &conn{sockets: s, local: local, remote: remote, in: back, out: there}
	theirs := &conn{sockets: l.sockets, local: remote, remote: local, in: there, out: back}
	if err := s.track(ours); err != nil {
		return nil, err
	}
	if l.sockets.track(theirs) == nil {
		select {
		case l.dialled <- theirs:
		default:
			theirs.Close()
		}
	}
	return ours, nil
}

// Listen takes an address in the form 10.0.0.1:80.
func (s *Sockets) Listen(address string) (net.Listener, error) {
	local, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	l := &listener{sockets: s, local: local, dialled: make(chan *conn, acceptBacklog), closed: make(chan struct{})}
	s.network.mu.Lock()
	s.network.listeners[local] = l
	s.network.mu.Unlock()
	return l, s.track(l)
}

const acceptBacklog = 1024

type listener struct {
	sockets *Sockets
	local   netip.AddrPort
	dialled chan *conn
	closed  chan struct{}
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.local) }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.dialled:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.sockets.forget(l)
	n := l.sockets.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners[l.local] == l {
		delete(n.listeners, l.local)
		close(l.closed)
	}
	return nil
}

type conn struct {
	sockets       *Sockets
	local, remote netip.AddrPort
	in, out       *pipe
}

func (c *conn) LocalAddr() net.Addr              { return net.TCPAddrFromAddrPort(c.local) }
func (c *conn) RemoteAddr() net.Addr             { return net.TCPAddrFromAddrPort(c.remote) }
func (c *conn) Read(b []byte) (int, error)       { return c.in.read(b) }
func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil } // a write never waits

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.change(func() { c.in.deadline = t })
	return nil
}

func (c *conn) Write(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	if !c.out.write(slices.Clone(b)) {
		return 0, net.ErrClosed
	}
	return len(b), nil
}

func (c *conn) Close() error {
	c.sockets.forget(c)
	c.out.write(nil)
	c.in.change(func() { c.in.abandoned, c.in.packets = true, nil })
	return nil
}

// A pipe is one direction of a connection. It has one reader at a time.
type pipe struct {
	network  *Network
	from, to netip.Addr
	latency  time.Duration
	changed  chan struct{} // wakes the reader

	mu        sync.Mutex
	packets   []packet
	ended     bool // the writer has closed its end
	abandoned bool // the reader has closed its end
	deadline  time.Time
}

// A packet with no data ends the stream.
type packet struct {
	data []byte
	due  time.Time
}

func newPipe(n *Network, from, to netip.Addr) *pipe {
	return &pipe{network: n, from: from, to: to, latency: n.latency(from, to), changed: make(chan struct{}, 1)}
}

func (p *pipe) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
	select {
	case p.changed <- struct{}{}:
	default:
	}
}

func (p *pipe) write(data []byte) (open bool) {
	p.change(func() {
		open = !p.ended
		if open && !p.abandoned {
			p.packets = append(p.packets, packet{data, time.Now().Add(p.latency + p.network.slowness(p.from))})
		}
		p.ended = p.ended || data == nil
	})
	return open
}

func (p *pipe) read(b []byte) (int, error) {
	for {
		healed := p.network.blocked(p.from, p.to)
		n, next, err := p.take(b, healed == nil)
		if n > 0 || err != nil || len(b) == 0 {
			return n, err
		}
		var due <-chan time.Time
		if !next.IsZero() {
			due = time.After(time.Until(next))
		}
		select {
		case <-due:
		case <-healed:
		case <-p.changed:
		}
	}
}

// take copies the bytes that have arrived. If there are none, it returns when to look again, if ever.
func (p *pipe) take(b []byte, reachable bool) (n int, next time.Time, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	switch {
	case p.abandoned:
		return 0, next, net.ErrClosed
	case !p.deadline.IsZero() && !now.Before(p.deadline):
		return 0, next, os.ErrDeadlineExceeded
	case len(p.packets) == 0 || !reachable:
		return 0, p.deadline, nil
	}
	first := &p.packets[0]
	switch {
	case first.due.After(now) && !p.deadline.IsZero() && p.deadline.Before(first.due):
		return 0, p.deadline, nil
	case first.due.After(now):
		return 0, first.due, nil
	case first.data == nil:
		return 0, next, io.EOF
	}
	n = copy(b, first.data)
	first.data = first.data[n:]
	if len(first.data) == 0 {
		*first = packet{}
		p.packets = p.packets[1:]
	}
	return n, next, nil
}
