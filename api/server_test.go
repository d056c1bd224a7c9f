package api

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"flag"
	"io"
	"log/slog"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/pin"
)

// A bench is a server on connections that lie in memory and have no buffers, so that it can run in simulated time.
type bench struct {
	*Server
	audience Audience
	listener *handoff
}

func newBench(t *testing.T, submit func([]byte) ([]byte, error), gate Gate) *bench {
	key := sign.NewKey()
	b := &bench{Server: NewServer(key, &stand{submit: submit}, gate, slog.New(slog.DiscardHandler)), audience: Audience{Gateway: key.Public()}}
	b.listener = &handoff{conns: make(chan net.Conn), closed: b.open.Done()}
	if overHTTP {
		b.WithoutFrames()
	}
	go Serve(b.Server, b.listener)
	t.Cleanup(func() { b.Close() })
	return b
}

func (b *bench) dial(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	b.listener.conns <- far
	return near, nil
}

// A stallingConn stops for good once it has read, or written, so many bytes.
type stallingConn struct {
	net.Conn
	reads, writes int
	end           <-chan struct{}
}

func (c *stallingConn) Read(p []byte) (int, error) {
	if c.reads < 0 {
		<-c.end
	}
	n, err := c.Conn.Read(p)
	c.reads -= n
	return n, err
}

func (c *stallingConn) Write(p []byte) (int, error) {
	if c.writes < 0 {
		<-c.end
	}
	c.writes -= len(p)
	return c.Conn.Write(p)
}

// Until the gate returns, the call keeps its places. So it must not return while the answer is
// in memory, and must do so when the call is aborted or its time is up. The time is real, since
// package tls holds a lock while it writes, but only the aborts are waited for.
func TestAnAbortedCallEndsHoweverItsClientStalls(t *testing.T) {
	for name, limits := range map[string]stallingConn{
		"sends part of the body":   {reads: 1 << 30, writes: 16 << 10},
		"reads part of the answer": {reads: 64 << 10, writes: 1 << 30},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			admitted, returned := make(chan Call, 1), make(chan error, 1)
			b := newBench(t, func([]byte) ([]byte, error) { return make([]byte, 1<<20), nil },
				func(ctx context.Context, call Call, serve func(context.Context) error) error {
					admitted <- call
					returned <- serve(ctx)
					return nil
				})
			c := NewClientOver(func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := b.dial(ctx, address)
				return &stallingConn{conn, limits.reads, limits.writes, t.Context().Done()}, err
			}, b.audience, "gateway:1")
			go c.Submit(t.Context(), nil, make([]byte, 100<<10))
			call := <-admitted
			select {
			case err := <-returned:
				t.Fatalf("the gate returned early: %v", err)
			case <-time.After(100 * time.Millisecond):
			}
			call.Abort()
			select {
			case <-returned:
			case <-time.After(readTimeout - time.Second):
				t.Error("the call went on until it timed out")
			}
		})
	}
}

func TestACallerThatGivesUpEndsItsCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var open atomic.Int32
		b := newBench(t, echo, func(ctx context.Context, call Call, _ func(context.Context) error) error {
			open.Add(1)
			defer open.Add(-1)
			call.ReadBody()
			<-ctx.Done()
			return ctx.Err()
		})
		ctx, cancel := context.WithCancel(t.Context())
		go NewClientOver(b.dial, b.audience, "gateway:1").Submit(ctx, nil, nil)
		synctest.Wait()
		before := open.Load()
		cancel()
		synctest.Wait()
		if before != 1 || open.Load() != 0 {
			t.Errorf("%d calls were open, and then %d", before, open.Load())
		}
	})
}

func TestAPanicFailsOnlyItsCall(t *testing.T) {
	_, c, member := serve(t, func(split []byte) ([]byte, error) { return split[:1], nil })
	if _, err := c.Submit(t.Context(), member, nil); code.Of(err) != code.Internal {
		t.Errorf("the call ended with %v", err)
	}
	if _, err := c.Submit(t.Context(), member, []byte{1}); err != nil {
		t.Error(err)
	}
}

