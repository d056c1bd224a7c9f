package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/base/wire/wiretest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/pin"
)

func want(t *testing.T, c code.Code, err error) {
	t.Helper()
	if code.Of(err) != c {
		t.Fatalf("got %v, want %q", err, c)
	}
}

func errOf(_ []byte, err error) error { return err }

// blocks serves a method with a handler that waits to be released.
func blocks(l *Links, m Method) (entered *atomic.Int32, release func()) {
	entered, released := new(atomic.Int32), make(chan struct{})
	l.Handle(m, func(ctx context.Context, _ Caller, _ []byte) ([]byte, error) {
		entered.Add(1)
		select {
		case <-released:
		case <-ctx.Done():
		}
		return nil, nil
	})
	return entered, sync.OnceFunc(func() { close(released) })
}

func TestStrangers(t *testing.T) {
	client, server, to := pair(t)
	want(t, "", errOf(client.Call(t.Context(), to, echo, nil)))
	server.Admit(func(Party) Standing { return Stranger })
	want(t, code.Unauthenticated, errOf(client.Call(t.Context(), to, echo, nil)))
	want(t, code.TooLarge, errOf(client.Call(t.Context(), to, public, make([]byte, forStrangers.requestBytes+1))))
	want(t, "", errOf(client.Call(t.Context(), to, public, nil)))

	entered, release := blocks(server, public)
	defer release()
	for range forStrangers.calls {
		go client.Call(t.Context(), to, public, nil)
	}
	eventually(t, "the calls arrive", func() bool { return int(entered.Load()) == forStrangers.calls })
	want(t, code.Overloaded, errOf(client.Call(t.Context(), to, public, nil)))
}

func TestSquattersKeepNobodyOut(t *testing.T) {
	friendKey := sign.NewKey()
	friend, _ := start(t, friendKey, "")
	server, to := start(t, sign.NewKey(), "127.0.0.1:0")
	server.Admit(func(p Party) Standing {
		return map[bool]Standing{true: Insider}[p.Holds(friendKey.Public())]
	})
	entered, release := blocks(server, wait)
	survived := make(chan error, 1)
	go func() { survived <- errOf(friend.Call(t.Context(), to, wait, nil)) }()
	eventually(t, "the call arrives", func() bool { return entered.Load() == 1 })

	for range 2 * maxStrangers {
		conn := dialRaw(t, to)
		conn.Write(header{kind: kindPing}.append(nil))
		if _, err := io.ReadFull(conn, make([]byte, headerSize)); err != nil {
			t.Fatal(err)
		}
	}
	eventually(t, "the oldest are evicted", func() bool { return len(server.hosted()) == maxStrangers+1 })
	release()
	want(t, "", <-survived)
}

func TestSizeLimits(t *testing.T) {
	client, server, to := pair(t)
	server.Handle(wait, func(context.Context, Caller, []byte) ([]byte, error) { return make([]byte, 17), nil })
	lax := wait
	lax.MaxRequest, lax.MaxReply = 100, 100
	want(t, code.TooLarge, errOf(client.Call(t.Context(), to, wait, make([]byte, 17))))
	want(t, code.TooLarge, errOf(client.Call(t.Context(), to, lax, make([]byte, 17))))
	want(t, code.TooLarge, errOf(client.Call(t.Context(), to, lax, nil)))
	want(t, code.Unavailable, errOf(client.Call(t.Context(), to, vote, nil)))

	server.Handle(lax, echoes)
	strict := lax
	strict.MaxReply = 1
	want(t, code.Unavailable, errOf(client.Call(t.Context(), to, strict, make([]byte, 2))))
}

func TestAPeerThatRestartsIsFoundAgain(t *testing.T) {
	client, _ := start(t, sign.NewKey(), "")
	key := sign.NewKey()
	server, to := start(t, key, "127.0.0.1:0")
	entered, _ := blocks(server, wait)
	broken := make(chan error, 1)
	go func() { broken <- errOf(client.Call(t.Context(), to, wait, nil)) }()
	eventually(t, "the call arrives", func() bool { return entered.Load() == 1 })
	server.Close()
	want(t, code.Unavailable, <-broken)
	eventually(t, "it is down", func() bool { return !client.Up(to) })
	want(t, code.Unavailable, errOf(client.Call(t.Context(), to, wait, nil)))

	start(t, key, to.Address)
	eventually(t, "it is up", func() bool { return client.Up(to) })
}

