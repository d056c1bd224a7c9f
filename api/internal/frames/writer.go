package frames

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	// maxQueued is how many bytes may be queued before senders wait.
	maxQueued = 64 << 10
	// writeTimeout ends a connection whose other end does not take what is queued.
	writeTimeout = 30 * time.Second
)

var queues = sync.Pool{New: func() any { return new([]byte) }}

// A writer queues frames for a connection. A goroutine writes them, and lives only while
// there are any. So frames that are ready together share a system call, and no sender is
// stuck in a write that it cannot cancel.
type writer struct {
	conn net.Conn
	fail func(error) // ends the connection

	turn    chan struct{} // is held by the first of the senders that wait
	emptied chan struct{} // tells that sender to look again

	mu       sync.Mutex
	queue    *[]byte // nil if it is empty
	flushing bool    // stays true once a write has failed
}

func newWriter(conn net.Conn, fail func(error)) writer {
	return writer{conn: conn, fail: fail, turn: make(chan struct{}, 1), emptied: make(chan struct{}, 1)}
}

// send queues a frame once there is room. The context must end if the connection does.
func (w *writer) send(ctx context.Context, h header, names string, body []byte) error {
	if w.add(maxQueued, h, names, body) {
		return nil
	}
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for !w.add(maxQueued, h, names, body) {
		select {
		case <-w.emptied:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// add queues a frame, unless limit bytes are queued already.
func (w *writer) add(limit int, h header, names string, body []byte) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.queue == nil {
		w.queue = queues.Get().(*[]byte)
	}
	if len(*w.queue) >= limit {
		return false
	}
	h.size = uint32(len(body))
	*w.queue = append(append(h.append(*w.queue), names...), body...)
	if !w.flushing {
		w.flushing = true
		go w.flush()
	}
	return true
}

func (w *writer) flush() {
	for queue := w.take(); queue != nil; queue = w.take() {
		select {
		case w.emptied <- struct{}{}:
		default:
		}
		w.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		_, err := w.conn.Write(*queue)
		if cap(*queue) <= 2*maxQueued {
			*queue = (*queue)[:0]
			queues.Put(queue)
		}
		if err != nil {
			w.fail(err)
			return
		}
	}
}

// take empties the queue. If it was empty, the next frame starts a new flush.
func (w *writer) take() *[]byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	queue := w.queue
	w.queue, w.flushing = nil, queue != nil
	return queue
}
