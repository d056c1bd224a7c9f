package cable

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// window is how many bytes may be on their way before a writer waits. It is the
// most to which Linux grows a send buffer by default.
const window = 4 << 20

// A conn writes straight through until it is cut or slowed, and again once its
// line has drained. A long one never does.
type conn struct {
	net.Conn
	panel   *Panel
	address string
	closed  chan struct{}

	distance atomic.Int64 // the nanoseconds that its bytes take, apart from any fault
	unread   bool         // it was accepted, and has given no byte yet; only Read uses this

	mu      sync.Mutex
	room    sync.Cond
	line    []packet // oldest first; a pump runs while there is any
	waiting int      // bytes in line
	err     error
}

// A packet with no data is the close.
type packet struct {
	data []byte
	due  time.Time
}

func newConn(p *Panel, inner net.Conn, address string) *conn {
	c := &conn{Conn: inner, panel: p, address: address, closed: make(chan struct{}), unread: address == ""}
	c.room.L = &c.mu
	return c
}

// NetConn returns the socket beneath, which an office hands to another process once its own is full of watchers.
func (c *conn) NetConn() net.Conn { return c.Conn }

// Preface returns what that process's Panel must read first, to know the connection's distance.
func (c *conn) Preface() []byte { return notice(time.Duration(c.distance.Load())) }

func (c *conn) Read(p []byte) (int, error) {
	read := c.Conn.Read
	if c.unread && len(p) > 0 {
		read = c.readFirst
	}
	n, err := read(p)
	if !c.panel.await(c.address, c.closed) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	if c.err == nil && c.clear() || len(p) == 0 {
		c.mu.Unlock()
		return c.send(p)
	}
	defer c.mu.Unlock()
	for c.waiting >= window && c.err == nil {
		c.room.Wait()
	}
	if c.err != nil {
		return 0, c.err
	}
	c.enqueue(bytes.Clone(p))
	return len(p), nil
}

func (c *conn) send(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.panel.Sent.Add(uint64(n))
	return n, err
}

// lineGrace is how long after they are due the bytes in line may take to leave, whatever deadline is set after them.
const lineGrace = 5 * time.Second

// SetWriteDeadline spares the bytes that are in line, whose writes have returned. TLS sets a deadline
// that has passed as it closes, and a real socket still sends what it has taken.
func (c *conn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.line) > 0 && !t.IsZero() {
		if least := c.line[len(c.line)-1].due.Add(lineGrace); t.Before(least) {
			t = least
		}
	}
	return c.Conn.SetWriteDeadline(t)
}

// Close ends the connection here at once, and at the far end after all that was written.
func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == net.ErrClosed {
		return c.err
	}
	c.err = net.ErrClosed
	close(c.closed)
	c.room.Broadcast()
	if c.clear() {
		return c.Conn.Close()
	}
	c.enqueue(nil)
	return c.SetReadDeadline(time.Now())
}

func (c *conn) clear() bool {
	now := c.panel.now.Load()
	return len(c.line) == 0 && now.Delay == 0 && c.distance.Load() == 0 && !now.cuts(c.address)
}

func (c *conn) enqueue(data []byte) {
	delay := c.panel.now.Load().Delay
	if delay > 0 {
		c.panel.Delayed.Add(1)
	}
	delay += time.Duration(c.distance.Load())
	c.waiting += len(data)
	if c.line = append(c.line, packet{data, time.Now().Add(delay)}); len(c.line) == 1 {
		go c.pump(c.line[0])
	}
}

func (c *conn) pump(next packet) {
	for more := true; more; {
		time.Sleep(time.Until(next.due))
		c.panel.await(c.address, nil)
		var err error
		if next.data == nil {
			err = c.Conn.Close()
		} else {
			_, err = c.send(next.data)
		}

		c.mu.Lock()
		if c.err == nil {
			c.err = err
		}
		c.waiting -= len(next.data)
		c.line[0], c.line = packet{}, c.line[1:]
		if more = len(c.line) > 0; more {
			next = c.line[0]
		}
		c.room.Broadcast()
		c.mu.Unlock()
	}
}
