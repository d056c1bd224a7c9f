package peer

import (
	"context"
	"crypto/tls"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/pin"
)

// A link is what both ends of a connection share: a queue, a writer that drains
// it, and the means to read frames.
type link struct {
	ctx   context.Context // ends when the link does, and its cause says why
	close context.CancelCauseFunc

	// Set by the handshake, before the reader and the writer start.
	socket  *socket
	tls     *tls.Conn
	binding binding
	head    [headerSize]byte
	other   atomic.Pointer[stated] // the reader replaces it

	meant   sign.PublicKey // the ID that the dialler set out to reach; zero for a seed
	reached bool           // the other end has stated that ID; guarded by the lock of the credentials
	up      time.Time      // when a dialled link's handshake ended; guarded by the lock of its route

	missed     atomic.Pointer[sign.PublicKey] // the last key that was asked of the other end and that it lacked
	doubts     int                            // ticks in doubt since the last recheck; guarded by the lock of its route
	rechecking atomic.Bool

	wake   chan struct{}
	mu     sync.Mutex
	ahead  []frame // small and unordered: they pass the rest
	rest   []frame
	queued atomic.Int64 // the weight of both, and of what is being written

	alarm     *time.Timer // wakes the writer for frames that linger
	lingering bool
}

func newLink(parent context.Context) *link {
	k := &link{wake: make(chan struct{}, 1)}
	k.ctx, k.close = context.WithCancelCause(parent)
	return k
}

// handshake secures the socket, which from now on closes with the link, and has the
// two ends introduce themselves. A dialler with no credentials only listens.
func (k *link) handshake(s *socket, conn *tls.Conn, dialler bool, ours *credentials) (err error) {
	k.socket, k.tls = s, conn
	// The limit covers the introduction too, since TLS takes handshake messages at any time.
	limit := pin.FromClient
	if dialler {
		limit = pin.FromServer
	}
	limited := pin.Limit(s.Conn, limit)
	s.Conn = limited
	defer limited.Lift()
	context.AfterFunc(k.ctx, func() { s.Close() })
	timeout := time.AfterFunc(handshakeTimeout, func() { k.close(context.DeadlineExceeded) })
	defer timeout.Stop()
	if err := conn.Handshake(); err != nil {
		return err
	}
	k.binding, err = bindingOf(conn, dialler)
	if err != nil {
		return err
	}
	// The dialler listens first, since it proves its keys only to the peer that it meant.
	if dialler {
		if err := k.hearFirst(); err != nil || ours == nil {
			return err
		}
	}
	first := ours.join(k)
	context.AfterFunc(k.ctx, func() { ours.leave(k) })
	if err := writeIntroduction(conn, first); err != nil {
		return err
	}
	if dialler {
		return nil
	}
	return k.hearFirst()
}

// hearFirst reads the other end's first frame, which must be its introduction.
func (k *link) hearFirst() error {
	h, err := k.readHeader()
	if err != nil {
		return err
	}
	return k.hearFrame(h)
}

// push queues a frame, unless that would take the queue past limit. An empty
// queue takes any frame.
func (k *link) push(f frame, limit int) bool {
	k.mu.Lock()
	if queued := k.backlog(); queued > 0 && queued+f.weight() > limit {
		k.mu.Unlock()
		return false
	}
	k.queued.Add(int64(f.weight()))
	if f.kind >= kindPing && len(f.payload) <= recordSize {
		k.ahead = append(k.ahead, f)
	} else {
		k.rest = append(k.rest, f)
	}
	if f.linger == 0 {
		k.mu.Unlock()
		k.rouse()
		return true
	}
	defer k.mu.Unlock()
	if k.alarm == nil {
		k.alarm = time.AfterFunc(f.linger, k.rouse)
	} else if !k.lingering {
		k.alarm.Reset(f.linger)
	}
	k.lingering = true
	return true
}

// withdraw takes a large reply out of the queue. A small one passes the rest, and so is never there for long.
func (k *link) withdraw(call uint32) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if i := slices.IndexFunc(k.rest, func(f frame) bool { return f.kind == kindReply && f.call == call }); i >= 0 {
		k.queued.Add(-int64(k.rest[i].weight()))
		k.rest = slices.Delete(k.rest, i, i+1)
	}
}