func TestAClientUsesFramesIfTheyAreOffered(t *testing.T) {
	_, c, member := serve(t, echo)
	if _, err := c.Submit(t.Context(), member, nil); err != nil || c.transport.httpOnly.Load() != overHTTP {
		t.Errorf("the client fell back to Connect: %v; %v", c.transport.httpOnly.Load(), err)
	}
}

// A stranger opens streams of HTTP/2 that are all refused, and gives them no window for the
// refusal. Each keeps a goroutine and its buffers, and none is charged by the gate.
func TestRefusedStreamsCountAgainstTheirConnections(t *testing.T) {
	const connections, streams, budget = 20, 250, 1000
	frame := func(kind, flags byte, stream uint32, payload string) []byte {
		header := []byte{0, 0, byte(len(payload)), kind, flags}
		return append(binary.BigEndian.AppendUint32(header, stream), payload...)
	}
	literal := func(index, value string) string { return index + string(rune(len(value))) + value } // RFC 7541, 6.2.2
	headers := "\x83\x87" + literal("\x04", GatewayServiceStatusProcedure) + literal("\x01", "gateway") + literal("\x0f\x10", "application/proto")
	attack := append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), frame(4, 0, 0, "\x00\x04\x00\x00\x00\x00")...) // a window of zero
	for i := range uint32(streams) {
		attack = append(attack, frame(1, 5, 2*i+1, headers)...)
	}
	bubble.Test(t, func(t *testing.T) {
		var refused atomic.Int32
		b := newBench(t, echo, func(context.Context, Call, func(context.Context) error) error {
			refused.Add(1)
			return code.Overloaded
		})
		b.Connections.maxWeight = budget
		var open atomic.Int32
		for range connections {
			raw, _ := b.dial(t.Context(), "")
			config := pin.Client(func(sign.PublicKey) bool { return true })
			config.NextProtos = []string{"h2"}
			conn := tls.Client(raw, config)
			if err := conn.Handshake(); err != nil {
				t.Fatal(err)
			}
			open.Add(1)
			go func() {
				defer open.Add(-1)
				io.Copy(io.Discard, conn)
			}()
			conn.Write(attack)
			synctest.Wait()
		}
		if refused.Load() < budget || open.Load()*streams > budget {
			t.Errorf("after %d refusals, %d connections are open with %d streams each", refused.Load(), open.Load(), streams)
		}
	})
}

var idleConnections = flag.Int("idle", 200, "how many connections TestAnIdleConnectionIsCheap opens")

// Both ends are in this process, and keep about the same.
func TestAnIdleConnectionIsCheap(t *testing.T) {
	live := func() (heap, stacks int) {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc), int(m.StackInuse)
	}
	s, _, member := serve(t, echo)
	heapBefore, stacksBefore := live()
	for range *idleConnections {
		c := NewClient(s.audience, s.address)
		c.transport.httpOnly.Store(overHTTP)
		defer c.Close()
		if _, err := c.Submit(t.Context(), member, make([]byte, 7000)); err != nil {
			t.Fatal(err)
		}
	}
	heap, stacks := live()
	each := (heap - heapBefore) / *idleConnections
	t.Logf("both ends keep %d bytes of heap and %d of stacks", each, (stacks-stacksBefore) / *idleConnections)
	if !overHTTP && !raced() && each > 3*weightBytes/2 {
		t.Errorf("both ends keep %d bytes", each)
	}
}

// FuzzRequest sends any bytes as the body of a call, to a server that takes it by the way being tested.
func FuzzRequest(f *testing.F) {
	f.Add([]byte{0x0a, 1, 'x'})
	f.Add([]byte{0x0a, 0xff})
	_, c, member := serve(f, echo)
	f.Fuzz(func(t *testing.T, body []byte) {
		request := new(SubmitRequest)
		request.ProtoReflect().SetUnknown(body)
		_, err := call(t.Context(), c, member, c.service.Submit, request)
		if got := code.Of(err); got != "" && got != code.Malformed && got != code.TooLarge {
			t.Error(err)
		}
	})
}
