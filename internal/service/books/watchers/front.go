package watchers

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
)

const (
	// helloTimeout is how long a caller has for the first message of its handshake.
	helloTimeout = 10 * time.Second
	// acceptPause is the wait after a failure to accept, such as a lack of files.
	acceptPause = 50 * time.Millisecond
)

// A front is the listener of an office's calls. It reads each connection's TLS hello, and gives a watch to the pool instead.
// That is done before the handshake, since a connection can move to another process and the state of TLS cannot.
type front struct {
	net.Listener
	pool  *Pool
	calls chan net.Conn
	ended chan struct{}
}

// run accepts until the listener is closed, and returns once it has passed on or closed every connection.
func (f *front) run(ctx context.Context) error {
	var sorting sync.WaitGroup
	defer sorting.Wait()
	defer close(f.ended)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { f.Listener.Close() })
	for {
		raw, err := f.Listener.Accept()
		if errors.Is(err, net.ErrClosed) || ctx.Err() != nil && err != nil {
			return err
		}
		if err != nil {
			f.pool.log.Warn("failed to accept a connection", "error", err)
			time.Sleep(acceptPause)
			continue
		}
		c := &rewound{Conn: raw}
		tracked := f.pool.connections.Track(c)
		sorting.Go(func() { f.sort(ctx, c, tracked) })
	}
}

func (f *front) sort(ctx context.Context, c *rewound, tracked net.Conn) {
	stop := context.AfterFunc(ctx, func() { tracked.Close() })
	c.SetReadDeadline(time.Now().Add(helloTimeout))
	hello, protocols := readHello(c.Conn)
	c.SetReadDeadline(time.Time{})
	c.unread = hello
	stop()
	if slices.Contains(protocols, officeapi.WatchProtocol) || slices.Contains(protocols, officeapi.StandingProtocol) || asksForWebSocket(hello) {
		f.pool.take(ctx, c, tracked)
		return
	}
	api.SpeaksHTTP(tracked)
	select {
	case f.calls <- tracked: // which also answers whatever was no hello
	case <-ctx.Done():
		tracked.Close()
	}
}

// Accept returns the next connection that is no watch.
func (f *front) Accept() (net.Conn, error) {
	select {
	case c := <-f.calls:
		return c, nil
	case <-f.ended:
		return nil, net.ErrClosed
	}
}

var errHelloRead = errors.New("the hello is read")

// readHello returns the bytes that it has read, and the protocols that they offer if they are a hello.
// They are enough for asksForWebSocket. It writes nothing.
func readHello(raw net.Conn) (read []byte, protocols []string) {
	var taken bytes.Buffer
	config := &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		protocols = hello.SupportedProtos
		return nil, errHelloRead
	}}
	in := io.TeeReader(io.LimitReader(raw, pin.FromClient), &taken)
	tls.Server(mute{raw, in}, config).Handshake() // it always fails
	for mayAskForWebSocket(taken.Bytes()) {
		if _, err := io.CopyN(io.Discard, in, 1); err != nil {
			break
		}
	}
	return taken.Bytes(), protocols
}

// A mute connection reads from elsewhere, and drops what is written.
type mute struct {
	net.Conn
	from io.Reader
}

func (m mute) Read(p []byte) (int, error)  { return m.from.Read(p) }
func (m mute) Write(p []byte) (int, error) { return len(p), nil }

// A rewound connection gives the bytes that were read from it before any others.
type rewound struct {
	net.Conn
	unread []byte
}

func (c *rewound) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		c.unread = nil
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// socketOf returns the TCP connection that c is, or that lies beneath it by methods NetConn, or else nil.
func socketOf(c net.Conn) *net.TCPConn {
	for {
		switch outer := c.(type) {
		case *net.TCPConn:
			return outer
		case interface{ NetConn() net.Conn }:
			c = outer.NetConn()
		default:
			return nil
		}
	}
}
