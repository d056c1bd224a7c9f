package watchers

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/internal/net/pin"
)

// These are how long a hello may wait in a crowd to be handed to a worker, and then for its turn. Its sender waits for 10 s.
// A queue that grew longer than that would be all of callers who have left, and their next attempts would keep it so.
const handWait, turnWait = 2 * time.Second, 4 * time.Second

// handshakes answers hellos in order, and few at a time. Go would otherwise share all of a process's threads evenly between a crowd's
// handshakes and the pushes, and the whole crowd would finish together, or else time out together. See journal/hearing-at-the-office.md.
type handshakes struct {
	config *tls.Config
	turns  *semaphore.Weighted
}

func newHandshakes(config *tls.Config) *handshakes {
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, hello.Conn.(*pin.Limited).NetConn().(*shaking).awaitTurn(hello.Context())
	}
	return &handshakes{config, semaphore.NewWeighted(int64(handshakeTurns))}
}

// handshakeTurns leaves a worker one thread at least. Each turn answers about 2,500 hellos a second.
var handshakeTurns = min(max(runtime.NumCPU()/4, 2), busyThreads-1)

// accept is pin.Accept.
func (h *handshakes) accept(ctx context.Context, stream net.Conn) (*tls.Conn, error) {
	c := &shaking{Conn: stream, turns: h.turns}
	defer c.endTurn()
	return pin.Accept(ctx, c, h.config)
}

// A shaking connection has a turn from when its whole hello is read until the answer is ready, so no caller can hold one up.
type shaking struct {
	net.Conn
	turns   *semaphore.Weighted
	hasTurn bool
}

func (c *shaking) awaitTurn(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, turnWait)
	defer cancel()
	err := c.turns.Acquire(ctx, 1)
	c.hasTurn = err == nil
	return err
}

func (c *shaking) endTurn() {
	if c.hasTurn {
		c.hasTurn = false
		c.turns.Release(1)
	}
}

func (c *shaking) Write(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(p)
}

func (c *shaking) NetConn() net.Conn { return c.Conn }
