package peer

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/net/pin/pintest"
)

// liveHeap returns the bytes in use, after a second collection has emptied the pools.
func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// wantHeapBelow gives goroutines some time to let go of what they hold.
func wantHeapBelow(t *testing.T, before, growth int) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); liveHeap()-before > growth; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d KiB are still held", (liveHeap()-before)>>10)
		}
	}
}

// A trickler is TCP whose accepted connections send a MiB, and then a byte at a time until it is released.
type trickler struct {
	TCP
	trickling atomic.Int32 // connections
	released  atomic.Bool
}

func (s *trickler) Listen(address string) (net.Listener, error) {
	listener, err := s.TCP.Listen(address)
	return trickleListener{listener, s}, err
}

type trickleListener struct {
	net.Listener
	sockets *trickler
}

func (l trickleListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &trickleConn{Conn: conn, sockets: l.sockets, left: 1 << 20}, err
}

type trickleConn struct {
	net.Conn
	sockets *trickler
	left    int
}

func (c *trickleConn) Write(p []byte) (sent int, err error) {
	for sent < len(p) && err == nil {
		n := len(p) - sent
		switch {
		case c.sockets.released.Load():
		case c.left > 0:
			n = min(n, c.left)
			c.left -= n
			if c.left == 0 {
				c.sockets.trickling.Add(1)
			}
		default:
			n = 1
			time.Sleep(100 * time.Millisecond)
		}
		n, err = c.Conn.Write(p[sent:][:n])
		sent += n
	}
	return sent, err
}

// slowPeer serves large replies through a trickler. It returns its method and its reply.
func slowPeer(t *testing.T, sockets *trickler) (*Links, Method, []byte) {
	server, err := New(sign.NewKey(), Options{Listen: "127.0.0.1:0", Sockets: sockets})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	server.Admit(func(Party) Standing { return Stranger })
	reply := make([]byte, 6<<20)
	rand.Read(reply)
	large := Method{ID: 10, Name: "large", Lane: Fetch, MaxReply: len(reply), Public: true}
	server.Handle(large, func(context.Context, Caller, []byte) ([]byte, error) { return reply, nil })
	return server, large, reply
}

// Hundreds of standbys can each have a node or a gateway call them, and then never finish the reply.
func TestAReplyHoldsNoRoomOnceItsCallHasEnded(t *testing.T) {
	const liars = 24
	sockets := new(trickler)
	server, large, _ := slowPeer(t, sockets)
	client, _ := start(t, sign.NewKey(), "")
	before := liveHeap()
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	for range liars {
		calls.Go(func() { client.Call(ctx, Addr{Key: sign.NewKey().Public(), Address: server.Address()}, large, nil) })
	}
	eventually(t, "room is made", func() bool {
		return sockets.trickling.Load() == liars && liveHeap()-before > liars*large.MaxReply
	})
	cancel()
	calls.Wait()
	// The server is in this process too, and each of its writers holds a burst.
	wantHeapBelow(t, before, liars*(burstSize+burstSize*3/4))
}

// On a narrow link an honest reply often outlasts its call, and other calls wait behind it.
func TestAnAbandonedReplyDoesNotCostItsLink(t *testing.T) {
	t.Parallel()
	sockets := new(trickler)
	server, large, reply := slowPeer(t, sockets)
	client, _ := start(t, sign.NewKey(), "")
	to := Addr{Address: server.Address()}
	ctx, cancel := context.WithCancel(t.Context())
	go client.Call(ctx, to, large, nil)
	eventually(t, "the reply trickles", func() bool { return sockets.trickling.Load() == 1 })
	cancel()
	time.AfterFunc((deadTicks+2)*tick, func() { sockets.released.Store(true) })
	if got, err := client.Call(t.Context(), to, large, nil); err != nil || !bytes.Equal(got, reply) {
		t.Errorf("the next call got %d bytes: %v", len(got), err)
	}
}

func TestACallerCanLowerTheLimitOnAReply(t *testing.T) {
	client, _, to := pair(t)
	request := make([]byte, 100)
	want(t, "", errOf(client.Call(WithMaxReply(t.Context(), 100), to, echo, request)))
	want(t, code.Unavailable, errOf(client.Call(WithMaxReply(t.Context(), 99), to, echo, request)))
}

// TLS keeps a handshake message of up to 256 KiB until it is whole, even long after the handshake.
func TestAnUnfinishedTLSMessageEndsItsLink(t *testing.T) {
	server, to := start(t, sign.NewKey(), "127.0.0.1:0")
	var keyLog strings.Builder
	config := pin.Client(func(sign.PublicKey) bool { return true })
	config.NextProtos, config.KeyLogWriter = []string{protocol}, &keyLog
	conn, err := tls.Dial("tcp", to.Address, config)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.NetConn().Close()
	if conn.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("this processor prefers another cipher than the one that the records are forged for")
	}
	key := sign.NewKey()
	want(t, "", Introduce(conn, key.Public(), key))
	g := server.hosted()[0]
	eventually(t, "the handshake is over", func() bool { return g.caller.Load() != nil })
	conn.NetConn().Write(pintest.UnfinishedMessage(keyLog.String()))
	select {
	case <-g.ctx.Done():
		if why := context.Cause(g.ctx); !strings.Contains(why.Error(), "carry no frame") {
			t.Errorf("the link ended because %v", why)
		}
	case <-time.After(20 * time.Second):
		t.Error("the link stays open, and holds the message")
	}
}