// freezer relays TCP until it is frozen, and then acts like a paused process.
func freezer(t *testing.T, to Addr) (via Addr, frozen *sync.RWMutex) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	frozen = new(sync.RWMutex)
	relay := func(dst, src net.Conn) {
		defer dst.Close()
		for buf := make([]byte, 4096); ; {
			n, err := src.Read(buf)
			frozen.RLock()
			dst.Write(buf[:n])
			if frozen.RUnlock(); err != nil {
				return
			}
		}
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			if far, err := net.Dial("tcp", to.Address); err == nil {
				go relay(near, far)
				go relay(far, near)
			}
		}
	}()
	return Addr{Key: to.Key, Address: listener.Addr().String()}, frozen
}

func TestAPausedPeerIsGivenUp(t *testing.T) {
	t.Parallel()
	client, _, to := pair(t)
	via, frozen := freezer(t, to)
	want(t, "", errOf(client.Call(t.Context(), via, echo, nil)))
	eventually(t, "it is up", func() bool { return client.Up(via) })

	frozen.Lock()
	const calls = 2 * maxQueued / (4 << 20)
	outcomes, request := make(chan code.Code), make([]byte, 4<<20)
	for range calls {
		go func() { outcomes <- code.Of(errOf(client.Call(t.Context(), via, echo, request))) }()
	}
	eventually(t, "it is down", func() bool { return !client.Up(via) })
	count := map[code.Code]int{}
	for range calls {
		count[<-outcomes]++
	}
	if count[code.Overloaded] == 0 || count[code.Overloaded]+count[code.Unavailable] != calls {
		t.Errorf("the calls ended as %v", count)
	}
	frozen.Unlock()
	eventually(t, "calls work again", func() bool { return errOf(client.Call(t.Context(), via, echo, nil)) == nil })
}

// A partition stalls the connections that it finds, and they stay stalled after it, as in TCP's backoff.
type partitioned struct {
	TCP
	cuts atomic.Int32
}

type stalling struct {
	net.Conn
	stalled func() bool
}

func (p *partitioned) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := p.TCP.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	cuts := p.cuts.Load()
	return stalling{conn, func() bool { return p.cuts.Load() > cuts }}, nil
}

func (s stalling) Read(p []byte) (int, error) {
	for {
		if n, err := s.Conn.Read(p); err != nil || !s.stalled() {
			return n, err
		}
	}
}

func TestAnIdleLinkDoesNotOutliveAPartition(t *testing.T) {
	t.Parallel()
	sockets := new(partitioned)
	client, err := New(sign.NewKey(), Options{Sockets: sockets})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	_, to := start(t, sign.NewKey(), "127.0.0.1:0")
	eventually(t, "a call works", func() bool { return errOf(client.Call(t.Context(), to, public, nil)) == nil })
	idle := client.route(to, Fetch)
	eventually(t, "it is up, and the other lane idle", func() bool { return client.Up(to) && idle.unused.Load() > deadTicks })
	idle.mu.Lock()
	stalled := idle.link
	idle.mu.Unlock()
	sockets.cuts.Add(1)
	eventually(t, "the idle link is closed", func() bool { client.Up(to); return stalled.ctx.Err() != nil })
	eventually(t, "calls work again", func() bool { return errOf(client.Call(t.Context(), to, public, nil)) == nil })
}

func TestALinkInUseOutlivesTheSilenceOfAnotherLane(t *testing.T) {
	for name, use := range map[string]func(*route){
		"an open call":     func(r *route) { r.begin(new(call)) },
		"a queued message": func(r *route) { r.link.push(frame{kind: kindMessage}, maxQueued) },
		"a recent use":     func(r *route) { r.unused.Store(deadTicks) },
	} {
		r := &route{link: newLink(t.Context()), connected: true, calls: make(map[uint32]*call)}
		r.unused.Store(deadTicks + 1)
		use(r)
		if r.closeIfIdle(); r.link.ctx.Err() != nil {
			t.Errorf("a link was closed in spite of %s", name)
		}
	}
}

