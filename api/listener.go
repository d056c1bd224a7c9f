package api

import (
	"context"
	"crypto/tls"
	"net"

	"tidewater.example/sealed/internal/crypto/sign"
)

// Listener puts the connections of an http.Server that is no gateway in the set. That server must
// put TLS directly on top of the result, and have ConnContext as its field of that name.
func (cs *Connections) Listener(l net.Listener) net.Listener { return setListener{l, cs} }

type setListener struct {
	net.Listener
	set *Connections
}

func (l setListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := l.set.add(raw, nil)
	c.charge(httpWeight)
	return c, nil
}

// ConnContext lets ServingMember find the connection of a request that came by [Connections.Listener].
func ConnContext(ctx context.Context, c net.Conn) context.Context {
	return withConn(ctx, c.(*tls.Conn).NetConn().(*conn))
}

// ServingMember notes that a request's connection is serving a member until done is called, so that strangers give way to it.
func ServingMember(ctx context.Context, member sign.PublicKey) (done func()) {
	c := connOf(ctx)
	c.member.Store(&member)
	c.called()
	c.calls.Add(1)
	return func() { c.calls.Add(-1) }
}