// Each of 42 lying dealers and winners has eight links, and can begin a large request on each.
func TestAKeyHasOneUnfinishedRequestInALane(t *testing.T) {
	const liars = 4
	server, to := start(t, sign.NewKey(), "127.0.0.1:0")
	unfinished := append(header{kind: kindCall, method: echo.ID, size: uint32(echo.MaxRequest)}.append(nil), make([]byte, echo.MaxRequest-1)...)
	before := liveHeap()
	var newest []*tls.Conn
	for range liars {
		key := sign.NewKey()
		var conn *tls.Conn
		for range maxLinksOfKey {
			conn = dialAs(t, key, to)
			conn.Write(unfinished)
		}
		newest = append(newest, conn)
	}
	eventually(t, "all are being read", func() bool {
		return !slices.ContainsFunc(server.hosted(), func(g *guest) bool { return !g.busy.Load() })
	})
	wantHeapBelow(t, before, 2*liars*echo.MaxRequest)

	// An honest peer has an older link only if that is dead, so the newest is served.
	for _, conn := range newest {
		conn.Write([]byte{0})
		h, err := next(conn)
		for err == nil && h.kind == kindPong {
			h, err = next(conn)
		}
		if err != nil || h.kind != kindReply {
			t.Errorf("the newest link got a frame of kind %d: %v", h.kind, err)
		}
	}
	runtime.KeepAlive(unfinished)
}

// heldCalls makes large calls on each link that a key may have. It returns the bytes
// of those that reach the handler, which keeps them waiting.
func heldCalls(t *testing.T, server *Links, key *sign.PrivateKey, to Addr, m Method, calls int) int {
	entered, release := blocks(server, m)
	t.Cleanup(release)
	request := make([]byte, m.MaxRequest)
	for range maxLinksOfKey - 1 {
		conn := dialAs(t, key, to)
		for call := range uint32(calls) {
			conn.Write(header{kindCall, m.ID, call, uint32(len(request))}.append(nil))
			conn.Write(request)
		}
		const last = 1 << 30
		conn.Write(header{kind: kindCall, method: 255, call: last}.append(nil))
		for h := (header{}); h.call != last; {
			var err error
			h, err = next(conn)
			want(t, "", err)
		}
	}
	eventually(t, "the handlers run", func() bool { return entered.Load() == server.open[Insider].Load() })
	return int(entered.Load()) * m.MaxRequest
}

func TestTheOpenCallsOfAKeyDoNotAddUpOverItsLinks(t *testing.T) {
	server, to := start(t, sign.NewKey(), "127.0.0.1:0")
	key := sign.NewKey()
	if held := heldCalls(t, server, key, to, echo, 5); held != forInsiders.requestBytes {
		t.Errorf("one key has %d MiB in open calls", held>>20)
	}
	server.Handle(echo, echoes)
	other, _ := start(t, sign.NewKey(), "")
	same, _ := start(t, key, "")
	want(t, "", errOf(other.Call(t.Context(), to, echo, make([]byte, echo.MaxRequest))))
	want(t, "", errOf(same.Call(t.Context(), to, public, make([]byte, public.MaxRequest)))) // in another lane

	for _, g := range server.hosted() {
		g.close(errIdle)
	}
	eventually(t, "the room is given back", func() bool {
		return errOf(same.Call(t.Context(), to, echo, make([]byte, echo.MaxRequest))) == nil
	})
}

// A vote is meant to be a message, of which a link has one in hand. A liar can send it as a call.
func TestLargeMessagesDoNotPileUpAsCalls(t *testing.T) {
	server, to := start(t, sign.NewKey(), "127.0.0.1:0")
	var inHand, handled atomic.Int32
	server.Handle(vote, func(context.Context, Caller, []byte) ([]byte, error) {
		if inHand.Add(1) > 1 {
			t.Error("two are handled at once")
		}
		time.Sleep(50 * time.Millisecond)
		inHand.Add(-1)
		handled.Add(1)
		return nil, nil
	})
	const calls, size = 4, 2 * recordSize
	conn := dialRaw(t, to)
	for call := range uint32(calls) {
		conn.Write(append(header{kindCall, vote.ID, call, size}.append(nil), make([]byte, size)...))
	}
	eventually(t, "all are handled", func() bool { return handled.Load() == calls })
}

// Each call that waits has a goroutine, however small its request.
func TestTheWaitingCallsOfAKeyDoNotAddUpOverItsLinks(t *testing.T) {
	server, to, insider := crowded(t)
	blocks(server, wait)
	open := 0
	for range maxLinksOfKey {
		open += taken(t, insider, to, forInsiders.calls)
	}
	if open != forInsiders.calls {
		t.Errorf("one key has %d calls waiting", open)
	}
}
