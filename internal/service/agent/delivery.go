package agent

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// deliveries follows the answers to trades with no key. Two equal requests are two trades, unless the
// first one's answer is known to be lost: the agent died before it wrote that, or the caller hung up before it had read it.
type deliveries struct {
	dir  string                    // has an empty file for each answer that is not written yet
	lost func(content, key string) // may be called more than once

	mu   sync.Mutex
	last map[net.Conn]delivery // of the connections whose latest request had no key
}

type delivery struct{ content, key string }

func (d *deliveries) path(owed delivery) string {
	return filepath.Join(d.dir, owed.content+"-"+owed.key)
}

// openDeliveries reports the answers that an earlier run still owed as lost.
func openDeliveries(dir string, lost func(content, key string)) *deliveries {
	_ = os.Mkdir(dir, 0o700) // an agent starts on a full disk too
	files, _ := os.ReadDir(dir)
	d := &deliveries{dir: dir, lost: lost, last: make(map[net.Conn]delivery)}
	for _, f := range files {
		name, reported := strings.CutSuffix(f.Name(), lostSuffix)
		content, key, _ := strings.Cut(name, "-")
		info, err := f.Info()
		_ = os.Remove(filepath.Join(dir, f.Name())) // or else the next run reports it again
		if !reported || err == nil && time.Since(info.ModTime()) < lingering {
			d.noteLost(delivery{content, key})
		}
	}
	return d
}

// lostSuffix marks the file of an answer that is lost, which stays while a repeat is refused.
const lostSuffix = ".lost"

func (d *deliveries) noteLost(owed delivery) {
	path := d.path(owed) + lostSuffix
	_ = os.WriteFile(path, nil, 0o600) // or else only this run knows
	time.AfterFunc(lingering, func() { os.Remove(path) })
	d.lost(owed.content, owed.key)
}

type connKey struct{}

// serve has a server report its connections.
func (d *deliveries) serve(server *http.Server, listener net.Listener) error {
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) }
	server.ConnState = d.noteState
	return server.Serve(followedListener{listener, d})
}

// owe must come before the request is queued.
func (d *deliveries) owe(ctx context.Context, r *request) {
	owed := delivery{r.content(), r.Key}
	_ = os.WriteFile(d.path(owed), nil, 0o600) // the queue reports a disk that takes nothing
	d.mu.Lock()
	defer d.mu.Unlock()
	d.last[ctx.Value(connKey{}).(net.Conn)] = owed
}

// noteState is called between requests, so the connection's last answer has been written.
func (d *deliveries) noteState(c net.Conn, state http.ConnState) {
	d.mu.Lock()
	owed, ok := d.last[c]
	if state != http.StateIdle {
		delete(d.last, c)
	}
	d.mu.Unlock()
	if ok {
		_ = os.Remove(d.path(owed)) // an earlier state may have
	}
}

// probe reports the answers that are lost, of those that match. A caller that hangs up on
// unread bytes resets its connection, and even an empty write then fails.
func (d *deliveries) probe(matches func(net.Conn, delivery) bool) {
	d.mu.Lock()
	last := maps.Clone(d.last)
	d.mu.Unlock()
	for c, owed := range last {
		if !matches(c, owed) {
			continue
		}
		if _, err := c.Write(nil); err != nil && !errors.Is(err, net.ErrClosed) {
			d.noteLost(owed)
		}
	}
}

type followedListener struct {
	net.Listener
	deliveries *deliveries
}

func (l followedListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if tcp, ok := c.(*net.TCPConn); ok {
		return &followedConn{tcp, l.deliveries}, nil
	}
	return c, err
}

type followedConn struct {
	*net.TCPConn
	deliveries *deliveries
}

func (c *followedConn) Close() error {
	c.deliveries.probe(func(other net.Conn, _ delivery) bool { return other == c })
	return c.TCPConn.Close()
}