func TestASlowHandlerIsNotADeadPeer(t *testing.T) {
	t.Parallel()
	client, server, to := pair(t)
	_, releaseCall := blocks(server, echo)
	_, releaseReader := blocks(server, vote)
	server.Handle(wait, echoes)
	time.AfterFunc((deadTicks+4)*tick, func() { releaseCall(); releaseReader() })
	client.Send(to, vote, nil)
	behindTheReader := make(chan error)
	go func() { behindTheReader <- errOf(client.Call(t.Context(), to, wait, nil)) }()
	want(t, "", errOf(client.Call(t.Context(), to, echo, nil)))
	want(t, "", <-behindTheReader)
}

func TestSmallRepliesPassLargeOnes(t *testing.T) {
	k := newLink(t.Context())
	for call, size := range []int{burstSize, burstSize, 100} {
		k.push(frame{kind: kindReply, call: uint32(call), payload: make([]byte, size)}, maxQueued)
	}
	if burst := k.take(nil); len(burst) != 2 || burst[0].call != 2 || burst[1].call != 0 {
		t.Errorf("a burst of %d frames, led by %d", len(burst), burst[0].call)
	}
}

func dialRaw(t testing.TB, to Addr) *tls.Conn { return dialAs(t, sign.NewKey(), to) }

// dialAs returns a link on which the test writes frames by hand.
func dialAs(t testing.TB, key *sign.PrivateKey, to Addr) *tls.Conn {
	conn := dialTLS(t, to)
	if err := Introduce(conn, key.Public(), key); err != nil {
		t.Fatal(err)
	}
	return conn
}

func dialTLS(t testing.TB, to Addr) *tls.Conn {
	config := pin.Client(func(sign.PublicKey) bool { return true })
	config.NextProtos = []string{protocol}
	conn, err := tls.Dial("tcp", to.Address, config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.NetConn().Close() })
	return conn
}

// FuzzFrames checks that no bytes from a peer cost anyone else its calls.
func FuzzFrames(f *testing.F) {
	call := append(header{kindCall, echo.ID, 1, 3}.append(nil), "abc"...)
	f.Add(append(call, call...))
	f.Add(header{kindCancel, 0, 1, 0}.append(call))
	f.Add(header{kindCall, echo.ID, 1, 1<<32 - 1}.append(nil))
	f.Add(header{kindReply, 0, 0, 0}.append(nil))
	client, _, to := pair(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		conn := dialRaw(t, to)
		conn.Write(data)
		conn.CloseWrite()
		io.Copy(io.Discard, conn)
		want(t, "", errOf(client.Call(t.Context(), to, echo, nil)))
	})
}

func FuzzRefusal(f *testing.F) {
	wiretest.Fuzz(f, func(t *testing.T, r *refusal) {
		if code.Of(r.err()) == "" || len(wire.Marshal(r)) > maxRefusal {
			t.Errorf("%v passes for success, or is too long", r)
		}
	}, refusalOf(errors.New("x")), refusalOf(code.Overloaded.After(time.Second, "full")))
}

func BenchmarkVotes(b *testing.B) {
	client, server, to := pair(b)
	arrived, message := make(chan struct{}, 64), make([]byte, 150)
	server.Handle(vote, func(context.Context, Caller, []byte) ([]byte, error) { arrived <- struct{}{}; return nil, nil })
	for b.Loop() {
		client.Send(to, vote, message)
		<-arrived
	}
}

func BenchmarkDeliveries(b *testing.B) {
	client, server, to := pair(b)
	server.Handle(echo, func(context.Context, Caller, []byte) ([]byte, error) { return make([]byte, 80), nil })
	request := make([]byte, 500_000)
	b.SetBytes(int64(len(request)))
	for b.Loop() {
		if _, err := client.Call(b.Context(), to, echo, request); err != nil {
			b.Fatal(err)
		}
	}
}
