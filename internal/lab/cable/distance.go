package cable

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"time"
)

// A long connection begins with distanceMark and then its distance, as eight bytes of nanoseconds.
// Every other connection begins with a TLS record, whose first byte is never the mark.
const (
	distanceMark = 0xd1
	noticeSize   = 1 + 8
)

func notice(distance time.Duration) []byte {
	return binary.BigEndian.AppendUint64([]byte{distanceMark}, uint64(distance))
}

// dialFar connects by TCP, takes the round trip that TCP's handshake would, and tells the listener the distance.
func dialFar(ctx context.Context, address string, distance time.Duration) (net.Conn, error) {
	if distance > 0 {
		select {
		case <-time.After(2 * distance):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	c, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil || distance == 0 {
		return c, err
	}
	if _, err := c.Write(notice(distance)); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// readFirst is the first read of an accepted connection, into a p that is not empty. It takes the dialler's notice of the distance, if there is one.
func (c *conn) readFirst(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:1])
	if n == 0 {
		return 0, err
	}
	c.unread = false
	if p[0] != distanceMark {
		return n, err
	}
	var distance [noticeSize - 1]byte
	if _, err := io.ReadFull(c.Conn, distance[:]); err != nil {
		return 0, err
	}
	c.distance.Store(int64(binary.BigEndian.Uint64(distance[:])))
	return c.Conn.Read(p)
}
