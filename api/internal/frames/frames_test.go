package frames

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

const testLimit = 128 << 10

func bytesOf(b []byte) Encoder {
	return func(buffer []byte) ([]byte, error) { return append(buffer, b...), nil }
}

// testServer refuses "refuse" unread, holds "wait" until it is cancelled, and echoes all else.
func testServer(open *atomic.Int32) *Server {
	return &Server{
		MaxRequest: testLimit, ReadTimeout: 15 * time.Second, AnswerTimeout: 90 * time.Second, IdleTimeout: 10 * time.Minute,
		Handle: func(ctx context.Context, r *Request) *code.Error {
			if r.Procedure == "refuse" {
				return &code.Error{Code: code.Overloaded, Message: r.Token, RetryAfter: time.Second}
			}
			open.Add(1)
			defer open.Add(-1)
			var body []byte
			err := r.Decode(func(b []byte) error { body = slices.Clone(b); return nil })
			if err == nil && r.Procedure == "wait" {
				<-ctx.Done()
				err = ctx.Err()
			}
			if r.Procedure == "large" {
				body = make([]byte, 100*maxPart)
			}
			if err == nil {
				err = r.Answer(ctx, bytesOf(body))
			}
			if err != nil {
				return &code.Error{Code: code.Of(err)}
			}
			return nil
		},
	}
}

// dial returns a client's end of a connection that has no buffers, and the count of the server's open calls.
func dial(t *testing.T) (net.Conn, *atomic.Int32) {
	near, far := net.Pipe()
	open := new(atomic.Int32)
	testServer(open).Serve(context.Background(), far, func() { far.Close() })
	t.Cleanup(func() { near.Close() })
	return near, open
}

func clientOn(conn net.Conn) *Client { return NewClient(conn, func() { conn.Close() }) }

func ask(ctx context.Context, c *Client, procedure string, body []byte) (answer []byte, err error) {
	err = c.Call(ctx, procedure, "token", 100*maxPart, bytesOf(body), func(b []byte) error { answer = slices.Clone(b); return nil })
	return answer, err
}

func request(id uint32, procedure string, size int) []byte {
	return append(header{kind: kindRequest, procedure: uint8(len(procedure)), call: id, size: uint32(size)}.append(nil), procedure...)
}

func TestCallsOfAllSizesShareAConnectionWithRefusals(t *testing.T) {
	conn, _ := dial(t)
	c := clientOn(conn)
	var calls sync.WaitGroup
	for i, size := range slices.Repeat([]int{0, 1, 7000, len(scratch{}), len(scratch{}) + 1, maxPart, maxPart + 1, testLimit}, 20) {
		body := bytes.Repeat([]byte{byte(i)}, size)
		calls.Go(func() {
			if answer, err := ask(t.Context(), c, "echo", body); err != nil || !bytes.Equal(answer, body) {
				t.Errorf("%d bytes came back as %d: %v", size, len(answer), err)
			}
		})
		calls.Go(func() {
			_, err := ask(t.Context(), c, "refuse", body)
			if e, ok := err.(*code.Error); !ok || *e != (code.Error{Code: code.Overloaded, Message: "token", RetryAfter: time.Second}) {
				t.Errorf("a refusal arrived as %v", err)
			}
		})
	}
	calls.Wait()
}

func TestCancellingACallEndsItsHandlerAndNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn, open := dial(t)
		c := clientOn(conn)
		go ask(t.Context(), c, "wait", nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := ask(ctx, c, "wait", nil)
		synctest.Wait()
		if !errors.Is(err, context.DeadlineExceeded) || open.Load() != 1 {
			t.Errorf("the call ended with %v, and left %d of two handlers", err, open.Load())
		}
		c.Close()
		synctest.Wait()
		if open.Load() != 0 {
			t.Error("a handler outlived its connection")
		}
	})
}

func TestARefusalComesBeforeTheBody(t *testing.T) {
	for procedure, size := range map[string]int{"refuse": 7000, "echo": testLimit + 1} {
		conn, _ := dial(t)
		conn.Write(request(7, procedure, size))
		var answer [headerSize]byte
		io.ReadFull(conn, answer[:])
		if h := parseHeader(&answer); h.kind != kindRefusal || h.call != 7 {
			t.Errorf("%s was answered with %+v", procedure, h)
		}
	}
}

func TestSlowClientsAreCutOff(t *testing.T) {
	for name, c := range map[string]struct {
		sends []byte
		reads int // bytes in each second
		limit time.Duration
	}{
		"half a body":   {append(request(1, "echo", 2), 0), 0, 15 * time.Second},
		"reads nothing": {request(1, "large", 0), 0, writeTimeout},
		"reads slowly":  {request(1, "large", 0), 8 << 10, 90 * time.Second},
	} {
		bubble.Test(t, func(t *testing.T) {
			conn, open := dial(t)
			conn.Write(c.sends)
			for began := time.Now(); time.Since(began) <= c.limit; time.Sleep(time.Second) {
				if time.Since(began) == c.limit-time.Second && open.Load() != 1 {
					t.Errorf("%s: the handler, which pays for the call, has returned early", name)
				}
				io.CopyN(io.Discard, conn, int64(c.reads))
			}
			if open.Load() != 0 {
				t.Errorf("%s: the call is still open", name)
			}
		})
	}
}

