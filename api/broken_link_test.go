package api

import (
	"context"
	"net"
	"testing"

	"tidewater.example/sealed/internal/base/code"
)

// A breakingConn closes once it has written so many bytes, and the call has reached the gate.
type breakingConn struct {
	net.Conn
	writes   int
	admitted <-chan struct{}
}

func (c *breakingConn) Write(p []byte) (int, error) {
	if c.writes < 0 {
		<-c.admitted
		c.Close()
	}
	c.writes -= len(p)
	return c.Conn.Write(p)
}

// A gateway counts a malformed trade as an offence, and beside many cheaters one offence costs minutes.
func TestATradeThatItsLinkCutsShortIsNotMalformed(t *testing.T) {
	admitted, returned := make(chan struct{}), make(chan error, 1)
	b := newBench(t, echo, func(ctx context.Context, _ Call, serve func(context.Context) error) error {
		close(admitted)
		returned <- serve(ctx)
		return nil
	})
	c := NewClientOver(func(ctx context.Context, address string) (net.Conn, error) {
		select {
		case <-admitted:
			return nil, net.ErrClosed
		default:
			conn, err := b.dial(ctx, address)
			return &breakingConn{conn, 16 << 10, admitted}, err
		}
	}, b.audience, "gateway:1")
	go c.Submit(t.Context(), nil, make([]byte, 100<<10))
	if err := <-returned; err == nil || code.Of(err) == code.Malformed || code.Of(err) == code.TooLarge {
		t.Errorf("the call ended with %v", err)
	}
}
