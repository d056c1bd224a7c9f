package api

import (
	"cmp"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
)

// maxConnections bounds what a server keeps open. A member that is put out dials again.
const maxConnections = 1 << 15

// A lobby counts a server's connections. When there are too many, those that have
// been idle longest make way, so that squatting keeps nobody out.
type lobby struct {
	most  int
	count atomic.Int64
	clock atomic.Int64
	idle  sync.Map // by net.Conn, an *atomic.Int64: since when on the clock, or 0 during a call
}

// note is an http.Server's ConnState.
func (l *lobby) note(c net.Conn, state http.ConnState) {
	if state == http.StateNew {
		l.idle.Store(c, new(atomic.Int64))
		l.count.Add(1)
	}
	switch since, ok := l.idle.Load(c); {
	case !ok:
	case state == http.StateActive:
		since.(*atomic.Int64).Store(0)
	case state == http.StateNew, state == http.StateIdle:
		since.(*atomic.Int64).Store(l.clock.Add(1))
	default:
		l.forget(c)
	}
	if state == http.StateNew && l.count.Load() > int64(l.most) {
		l.makeWay()
	}
}

func (l *lobby) forget(c net.Conn) {
	if _, ok := l.idle.LoadAndDelete(c); ok {
		l.count.Add(-1)
	}
}

// makeWay closes many at a time, which spreads the cost of finding them. If all
// the others are in a call, it closes the newcomer.
func (l *lobby) makeWay() {
	type idler struct {
		net.Conn
		since int64
	}
	var idlers []idler
	for c, since := range l.idle.Range {
		if since := since.(*atomic.Int64).Load(); since != 0 {
			idlers = append(idlers, idler{c.(net.Conn), since})
		}
	}
	slices.SortFunc(idlers, func(a, b idler) int { return cmp.Compare(a.since, b.since) })
	for _, c := range idlers[:min(len(idlers), 1+l.most/16)] {
		l.forget(c.Conn)
		if secured, ok := c.Conn.(*tls.Conn); ok {
			c.Conn = secured.NetConn() // a farewell could block
		}
		c.Close()
	}
}