func TestAClientThatTakesNoRefusalsCanSendFewRequests(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn, _ := dial(t)
		sent := 0
		for ; sent < 1<<20; sent++ {
			if _, err := conn.Write(request(1, "refuse", 0)); err != nil {
				break
			}
		}
		if sent*headerSize > 2*maxQueued {
			t.Errorf("the server queued %d refusals", sent)
		}
	})
}

func TestASmallAnswerOvertakesALargeOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn, _ := dial(t)
		conn.Write(request(1, "large", 0))
		synctest.Wait()
		conn.Write(request(2, "echo", 0))
		for parts := 0; ; parts++ {
			synctest.Wait()
			var b [headerSize]byte
			io.ReadFull(conn, b[:])
			h := parseHeader(&b)
			if h.call == 2 {
				return
			}
			if parts > 10 {
				t.Fatal("it waits for the whole of the large one")
			}
			io.CopyN(io.Discard, conn, int64(h.size))
		}
	})
}

// A countingConn counts the bytes that are written.
type countingConn struct {
	net.Conn
	bytes atomic.Int64
}

func (c *countingConn) Write(p []byte) (int, error) {
	c.bytes.Add(int64(len(p)))
	return c.Conn.Write(p)
}

func TestAnIdleConnectionIsSilentAndThenClosed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		raw, _ := dial(t)
		conn := &countingConn{Conn: raw}
		c := clientOn(conn)
		for wait, want := range []bool{true, true, false} {
			before := conn.bytes.Load()
			time.Sleep(time.Duration(wait) * 4 * time.Minute)
			if conn.bytes.Load() != before {
				t.Error("the client spoke while it was idle")
			}
			if _, err := ask(t.Context(), c, "echo", nil); (err == nil) != want {
				t.Errorf("after %d minutes: %v", 4*wait, err)
			}
		}
	})
}

// Each call gives up sooner than the watchdog, as calls that go to another gateway do.
func TestADeadServerIsGivenUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go io.Copy(io.Discard, far)
		c := clientOn(near)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		ask(ctx, c, "echo", nil)
		time.Sleep(maxSilence * watchInterval)
		if _, err := ask(t.Context(), c, "echo", nil); err != errSilent {
			t.Errorf("the next call ended with %v", err)
		}
	})
}

func TestAnAnswerIsBounded(t *testing.T) {
	conn, _ := dial(t)
	if err := clientOn(conn).Call(t.Context(), "large", "token", 99*maxPart, bytesOf(nil), nil); err != errTooLarge {
		t.Errorf("the call ended with %v", err)
	}
}

// FuzzServer sends any bytes. Every handler must end with the connection.
func FuzzServer(f *testing.F) {
	f.Add(slices.Concat(request(1, "wait", 1), []byte{0}, header{kind: kindCancel, call: 1}.append(nil), header{kind: kindPing}.append(nil)))
	f.Add(slices.Concat(request(1, "wait", 0), request(1, "wait", 0)))
	f.Add(slices.Concat(request(1, "refuse", 0), request(2, "large", 0), request(3, "echo", 1<<31-1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		bubble.Test(t, func(t *testing.T) {
			conn, open := dial(t)
			go io.Copy(io.Discard, conn)
			conn.Write(data)
			conn.Close()
			synctest.Wait()
			if open.Load() != 0 {
				t.Errorf("%d calls are open", open.Load())
			}
		})
	})
}

// FuzzClient answers a call with any bytes. The call must end, with no more than was sent.
func FuzzClient(f *testing.F) {
	frame := func(k kind, body []byte) []byte {
		return append(header{kind: k, call: 1, size: uint32(len(body))}.append(nil), body...)
	}
	f.Add(slices.Concat(frame(kindPart, []byte("a")), frame(kindPong, nil), frame(kindAnswer, []byte("b")), frame(kindAnswer, nil)))
	f.Add(slices.Concat(frame(kindPart, []byte("a")), frame(kindRefusal, encodeRefusal(&code.Error{Code: "x", Message: "\x1b[2J"}))))
	f.Fuzz(func(t *testing.T, data []byte) {
		bubble.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				far.Read(make([]byte, 100))
				far.Write(data)
			}()
			answer, err := ask(t.Context(), clientOn(near), "echo", nil)
			if len(answer) > len(data) || err != nil && code.Sanitize(err.Error()) != err.Error() && len(err.Error()) < 500 {
				t.Errorf("got %d bytes and %q", len(answer), err)
			}
		})
	})
}

func TestAbortingACallInItsBodySparesTheConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn, far := net.Pipe()
		defer conn.Close()
		server, requests := testServer(new(atomic.Int32)), make(chan *Request, 2)
		handle := server.Handle
		server.Handle = func(ctx context.Context, r *Request) *code.Error {
			requests <- r
			return handle(ctx, r)
		}
		server.Serve(t.Context(), far, func() { far.Close() })
		next := func() kind {
			var b [headerSize]byte
			io.ReadFull(conn, b[:])
			io.CopyN(io.Discard, conn, int64(parseHeader(&b).size))
			return parseHeader(&b).kind
		}
		conn.Write(append(request(1, "echo", 3), 0))
		synctest.Wait()
		(<-requests).Abort()
		first := next()
		time.Sleep(10 * time.Second)
		conn.Write(append([]byte{0, 0}, request(2, "echo", 0)...))
		if second := next(); first != kindRefusal || second != kindAnswer {
			t.Errorf("the frames were of kinds %d and %d", first, second)
		}
	})
}
