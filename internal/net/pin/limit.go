package pin

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"
)

// Package tls reads up to 256 KiB of a handshake message before anyone has been
// authenticated, and keeps what it parsed: a certificate can take 80 times its size.
// These are the most bytes that each end may send until the handshake is over.
const (
	// FromServer has room for a pinned server and a node's introduction. Browsers check
	// their own handshakes, so it does not bound the certificate that they are served.
	FromServer = 4 << 10
	// FromClient has room for a browser that must send its post-quantum hello twice.
	FromClient = 8 << 10
)

const (
	// DialTimeout is how long [Dialer.Dial] waits to connect.
	DialTimeout      = 3 * time.Second
	handshakeTimeout = 10 * time.Second
)

// ErrLongHandshake ends a handshake in which the other end has sent too much.
var ErrLongHandshake = errors.New("the other end's handshake is too long")

// A Limited connection lies beneath TLS, and reads only so many bytes until it is lifted.
type Limited struct {
	net.Conn
	total  *atomic.Int64 // nil unless Count was called
	left   int
	lifted bool
}

// Limit returns conn with a limit on the bytes that it reads.
func Limit(conn net.Conn, bytes int) *Limited { return &Limited{Conn: conn, left: bytes} }

// Count adds to total the bytes that are read once the limit is lifted. No read may be under way.
func (c *Limited) Count(total *atomic.Int64) { c.total = total }

// NetConn returns the connection beneath.
func (c *Limited) NetConn() net.Conn { return c.Conn }

// Lift ends the limit. It must not run at the same time as Read.
func (c *Limited) Lift() { c.lifted = true }

func (c *Limited) Read(p []byte) (int, error) {
	if c.lifted {
		n, err := c.Conn.Read(p)
		if c.total != nil {
			c.total.Add(int64(n))
		}
		return n, err
	}
	if c.left == 0 {
		return 0, ErrLongHandshake
	}
	n, err := c.Conn.Read(p[:min(len(p), c.left)])
	c.left -= n
	return n, err
}

// A Dialer opens the connection that lies beneath TLS. The nil Dialer uses TCP.
type Dialer func(ctx context.Context, address string) (net.Conn, error)

// Open connects within timeout. Over TCP, the time to look up a name is not counted.
func (d Dialer) Open(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	if d == nil {
		return systemTCP.dial(ctx, address, timeout)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return d(ctx, address)
}

// Dial is [Dialer.Dial] over TCP.
func Dial(ctx context.Context, address string, config *tls.Config) (*tls.Conn, error) {
	return Dialer(nil).Dial(ctx, address, config)
}

// Dial connects, and completes a handshake that reads at most FromServer bytes.
func (d Dialer) Dial(ctx context.Context, address string, config *tls.Config) (*tls.Conn, error) {
	raw, err := d.Open(ctx, address, DialTimeout)
	if err != nil {
		return nil, err
	}
	return Handshake(ctx, raw, address, config)
}

// Handshake completes a client's handshake with the server at address. It closes raw if that fails.
func Handshake(ctx context.Context, raw net.Conn, address string, config *tls.Config) (*tls.Conn, error) {
	config = config.Clone()
	config.ServerName, _, _ = net.SplitHostPort(address) // a proxy may route by it
	limited := Limit(raw, FromServer)
	return shake(ctx, tls.Client(limited, config), limited)
}

// Accept completes a server's handshake, which reads at most FromClient bytes. It closes raw if that fails.
func Accept(ctx context.Context, raw net.Conn, config *tls.Config) (*tls.Conn, error) {
	limited := Limit(raw, FromClient)
	return shake(ctx, tls.Server(limited, config), limited)
}

func shake(ctx context.Context, conn *tls.Conn, limited *Limited) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil {
		limited.Close()
		return nil, err
	}
	limited.Lift()
	return conn, nil
}
