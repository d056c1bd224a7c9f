package watchers

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/rpc"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
)

// A slowSource has two trades that name nobody, and a page for each. It makes one for each token, and counts those that it is asked to go on with.
type slowSource struct {
	Source
	tokens chan struct{}
	making atomic.Int64
}

func (s *slowSource) Next(ctx context.Context, after uint64) ([]*News, error) {
	if after > 0 {
		<-ctx.Done()
	}
	return []*News{{Number: 1, Horizon: Horizon{Through: 2, TimeMs: 1}}}, ctx.Err()
}

func (s *slowSource) Admit(_ context.Context, key sign.PublicKey) (Admission, error) {
	return Admission{Member: key.String()}, nil
}

func (s *slowSource) Page(ctx context.Context, span Span) (Page, error) {
	s.making.Add(1)
	defer s.making.Add(-1)
	select {
	case <-s.tokens:
		return Page{Through: span.After + 1}, nil
	case <-ctx.Done():
		return Page{}, ctx.Err()
	}
}

func (s *slowSource) Returned(ctx context.Context, span Span) ([]*Entry, error) {
	if span.After == 0 {
		return nil, nil
	}
	_, err := s.Page(ctx, span)
	return nil, err
}

// serveSlowly runs a worker's server in a bubble, and returns how to open a watch, which it has greeted by then.
func serveSlowly(t *testing.T) (*slowSource, func(member int, after uint64) net.Conn) {
	source, pool := &slowSource{tokens: make(chan struct{})}, rpc.NewServer()
	if err := pool.RegisterName(serviceName, &service{ctx: t.Context(), source: source, ended: new(atomic.Int64)}); err != nil {
		t.Fatal(err)
	}
	near, far := net.Pipe()
	go pool.ServeConn(far)
	worker := &remote{client: rpc.NewClient(near)}
	t.Cleanup(func() { worker.client.Close() })
	server, connections := NewServer(Settings{Capacity: 1000}, worker, slog.New(slog.DiscardHandler)), api.NewConnections()
	go server.Run(t.Context())
	return source, func(member int, after uint64) net.Conn {
		ours, theirs := net.Pipe()
		server.Serve(t.Context(), connections.Track(theirs), func() {})
		settings := pin.Client(func(sign.PublicKey) bool { return true })
		settings.Certificates = []tls.Certificate{pin.Certificate(keyOf(fmt.Sprint(member)))}
		conn := tls.Client(ours, settings)
		exchange(t, conn, &officeapi.Watch{After: after})
		return conn
	}
}

// exchange sends a message, unless that is nil, and returns the pong that comes in time.
func exchange(t *testing.T, conn net.Conn, m officeapi.Message) *officeapi.Pong {
	t.Helper()
	conn.SetDeadline(time.Now().Add(officeapi.PongTimeout))
	if m != nil {
		conn.Write(officeapi.AppendFrame(nil, m))
	}
	frame, err := officeapi.ReadFromOffice(conn)
	pong, ok := frame.(*officeapi.Pong)
	if !ok {
		t.Fatalf("%v and %v came in the place of a pong", frame, err)
	}
	return pong
}

func TestNoPageIsMadeForAWorkersWatcherThatHasLeft(t *testing.T) {
	for after, what := range []string{"page", "list of returned trades"} {
		bubble.Test(t, func(t *testing.T) {
			source, watch := serveSlowly(t)
			conn := watch(0, uint64(after))
			if synctest.Wait(); source.making.Load() != 1 {
				t.Fatalf("the %s was not begun", what)
			}
			conn.Close()
			if synctest.Wait(); source.making.Load() != 0 {
				t.Errorf("its watcher has left, and the %s is still being made", what)
			}
		})
	}
}

func TestAWatcherThatWaitsForAPageIsToldHowLongItHasWaited(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		source, watch := serveSlowly(t)
		conn := watch(0, 0)
		for waited := officeapi.PingEvery; waited < 10*time.Minute; waited += officeapi.PingEvery {
			time.Sleep(officeapi.PingEvery)
			if pong := exchange(t, conn, new(officeapi.Ping)); *pong != (officeapi.Pong{StaleMs: uint64(waited.Milliseconds())}) {
				t.Fatalf("after %v, the pong is %+v", waited, pong)
			}
		}
		source.tokens <- struct{}{}
		synctest.Wait()
		if pong := exchange(t, conn, new(officeapi.Ping)); pong.Position != 1 || pong.TimeMs != 0 || !pong.Advancing {
			t.Errorf("after one page of two, the pong is %+v", pong)
		}
		source.tokens <- struct{}{}
		if pong := exchange(t, conn, nil); pong.Position != 2 || pong.TimeMs == 0 {
			t.Errorf("after both pages, the pong is %+v", pong)
		}
	})
}

func TestAWatcherThatHasArrivedDoesNotStandBehindACrowd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		source, watch := serveSlowly(t)
		for member := range maxArriving + 3 {
			watch(member, 0)
			synctest.Wait()
		}
		if asked := source.making.Load(); asked != maxArriving {
			t.Fatalf("the source is asked for %d first pages at once", asked)
		}
		source.tokens <- struct{}{}
		if synctest.Wait(); source.making.Load() != maxArriving+1 {
			t.Error("a second page waits for the first pages of others")
		}
	})
}
