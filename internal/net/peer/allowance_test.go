package peer

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
)

// crowded returns a server at which every key but one is an outsider.
func crowded(t *testing.T) (server *Links, to Addr, insider *sign.PrivateKey) {
	insider = sign.NewKey()
	key := sign.NewKey()
	server, err := New(key, Options{Listen: "127.0.0.1:0", Sockets: narrowSockets{}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	server.Handle(echo, echoes)
	server.Admit(func(p Party) Standing {
		if p.Holds(insider.Public()) {
			return Insider
		}
		return Outsider
	})
	return server, Addr{Key: key.Public(), Address: server.Address(), Holds: key.Public()}, insider
}

// ask makes calls on a link of their own, and leaves the answers unread.
func ask(t *testing.T, key *sign.PrivateKey, to Addr, m Method, calls int) *tls.Conn {
	conn := dialAs(t, key, to)
	var requests []byte
	for call := range uint32(calls) {
		requests = header{kind: kindCall, method: m.ID, call: call}.append(requests)
	}
	if _, err := conn.Write(requests); err != nil {
		t.Fatal(err)
	}
	return conn
}

// next reads one frame.
func next(conn io.Reader) (header, error) {
	var head [headerSize]byte
	if _, err := io.ReadFull(conn, head[:]); err != nil {
		return header{}, err
	}
	h := parseHeader(&head)
	_, err := io.CopyN(io.Discard, conn, int64(h.size))
	return h, err
}

// taken makes calls that wait, and returns how many were not refused.
func taken(t *testing.T, key *sign.PrivateKey, to Addr, calls int) int {
	const last = 1 << 30
	conn := ask(t, key, to, wait, calls)
	conn.Write(header{kind: kindCall, method: 255, call: last}.append(nil))
	for {
		switch h, err := next(conn); {
		case err != nil:
			t.Fatal(err)
		case h.call == last:
			return calls
		case h.kind != kindPong: // which comes unasked, if a tick finds the server reading
			calls--
		}
	}
}

func TestOutsidersCallsDoNotAddUp(t *testing.T) {
	const liars, each = 40, 512
	server, to, insider := crowded(t)
	_, release := blocks(server, wait)
	open := 0
	for range liars {
		open += taken(t, sign.NewKey(), to, each)
	}
	if open > 5000 {
		t.Errorf("%d calls wait", open)
	}
	if calls := taken(t, sign.NewKey(), to, 4); calls != 4 {
		t.Errorf("an outsider that came late has %d calls", calls)
	}
	if calls := taken(t, insider, to, each); calls != each {
		t.Errorf("an insider has %d calls", calls)
	}

	release()
	eventually(t, "the calls end", func() bool { return server.open[Outsider].Load() == 0 })
	blocks(server, wait)
	if calls := taken(t, sign.NewKey(), to, each); calls != each {
		t.Errorf("with the liars gone, an outsider has %d calls", calls)
	}
}

// Room for a request is made when its header comes, and the rest may never come.
func TestOnlyInsidersMaySendMuch(t *testing.T) {
	_, to, key := crowded(t)
	insider, _ := start(t, key, "")
	outsider, _ := start(t, sign.NewKey(), "")
	want(t, "", errOf(insider.Call(t.Context(), to, echo, make([]byte, echo.MaxRequest))))
	want(t, code.TooLarge, errOf(outsider.Call(t.Context(), to, echo, make([]byte, 32<<10))))
	want(t, "", errOf(outsider.Call(t.Context(), to, echo, make([]byte, 1<<10))))
}

// narrowSockets keep the kernel from taking a reply off the server's hands.
type narrowSockets struct{ TCP }

func (s narrowSockets) Listen(address string) (net.Listener, error) {
	listener, err := s.TCP.Listen(address)
	return narrowListener{listener}, err
}

type narrowListener struct{ net.Listener }

func (l narrowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return conn, conn.(*net.TCPConn).SetWriteBuffer(32 << 10)
}

// A slow peer's queue is always the oldest, since liars can renew theirs at will.
func TestLiarsCannotHaveASlowReaderCutOff(t *testing.T) {
	server, to, insider := crowded(t)
	var answered atomic.Int32
	serve := func(id uint8, size int) Method {
		m, reply := Method{ID: id, MaxReply: size}, make([]byte, size)
		server.Handle(m, func(context.Context, Caller, []byte) ([]byte, error) {
			defer answered.Add(1)
			return reply, nil
		})
		return m
	}
	modest, large := serve(10, 500<<10), serve(11, 16<<20)
	slow := map[string]*tls.Conn{"an insider": ask(t, insider, to, large, 1), "a modest outsider": ask(t, sign.NewKey(), to, modest, 1)}
	greedy := ask(t, sign.NewKey(), to, large, 1)
	eventually(t, "they have queues", func() bool { return queues(server) == 3 })
	for i := range int32(40) {
		ask(t, sign.NewKey(), to, large, 1)
		eventually(t, "the liar is answered", func() bool { return answered.Load() == 4+i })
	}
	for who, conn := range slow {
		if h, err := next(conn); err != nil || h.kind != kindReply {
			t.Errorf("%s lost its reply: %v", who, err)
		}
	}
	if _, err := next(greedy); err == nil {
		t.Error("an outsider kept more than its share")
	}
}

// queues counts the live links that have something to write.
func queues(l *Links) (count int) {
	for _, g := range l.hosted() {
		if g.ctx.Err() == nil && g.backlog() > 0 {
			count++
		}
	}
	return count
}

// Or else a reply that joins it would pass for the oldest of all, and be the first to be cut off.
func TestAPongBeginsAQueue(t *testing.T) {
	l, g := new(Links), &guest{link: newLink(t.Context())}
	l.replied.Store(1 << 20)
	g.hear(introduction{})
	g.caller.Store(&Caller{Standing: Outsider})
	g.busy.Store(true)
	l.tick(g)
	l.reply(g, frame{kind: kindReply}, maxQueued)
	if len(g.ahead)+len(g.rest) != 2 || g.drained.Load() < 1<<20 {
		t.Errorf("%d frames wait, since byte %d", len(g.ahead)+len(g.rest), g.drained.Load())
	}
}

func TestUnreadRefusalsAreCounted(t *testing.T) {
	const calls = 10_000
	server, to, _ := crowded(t)
	ask(t, sign.NewKey(), to, Method{ID: 255}, calls)
	eventually(t, "they count towards a review", func() bool { return server.replied.Load() > 64*calls })
}

func TestALinkDoesNotKeepTheRoomOfALongQueue(t *testing.T) {
	k := newLink(t.Context())
	for range 10_000 {
		k.push(frame{kind: kindRefusal}, maxQueued)
	}
	if idle := k.take(k.take(nil)); cap(idle)+cap(k.ahead) > 1000 {
		t.Errorf("it keeps room for %d frames", cap(idle)+cap(k.ahead))
	}
}

// The writer may be slow to learn that its reply has gone, and the caller quick to ask again.
func TestAStrangerThatAsksOneCallAtATimeIsNotRefused(t *testing.T) {
	g, reply := &guest{link: newLink(t.Context())}, frame{kind: kindReply, payload: make([]byte, 6<<20)}
	g.push(reply, forStrangers.replyBytes)
	g.take(nil)
	if !g.hasRoom(32, forStrangers) || !g.push(reply, forStrangers.replyBytes) {
		t.Error("it is refused while the last reply is still counted")
	}
}
