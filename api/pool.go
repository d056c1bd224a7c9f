package api

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// callsPerConnection is what HTTP/2 lets a client assume before the server has
// spoken. More would not pay: net/http visits every open stream of a connection
// to find the next frame to write.
const callsPerConnection = 100

// maxDials is how many of a pool's connections may be new to the gateway. One that
// is swamped takes them slowly, and calls do better to wait for room on an open one.
const maxDials = 16

// A pool opens one more HTTP connection for each callsPerConnection calls in flight.
// Left to itself, net/http would dial once for every call of a burst.
type pool struct {
	template *http.Transport
	room     *semaphore.Weighted // for calls: on each connection that has opened, and maxDials more

	mu          sync.Mutex
	connections []*connection
}

type connection struct {
	*http.Transport
	calls  int
	opened atomic.Bool
	conn   atomic.Pointer[tls.Conn] // the last that it dialled
}

func newPool(template *http.Transport) *pool {
	p := &pool{template: template, room: semaphore.NewWeighted(math.MaxInt64)}
	p.room.TryAcquire(math.MaxInt64 - maxDials*callsPerConnection) // released as connections open
	return p
}

func (p *pool) Do(r *http.Request) (*http.Response, error) {
	if err := p.room.Acquire(r.Context(), 1); err != nil {
		return nil, err
	}
	defer p.room.Release(1)
	c := p.take()
	if !c.opened.Load() {
		r = r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
			if !c.opened.Swap(true) {
				p.room.Release(callsPerConnection)
			}
		}}))
	}
	defer func() {
		p.mu.Lock()
		c.calls--
		p.mu.Unlock()
	}()
	response, err := c.RoundTrip(r)
	if err == nil {
		cutRefusal(response)
		reportProgress(r.Context(), response)
	}
	return response, err
}

func (p *pool) take() *connection {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.connections {
		if c.calls < callsPerConnection {
			c.calls++
			return c
		}
	}
	c := &connection{Transport: p.template.Clone(), calls: 1}
	if dial := c.DialTLSContext; dial != nil {
		c.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if secure, ok := conn.(*tls.Conn); ok {
				c.conn.Store(secure)
			}
			return conn, err
		}
	}
	p.connections = append(p.connections, c)
	return c
}

func (p *pool) closeAll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.connections {
		if conn := c.conn.Swap(nil); conn != nil {
			conn.NetConn().Close() // TLS's own farewell could block
		}
	}
}

func (p *pool) closeIdle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.connections {
		c.CloseIdleConnections()
	}
}
