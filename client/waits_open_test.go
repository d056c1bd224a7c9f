package client_test

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/service/agent"
	"tidewater.example/sealed/internal/storage/plain"
	"tidewater.example/sealed/internal/storage/queue"
	"tidewater.example/sealed/internal/storage/queue/queuetest"
)

func TestANewOrderWithAnOldKeyNeedsNoArchiveAfterARetirement(t *testing.T) {
	knownbug.Fails(t, 1767, `a new order waits for the archives`, func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			g, p := newSimulatedGrid(t)
			g.replaceKeys("ann", newAnn)
			g.passHours(1)
			key, archived := keyAt(time.Now(), "in a backlog"), g.Blocks()[len(g.Blocks())-1].Header.Height
			g.passHours(1)
			p.set(vice{blocks: func(r *api.BlocksResponse) {
				if first := new(ledger.Block); wire.Unmarshal(r.Blocks[0].Block, first) == nil && first.Header.Height <= archived {
					r.Blocks = nil
				}
			}})
			m := p.member(g, annsNewKeys).Formerly(readtest.Author)
			g.places(m, plainOrder.of("with no time"), 1, "")
			_, _, err := m.Place(within(t, ample), plainOrder.of(key))
			if errors.Is(err, client.ErrUnavailable) {
				t.Fatalf("a new order waits for the archives: %v", err)
			}
			g.must(err)
		})
	})
}

func TestAPausedProcessKeepsNoOrderOutOfTheOutbox(t *testing.T) {
	knownbug.Fails(t, 1768, `the order waits for a paused process`, func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			g, p := newSimulatedGrid(t)
			disk := queuetest.New()
			o := p.member(g, readtest.Author).OutboxOn(disk)
			_, err := o.Add(within(t, ample), request("before the pause"))
			g.must(err)
			_, resume, err := disk.Lock(t.Context(), true)
			g.must(err)
			defer resume()
			_, err = o.Add(within(t, ample), request("during the pause"))
			if errors.Is(err, client.ErrUnavailable) {
				t.Fatalf("the order waits for a paused process: %v", err)
			}
			g.must(err)
		})
	})
}

// The outbox is locked for a time, so that the agent sees the end of the stream before it can queue the order.
func TestAnAgentTakesAnOrderFromACallerThatHalfCloses(t *testing.T) {
	knownbug.Fails(t, 1770, `the whole request gets 503`, func(t *testing.T) {
		g := newGrid(t)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		g.must(err)
		profile := g.install(1)
		if status := g.serveAgentOn(profile, listener)("POST /v1/trades?to=bob&wait=60", "first", body, nil); status != http.StatusOK {
			t.Fatalf("a plain order gets %d", status)
		}
		token, err := os.ReadFile(filepath.Join(profile, agent.TokenFile))
		g.must(err)
		unlock, err := plain.Lock(t.Context(), filepath.Join(profile, "outbox", queue.FileName))
		g.must(err)
		release := sync.OnceFunc(unlock)
		defer release()
		defer time.AfterFunc(25*time.Second, release).Stop()

		conn, err := net.Dial("tcp", listener.Addr().String())
		g.must(err)
		defer conn.Close()
		const request = "POST /v1/trades?to=bob&wait=0 HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nIdempotency-Key: second\r\nContent-Length: 1\r\n\r\nx"
		_, err = fmt.Fprintf(conn, request, listener.Addr(), token)
		g.must(err)
		g.must(conn.(*net.TCPConn).CloseWrite())
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		g.must(err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusAccepted && response.StatusCode != http.StatusOK {
			t.Errorf("the whole request gets %d", response.StatusCode)
		}
	})
}
