package watchers

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/officeapi"
)

// refusalTimeout is how long a member has to take the frame that ends its watch.
const refusalTimeout = time.Second

// A watcher is one open watch. One goroutine reads its pings, and another runs only while there is something to send.
type watcher struct {
	server  *Server
	conn    *tls.Conn
	ctx     context.Context // ends with the connection
	close   context.CancelFunc
	key     sign.PublicKey
	member  string
	senders sync.WaitGroup

	out encoder // belongs to the sender

	// The server's lock guards these.
	progress progress
	sending  bool
	roused   chan struct{} // while the sender waits for the source, this tells it of a ping or of the end; or else nil
	end      error         // why the watch is over, or nil
}

func newWatcher(ctx context.Context, s *Server, conn *tls.Conn) *watcher {
	w := &watcher{server: s, conn: conn}
	w.ctx, w.close = context.WithCancel(ctx)
	w.out = encoder{server: s, write: w.write}
	context.AfterFunc(w.ctx, func() { conn.NetConn().Close() })
	return w
}

// receive reads pings until the watch ends.
func (w *watcher) receive() {
	s := w.server
	defer w.senders.Wait()
	defer s.leave(w)
	defer w.close()
	for {
		w.conn.SetDeadline(time.Now().Add(officeapi.MemberSilence))
		message, err := officeapi.ReadFromMember(w.conn)
		ping, isPing := message.(*officeapi.Ping)
		if err != nil || !isPing {
			return
		}
		api.ServingMember(api.ConnContext(w.ctx, w.conn), w.key)() // or the limiter would hold the pings' bytes against it
		s.mu.Lock()
		w.progress.ping(ping)
		s.file(w)
		s.wake(w)
		s.mu.Unlock()
	}
}

// write waits for as long as the member takes bytes or sends pings.
func (w *watcher) write(frames []byte) error {
	w.conn.SetDeadline(time.Now().Add(officeapi.MemberSilence))
	_, err := w.conn.Write(frames)
	if err != nil {
		w.close()
	}
	return err
}

// send takes steps until none is due. After a failure it ends the watch, and no sender starts again.
func (w *watcher) send() {
	for {
		next, view, err := w.take()
		if next == nil && err == nil {
			return
		}
		if err == nil {
			err = w.perform(next, view)
		}
		if err != nil {
			w.refuse(err)
			return
		}
	}
}

// take returns the next step and the horizon that it is of, or else nil, after which the sender must end.
func (w *watcher) take() (*step, Horizon, error) {
	s := w.server
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.end != nil {
		return nil, Horizon{}, w.end
	}
	if !w.progress.due(&s.horizon) {
		w.sending = false
		return nil, Horizon{}, nil
	}
	next, view := w.progress.next(&s.horizon), s.horizon
	view.Stale += time.Since(s.heardAt)
	view.advancing = time.Since(s.advancedAt) < officeapi.AdvancingFor
	s.file(w)
	return &next, view, nil
}

func (w *watcher) perform(next *step, view Horizon) error {
	out := w.out.begin(w.ctx, view)
	defer out.release()
	if next.greet { // at once, since the first page may take a while
		out.pong(&officeapi.Pong{Roster: view.Roster})
		out.flush()
	}
	out.addLosses()
	out.pong(next.before)
	var missed backlog
	if next.recall != nil || next.page != nil {
		missed = w.awaitMissed(out, next)
	}
	out.records(missed.recalled, true)
	out.records(next.returned, true)
	out.fail(missed.err)
	out.records(missed.page.Entries, false)
	out.records(next.entries, false)
	out.pong(next.after)
	out.flush()
	return out.err
}

// refuse tells the member why its watch ends, if it still listens, and closes the connection.
func (w *watcher) refuse(err error) {
	defer w.close()
	if w.ctx.Err() != nil {
		return
	}
	refusal, coded := errors.AsType[*code.Error](err)
	if !coded {
		w.server.log.Error("failed to serve a watch", "error", err)
		refusal = &code.Error{Code: code.Unavailable, Message: "the office's database or disk failed", RetryAfter: retryAfter}
	}
	frame := &officeapi.Refusal{Reason: refusal.Code, Message: refusal.Message, RetryAfterMs: uint64(refusal.RetryAfter.Milliseconds())}
	w.conn.SetWriteDeadline(time.Now().Add(refusalTimeout))
	w.conn.Write(officeapi.AppendFrame(nil, frame)) // the member learns of a failure by the connection's end
}
