package watchers

// A page can open no socket, and cannot pin a key. So it opens a WebSocket on the office's port, and runs the usual TLS inside
// that. Nothing else about its watch differs, and a proxy in between learns nothing. See journal/typescript-deals-and-inbox.md.

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/gorilla/websocket"

	"tidewater.example/sealed/internal/net/officeapi"
)

const (
	// maxUpgradeBytes bounds the request for a WebSocket, with any cookies.
	maxUpgradeBytes = 16 << 10
	// The limits on a handshake count only what a WebSocket carries, and its pings and empty frames carry nothing. So it may
	// take firstCredit bytes, and creditPerByte more for each that it carries. That pays even for a frame around every byte.
	firstCredit, creditPerByte = 4 << 10, 8
)

var errIdleFrames = errors.New("the WebSocket sends frames that carry nothing")

// upgrader lets in every origin, since a page has nothing to show but a member's key.
var upgrader = websocket.Upgrader{ReadBufferSize: 512, WriteBufferSize: 4 << 10, CheckOrigin: func(*http.Request) bool { return true }}

// requestLine is how a page's request for a watch begins.
const requestLine = "GET " + officeapi.WatchPath + " "

// asksForWebSocket reports whether the first bytes of a connection are such a request.
func asksForWebSocket(first []byte) bool { return bytes.HasPrefix(first, []byte(requestLine)) }

// mayAskForWebSocket reports whether they are too few to tell.
func mayAskForWebSocket(first []byte) bool {
	return len(first) < len(requestLine) && string(first) == requestLine[:len(first)]
}

// streamOf returns the stream on which a watcher's TLS runs, which is its connection or a WebSocket on that. It closes raw if it fails.
func streamOf(ctx context.Context, raw net.Conn) (_ net.Conn, err error) {
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	defer func() {
		if err != nil {
			raw.Close()
		}
	}()
	raw.SetDeadline(time.Now().Add(helloTimeout))
	defer raw.SetDeadline(time.Time{})
	peeked := &peekedConn{rewound{Conn: raw, unread: make([]byte, 1)}}
	if _, err := io.ReadFull(raw, peeked.unread); err != nil {
		return nil, err
	}
	if peeked.unread[0] != http.MethodGet[0] {
		return peeked, nil
	}
	in := bufio.NewReader(io.LimitReader(peeked, maxUpgradeBytes))
	request, err := http.ReadRequest(in)
	if err != nil {
		return nil, err
	}
	t := &tunnel{Conn: raw, message: http.NoBody, credit: firstCredit}
	t.socket, err = upgrader.Upgrade(&hijacked{beneath{raw, &t.credit}, bufio.NewReadWriter(in, bufio.NewWriter(raw))}, request, nil)
	if err != nil {
		io.WriteString(raw, "HTTP/1.1 426 Upgrade Required\r\nUpgrade: websocket\r\nContent-Length: 0\r\n\r\n")
		return nil, err
	}
	return t, nil
}

// A peekedConn is a rewound connection beneath which the limiter of connections can find its own.
type peekedConn struct{ rewound }

func (c *peekedConn) NetConn() net.Conn { return c.Conn }

// hijacked gives the upgrader a connection whose request has been read. It drops the upgrader's own refusals.
type hijacked struct {
	conn     net.Conn
	buffered *bufio.ReadWriter
}

func (h *hijacked) Hijack() (net.Conn, *bufio.ReadWriter, error) { return h.conn, h.buffered, nil }
func (*hijacked) Header() http.Header                            { return make(http.Header) }
func (*hijacked) Write(p []byte) (int, error)                    { return len(p), nil }
func (*hijacked) WriteHeader(int)                                {}

// beneath is the connection as the library has it. What it reads is charged to a tunnel's credit.
type beneath struct {
	net.Conn
	credit *int
}

func (b beneath) Read(p []byte) (int, error) {
	if *b.credit <= 0 {
		return 0, errIdleFrames
	}
	n, err := b.Conn.Read(p)
	*b.credit -= n
	return n, err
}

// SetWriteDeadline keeps the library from clearing the watcher's deadline, as it would before each write.
func (beneath) SetWriteDeadline(time.Time) error { return nil }

// A tunnel is the bytes of a WebSocket's messages, as one stream.
type tunnel struct {
	net.Conn // beneath the WebSocket
	socket   *websocket.Conn
	message  io.Reader // the one that is being read
	credit   int       // the bytes that may yet be read from Conn
}

func (t *tunnel) Read(p []byte) (int, error) {
	for {
		n, err := t.message.Read(p)
		t.credit += creditPerByte * n
		if !errors.Is(err, io.EOF) {
			return n, err
		}
		t.message = http.NoBody
		if n > 0 {
			return n, nil
		}
		_, next, err := t.socket.NextReader()
		if err != nil {
			return 0, err
		}
		t.message = next
	}
}

func (t *tunnel) Write(p []byte) (int, error) {
	if err := t.socket.WriteMessage(websocket.BinaryMessage, p); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (t *tunnel) NetConn() net.Conn { return t.Conn }
