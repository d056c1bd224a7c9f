package api

import (
	"context"
	"net"

	"tidewater.example/sealed/internal/crypto/sign"
)

// Track puts a connection of a server that is no gateway in the set. That server must use the result in its place.
func (cs *Connections) Track(raw net.Conn) net.Conn { return cs.add(raw, nil) }

// Lasting returns how many connections may be kept open for good. The set's other room is for those that come and go.
func (cs *Connections) Lasting() int { return int(min(cs.maxCount*7/8, cs.maxWeight/2)) }

// SpeaksHTTP notes that a connection from [Connections.Track] is given to an http.Server, which keeps more memory for it.
// That server must have ConnContext as its field of that name.
func SpeaksHTTP(tracked net.Conn) { tracked.(*conn).charge(httpWeight) }

// ConnContext lets ServingMember find a connection from [Connections.Track]. That may lie beneath others, such as TLS, which have a method NetConn.
func ConnContext(ctx context.Context, c net.Conn) context.Context {
	for {
		if tracked, ok := c.(*conn); ok {
			return withConn(ctx, tracked)
		}
		c = c.(interface{ NetConn() net.Conn }).NetConn()
	}
}

// ServingMember notes that a request's connection is serving a member until done is called, so that strangers give way to it.
func ServingMember(ctx context.Context, member sign.PublicKey) (done func()) {
	c := connOf(ctx)
	c.member.Store(&member)
	c.called()
	c.calls.Add(1)
	return func() { c.calls.Add(-1) }
}
