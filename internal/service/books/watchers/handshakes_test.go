package watchers

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
)

func TestAHelloWaitsForItsTurnButNotUntilItsSenderHasLeft(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHandshakes(pin.Server(keyOf("office")))
		shake := func(answers func(net.Conn) io.Reader) error {
			ours, theirs := net.Pipe()
			defer ours.Close()
			go h.accept(t.Context(), theirs)
			conn := tls.Client(deaf{ours, answers(ours)}, pin.Client(func(sign.PublicKey) bool { return true }))
			return conn.Handshake()
		}
		heard := func(c net.Conn) io.Reader { return c }

		never, end := io.Pipe()
		defer end.Close()
		for range handshakeTurns {
			go shake(func(net.Conn) io.Reader { return never })
		}
		synctest.Wait()
		began := time.Now()
		if err := shake(heard); err != nil || time.Since(began) > 0 {
			t.Errorf("beside callers who take no answer, a handshake ends after %v with %v", time.Since(began), err)
		}

		h.turns.Acquire(context.Background(), int64(handshakeTurns))
		if err := shake(heard); err == nil || handWait+time.Since(began) > officeapi.PongTimeout*2/3 {
			t.Errorf("while every turn is taken, a handshake ends after %v with %v", time.Since(began), err)
		}
		time.AfterFunc(time.Second, func() { h.turns.Release(1) })
		if err := shake(heard); err != nil {
			t.Errorf("once a turn is free, a handshake ends with %v", err)
		}
	})
}

// A deaf connection reads from elsewhere.
type deaf struct {
	net.Conn
	from io.Reader
}

func (d deaf) Read(p []byte) (int, error) { return d.from.Read(p) }

func TestAHelloThatHasWaitedTooLongIsPassedOverOnlyInACrowd(t *testing.T) {
	t.Parallel()
	needsWorkers(t)
	must := (&office{t: t}).must
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	defer caller.Close()
	_, err = caller.Write([]byte("hello"))
	must(err)
	time.Sleep(handWait + time.Second/2) // in the kernel's queue
	conn, err := listener.Accept()
	must(err)
	defer conn.Close()

	hands, theirs, err := socketPair(true)
	must(err)
	defer hands.Close()
	defer theirs.Close()
	for crowd, want := range map[int64]int{0: 1, maxArriving: 0} {
		w := &worker{hands: hands}
		w.handed.Add(1)
		w.queued.Add(crowd)
		must(w.hand(socketOf(conn), []byte("hello")))
		if w.load() != want {
			t.Errorf("among %d others, %d are handed over", crowd, w.load())
		}
	}
}
