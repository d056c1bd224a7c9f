package pin

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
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
	dialTimeout      = 3 * time.Second
	handshakeTimeout = 10 * time.Second
)

// ErrLongHandshake ends a handshake in which the other end has sent too much.
var ErrLongHandshake = errors.New("the other end's handshake is too long")

// A Limited connection lies beneath TLS, and reads only so many bytes until it is lifted.
type Limited struct {
	net.Conn
	left   int
	lifted bool
}

// Limit returns conn with a limit on the bytes that it reads.
func Limit(conn net.Conn, bytes int) *Limited { return &Limited{Conn: conn, left: bytes} }

// Lift ends the limit. It must not run at the same time as Read.
func (c *Limited) Lift() { c.lifted = true }

func (c *Limited) Read(p []byte) (int, error) {
	if c.lifted {
		return c.Conn.Read(p)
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

func (d Dialer) open(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if d == nil {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	return d(ctx, address)
}

// Dial is [Dialer.Dial] over TCP.
func Dial(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	return Dialer(nil).Dial(ctx, address, config)
}

// Dial connects, and completes a handshake that reads at most FromServer bytes.
// The connection is a *tls.Conn.
func (d Dialer) Dial(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	raw, err := d.open(ctx, address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	config = config.Clone()
	config.ServerName, _, _ = net.SplitHostPort(address) // well formed, since it was dialled
	limited := Limit(raw, FromServer)
	conn := tls.Client(limited, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	limited.Lift()
	return conn, nil
}

// NewListener is tls.NewListener, but reads at most FromClient bytes of a client's hellos.
// It is for package http, which does not say when a handshake is over. The config must
// ask for no client certificate, and its VerifyConnection is not used.
func NewListener(inner net.Listener, config *tls.Config) net.Listener {
	return listener{inner, config}
}

type listener struct {
	net.Listener
	config *tls.Config
}

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	limited, config := Limit(raw, FromClient), l.config.Clone()
	config.SessionTicketsDisabled = true // each copy of the config would have ticket keys of its own
	// Only the client's Finished message comes after this call, and it is a single hash.
	config.VerifyConnection = func(tls.ConnectionState) error {
		limited.Lift()
		return nil
	}
	return tls.Server(limited, config), nil
}