func (k *link) rouse() {
	select {
	case k.wake <- struct{}{}:
	default:
	}
}

func (k *link) backlog() int { return int(k.queued.Load()) }

// drop closes the link, and lets go of its queue without waiting for its goroutines.
func (k *link) drop(why error) {
	k.close(why)
	k.mu.Lock()
	defer k.mu.Unlock()
	k.ahead, k.rest = nil, nil
}

// take releases the frames that were just written, and returns the next burst
// in their place.
func (k *link) take(written []frame) []frame {
	k.mu.Lock()
	defer k.mu.Unlock()
	for i := range written {
		k.queued.Add(-int64(written[i].weight()))
	}
	if k.lingering {
		k.alarm.Stop()
		k.lingering = false
	}
	next := append(emptied(written), k.ahead...)
	k.ahead = emptied(k.ahead)

	n := 0
	for size := 0; n < len(k.rest) && size < burstSize; n++ {
		size += k.rest[n].weight()
	}
	next = append(next, k.rest[:n]...)
	if n == len(k.rest) {
		k.rest = emptied(k.rest)
	} else {
		clear(k.rest[:n])
		k.rest = k.rest[n:]
	}
	return next
}

// emptied keeps a list for reuse only if it is short, or a link would hold for good
// the room of its longest queue.
func emptied(frames []frame) []frame {
	if cap(frames) > 64 {
		return nil
	}
	clear(frames)
	return frames[:0]
}

func (k *link) writeAll() {
	var burst []frame
	for {
		if burst = k.take(burst); len(burst) > 0 {
			if err := k.write(burst); err != nil {
				k.close(err)
				return
			}
			continue
		}
		select {
		case <-k.wake:
		case <-k.ctx.Done():
			return
		}
	}
}

// write gathers small frames into shared records. Of a large payload it copies
// only the ends.
func (k *link) write(burst []frame) error {
	buf := records.Get().(*[recordSize]byte)
	defer records.Put(buf)
	record := buf[:0]
	var err error
	emit := func(p []byte) {
		if err == nil && len(p) > 0 {
			_, err = k.tls.Write(p)
		}
	}
	for i := range burst {
		f := &burst[i]
		if f.withdrawn() {
			continue
		}
		if !k.reaches(f.holds) || f.goesBy != (sign.PublicKey{}) && !k.leadsTo(f.goesBy, nil) {
			if f.refuse != nil {
				f.refuse()
			}
			continue
		}
		if len(record)+headerSize+len(f.payload) > recordSize {
			k.socket.cork()
		}
		if len(record)+headerSize > recordSize {
			emit(record)
			record = buf[:0]
		}
		record = header{f.kind, f.method, f.call, uint32(len(f.payload))}.append(record)
		fits := min(len(f.payload), recordSize-len(record))
		record = append(record, f.payload[:fits]...)
		if rest := f.payload[fits:]; len(rest) > 0 {
			whole := len(rest) / recordSize * recordSize
			emit(record)
			emit(rest[:whole])
			record = append(buf[:0], rest[whole:]...)
		}
		if f.meter != nil {
			f.meter.sent.Add(float64(headerSize + len(f.payload)))
		}
	}
	if emit(record); err != nil {
		return err
	}
	return k.socket.uncork()
}

// Read is the one way in which the link's reader takes bytes from TLS. It renews what
// the socket may give TLS before any come out.
func (k *link) Read(p []byte) (int, error) {
	k.socket.undelivered = 0
	return k.tls.Read(p)
}

func (k *link) readHeader() (header, error) {
	_, err := io.ReadFull(k, k.head[:])
	return parseHeader(&k.head), err
}

// readPayload allocates what the header claims: check that first.
func (k *link) readPayload(h header, m *meter) ([]byte, error) {
	payload := make([]byte, h.size)
	k.socket.expected.Store(int64(len(payload) - recordSize))
	_, err := io.ReadFull(k, payload)
	k.socket.expected.Store(0)
	m.received.Add(float64(headerSize + len(payload)))
	return payload, err
}

func (k *link) skipPayload(h header) error {
	_, err := io.CopyN(io.Discard, k, int64(h.size))
	return err
}
