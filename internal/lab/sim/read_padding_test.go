//go:build !race

package sim

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// narrowConn receives so many bytes a second.
type narrowConn struct {
	net.Conn
	rate     int
	received *atomic.Int64
}

func (c narrowConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:min(len(b), 16<<10)])
	c.received.Add(int64(n))
	time.Sleep(time.Duration(n) * time.Second / time.Duration(c.rate))
	return n, err
}

// Liars answer with megabytes a query whose honest answers have under a kilobyte each. If the gateway
// passed that on, a reader whose link cannot carry it in 15 s would lose the honest answers with it.
func TestPaddedAnswersCannotStopAReaderOnAModestLink(t *testing.T) {
	t.Parallel()
	const rate = 5_000_000 / 8
	for _, size := range []int{100, 10 << 20} {
		t.Run(fmt.Sprint("liars answer with ", size, " bytes"), func(t *testing.T) {
			t.Parallel()
			runReadWorld(t, 16, 5, func(t *testing.T, w *readWorld) {
				w.age(t)
				junk := make([]byte, size)
				w.lie.Store(new(readLie(func(_ context.Context, _ int, m peer.Method, _ []byte, truth func() ([]byte, error)) ([]byte, error) {
					if m.ID == remote.Read.ID {
						return junk, nil
					}
					return truth()
				})))
				var received atomic.Int64
				l, err := client.Connect(w.Genesis, client.Options{Dial: func(ctx context.Context, address string) (net.Conn, error) {
					conn, err := w.members.Dial(ctx, address)
					if err != nil {
						return nil, err
					}
					return narrowConn{conn, rate, &received}, nil
				}})
				must(t, err)
				defer l.Close()
				// A read succeeds if the gateway happens to ask no liar. At 16 seats it does so once in 17 tries.
				// The vault is the road for every trade of an earlier round, and it avoids no seat.
				const reads = 5
				failed := 0
				for range reads {
					ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second) // as for sealed read
					if _, err := l.Member(w.counterparty).By(client.VaultRoad).Read(ctx, w.receipt.ID); err != nil {
						failed++
					}
					cancel()
					time.Sleep(time.Second) // the gateways rank the dealers anew
				}
				if failed > 0 {
					t.Errorf("on 5 Mbit/s, %d of %d reads of a trade of 2 KB failed, and %d bytes came", failed, reads, received.Load())
				}
			})
		})
	}
}
