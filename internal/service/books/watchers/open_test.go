package watchers

import (
	"context"
	"io"
	"net"
	"net/rpc"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/net/officeapi"
)

// A slowSource makes no page, and counts those that it is asked to go on with.
type slowSource struct {
	Source
	making atomic.Int64
}

func (s *slowSource) Page(ctx context.Context, _ Span) (Page, error) {
	s.making.Add(1)
	defer s.making.Add(-1)
	<-ctx.Done()
	return Page{}, ctx.Err()
}

func TestNoPageIsMadeForAWorkersWatcherThatHasLeft(t *testing.T) {
	knownbug.Fails(t, 1760, `the page is still being made`, func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			source, pool := new(slowSource), rpc.NewServer()
			if err := pool.RegisterName(serviceName, &service{ctx: t.Context(), source: source}); err != nil {
				t.Fatal(err)
			}
			near, far := net.Pipe()
			go pool.ServeConn(far)
			worker := &remote{client: rpc.NewClient(near)}
			defer worker.client.Close()

			watch, leave := context.WithCancel(t.Context())
			defer leave()
			go worker.Page(watch, Span{Member: "ann", Through: 1})
			synctest.Wait()
			if source.making.Load() != 1 {
				t.Fatal("the page was not begun")
			}
			leave()
			time.Sleep(time.Minute)
			if source.making.Load() != 0 {
				t.Error("a minute after its watcher left, the page is still being made")
			}
		})
	})
}

func TestARequestForAWebSocketMayComeInPieces(t *testing.T) {
	knownbug.Fails(t, 1773, `is not taken for a WebSocket's`, func(t *testing.T) {
		const request = "GET " + officeapi.WatchPath + " HTTP/1.1\r\nHost: office\r\n\r\n"
		recognised := func(from io.Reader) bool {
			conn, _ := net.Pipe()
			first, _ := readHello(mute{conn, from})
			return asksForWebSocket(first)
		}
		if !recognised(strings.NewReader(request)) {
			t.Fatal("a whole request is not recognised")
		}
		if !recognised(iotest.OneByteReader(strings.NewReader(request))) {
			t.Error("a request that comes byte by byte is not taken for a WebSocket's")
		}
	})
}
