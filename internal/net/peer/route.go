package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/pin"
)

const (
	maxQueued  = 32 << 20 // bytes waiting for one peer in one lane
	minBackoff = 25 * time.Millisecond
	maxBackoff = time.Second
)

var (
	errSilent = errors.New("it stopped answering")
	errIdle   = errors.New("the link was idle")
	errMoved  = errors.New("the peer is now elsewhere")
)

type routeKey struct {
	id      sign.PublicKey
	address string
	lane    Lane
}

// A route is the asking side of one lane to one peer. It outlives its links.
type route struct {
	routeKey
	unused atomic.Int32  // ticks since a caller last wanted it
	hint   chan struct{} // the peer has shown signs of life: redial now

	mu        sync.Mutex
	link      *link // up, or being dialled
	connected bool
	down      error // why the peer is known to be down, if it is
	calls     map[uint32]*call
	lastCall  uint32
	silent    int      // ticks without a byte from the peer, since it was wanted
	arriving  *arrival // nil unless the reader is within a large reply
}

// An arrival is a large reply that has not all come. Its bytes are kept here and not by the reader,
// which a peer can keep waiting for ever, so that they are let go as soon as the call ends.
type arrival struct {
	call   uint32
	bytes  []byte // nil once the call has ended
	socket *socket
}

type call struct {
	maxReply int
	meter    *meter
	done     chan struct{} // closed once the outcome is set
	reply    []byte
	err      error
}

type maxReplyKey struct{}

// WithMaxReply lowers the limit on the replies to calls under ctx, for a caller that knows
// how large an honest one can be. A peer that exceeds a limit loses its link.
func WithMaxReply(ctx context.Context, bytes int) context.Context {
	return context.WithValue(ctx, maxReplyKey{}, bytes)
}

type dialTimeKey struct{}

// WithDialTime has each call under ctx that is answered add how long it waited for its link to come up.
// The calls must be made one after another.
func WithDialTime(ctx context.Context, waited *time.Duration) context.Context {
	return context.WithValue(ctx, dialTimeKey{}, waited)
}

// Call implements [Network].
func (l *Links) Call(ctx context.Context, to Addr, m Method, request []byte) ([]byte, error) {
	if len(request) > m.MaxRequest {
		return nil, code.TooLarge.Errorf("%s: a request of %d bytes is over the limit of %d", m.Name, len(request), m.MaxRequest)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	began := time.Now()
	r := l.route(to, m.Lane)
	c := &call{maxReply: m.MaxReply, meter: l.metrics.of(m), done: make(chan struct{})}
	if bytes, lowered := ctx.Value(maxReplyKey{}).(int); lowered {
		c.maxReply = min(c.maxReply, bytes)
	}
	k, id, alone, err := r.begin(c)
	if err != nil {
		return nil, unavailable(to, err)
	}
	f := frame{kind: kindCall, method: m.ID, call: id, payload: request, meter: c.meter, unless: ctx.Done(), linger: m.Linger, holds: to.Holds}
	if to.Exact {
		f.goesBy = to.Key
	}
	f.refuse = func() {
		if to.Exact && !k.leadsTo(to.Key, nil) {
			r.finish(id, nil, code.Unauthenticated.Errorf("%s: another node listens at %s", m.Name, to.Address))
			return
		}
		r.finish(id, nil, code.Unauthenticated.Errorf("%s: the peer at %s does not hold the key %s", m.Name, to.Address, to.Holds))
	}
	if alone {
		f.linger = 0
	}
	if !k.push(f, maxQueued) {
		r.end(id)
		c.meter.dropped.Inc()
		return nil, code.Overloaded.After(100*time.Millisecond, "%s: the queue for %s is full", m.Name, to.Address)
	}
	select {
	case <-c.done:
		if waited, wanted := ctx.Value(dialTimeKey{}).(*time.Duration); wanted {
			r.mu.Lock()
			*waited += max(k.up.Sub(began), 0)
			r.mu.Unlock()
		}
		return c.reply, c.err
	case <-k.ctx.Done():
		r.end(id)
		return nil, unavailable(to, context.Cause(k.ctx))
	case <-ctx.Done():
		if r.end(id) != nil {
			k.push(frame{kind: kindCancel, call: id}, math.MaxInt) // bounded: one for each call that fitted
		}
		return nil, ctx.Err()
	}
}

func unavailable(to Addr, cause error) error {
	return code.Unavailable.Errorf("no link to %s: %v", to.Address, cause)
}

// Send implements [Network].
func (l *Links) Send(to Addr, m Method, message []byte) {
	r, meter := l.route(to, m.Lane), l.metrics.of(m)
	r.mu.Lock()
	k, down := r.link, r.down
	r.mu.Unlock()
	f := frame{kind: kindMessage, method: m.ID, payload: message, meter: meter, holds: to.Holds}
	if down != nil || len(message) > m.MaxRequest || !k.push(f, maxQueued) {
		meter.dropped.Inc()
	}
}

// Up implements [Network].
func (l *Links) Up(to Addr) bool {
	r := l.route(to, Prompt)
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.connected && r.link.reaches(to.Holds)
}

// route finds or starts a route, and notes that it is wanted.
func (l *Links) route(to Addr, lane Lane) *route {
	key := routeKey{to.Key, to.Address, lane}
	l.mu.RLock()
	r := l.routes[key]
	if r != nil {
		r.unused.Store(0)
	}
	l.mu.RUnlock()
	if r != nil {
		return r
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	if r = l.routes[key]; r != nil {
		return r
	}
	r = &route{routeKey: key, hint: make(chan struct{}, 1), link: newLink(l.ctx), calls: make(map[uint32]*call)}
	if l.ctx.Err() == nil {
		l.routes[key] = r
		l.running.Go(func() { l.maintain(r) })
	}
	return r
}

func (r *route) begin(c *call) (k *link, id uint32, alone bool, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.down != nil {
		return nil, 0, false, r.down
	}
	r.lastCall++
	r.calls[r.lastCall] = c
	return r.link, r.lastCall, len(r.calls) == 1, nil
}

// end returns the call if it was still open.
func (r *route) end(id uint32) *call {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.calls[id]
	delete(r.calls, id)
	if a := r.arriving; a != nil && a.call == id {
		a.bytes = nil
		a.socket.expected.Store(0) // nor is the rest worth a burst's buffer
	}
	return c
}

// finish gives a call its outcome, if it is still open.
func (r *route) finish(id uint32, reply []byte, err error) {
	if c := r.end(id); c != nil {
		c.reply, c.err = reply, err
		close(c.done)
	}
}

// maintain keeps a route's link up for as long as the route is wanted.
func (l *Links) maintain(r *route) {
	failures := 0
	for {
		k, began := r.link, time.Now()
		k.meant = r.id
		err := l.dial(k, r.address, &l.credentials)
		dialled := err == nil
		if dialled {
			err = l.use(r, k)
		}
		k.close(err)
		err = context.Cause(k.ctx)

		// A seed that closes a link has most likely made room for another stranger. If hundreds came
		// back unasked they would keep putting each other out, so it takes a new request to dial again.
		if dialled && r.id == (sign.PublicKey{}) && err != errSilent {
			r.unused.Store(redialTicks)
		}

		// A link that merely broke leaves the verdict to the next dial.
		lasted := dialled && time.Since(began) > maxBackoff
		r.mu.Lock()
		if r.down == nil && l.ctx.Err() == nil && err != errIdle {
			l.log.Debug("lost a link", "peer", r.address, "lane", r.lane, "why", err)
		}
		r.link, r.connected, r.down = newLink(l.ctx), false, err
		if lasted && err != errSilent {
			r.down = nil
		}
		r.mu.Unlock()

		if lasted {
			failures = 0
		} else {
			backoff := retry.Pause(minBackoff, maxBackoff, failures)
			select {
			case <-time.After(backoff - random.Duration(backoff/4)):
			case <-r.hint:
			case <-l.ctx.Done():
			}
			failures++
		}
		if l.retire(r) {
			return
		}
	}
}

// retire forgets a route that nobody wants, and with it that the peer was down.
func (l *Links) retire(r *route) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r.unused.Load() < redialTicks && l.ctx.Err() == nil {
		return false
	}
	delete(l.routes, r.routeKey)
	r.link.close(errIdle)
	return true
}

func (l *Links) dial(k *link, address string, ours *credentials) error {
	var dialer pin.Dialer // nil is TCP, with the lookup of a name outside the timeout
	if _, plain := l.sockets.(TCP); !plain {
		dialer = l.sockets.Dial
	}
	conn, err := dialer.Open(k.ctx, address, dialTimeout)
	if err != nil {
		return err
	}
	l.origins.dialled(k.meant, address, originOf(conn))
	config := pin.Client(func(sign.PublicKey) bool { return true })
	config.NextProtos = []string{protocol}
	s := &socket{Conn: conn}
	return k.handshake(s, tls.Client(s, config), true, ours)
}

// use hands out replies until the link breaks.
func (l *Links) use(r *route, k *link) error {
	r.mu.Lock()
	r.connected, r.down, r.silent, k.up = true, nil, 0, time.Now()
	r.mu.Unlock()
	l.metrics.dialled.Inc()
	defer l.metrics.dialled.Dec()
	l.running.Go(k.writeAll)
	for {
		h, err := k.readHeader()
		switch {
		case err != nil:
		case h.kind == kindPong && h.size == 0:
		case h.kind == kindReply || h.kind == kindRefusal:
			err = r.answer(k, h)
		case h.kind == kindIntroduction:
			err = k.hearFrame(h)
			l.credentials.reconsider(k)
		default:
			err = code.Malformed.Errorf("an unexpected frame of kind %d", h.kind)
		}
		if err != nil {
			return err
		}
	}
}

func (r *route) answer(k *link, h header) error {
	r.mu.Lock()
	c := r.calls[h.call]
	r.mu.Unlock()
	if c == nil {
		return k.skipPayload(h)
	}
	limit := c.maxReply
	if h.kind == kindRefusal {
		limit = maxRefusal
	}
	if int64(h.size) > int64(limit) {
		return code.TooLarge.Errorf("a reply of %d bytes is over the limit of %d", h.size, limit)
	}
	if h.size > recordSize {
		return r.gather(k, h, c.meter)
	}
	payload, err := k.readPayload(h, c.meter)
	if err != nil {
		return err
	}
	if h.kind == kindReply {
		r.finish(h.call, payload, nil)
		return nil
	}
	var why refusal
	if err := wire.Unmarshal(payload, &why); err != nil {
		return err
	}
	r.finish(h.call, nil, why.err())
	return nil
}

// gather reads a large reply record by record. If its call ends meanwhile, the rest is
// discarded, and the link stays up for the calls that wait behind it.
func (r *route) gather(k *link, h header, m *meter) error {
	a := &arrival{call: h.call, bytes: make([]byte, 0, h.size), socket: k.socket}
	r.mu.Lock()
	r.arriving = a
	if r.calls[h.call] == nil {
		a.bytes = nil
	} else {
		k.socket.expected.Store(int64(h.size) - recordSize)
	}
	r.mu.Unlock()

	record := records.Get().(*[recordSize]byte)
	defer records.Put(record)
	var err error
	for left := int(h.size); left > 0 && err == nil; {
		var n int
		n, err = io.ReadAtLeast(k, record[:min(left, recordSize)], 1)
		left -= n
		r.mu.Lock()
		if a.bytes != nil {
			a.bytes = append(a.bytes, record[:n]...)
		}
		r.mu.Unlock()
	}
	k.socket.expected.Store(0)
	m.received.Add(float64(headerSize + h.size))

	r.mu.Lock()
	reply := a.bytes
	r.arriving = nil
	r.mu.Unlock()
	if err == nil {
		r.finish(h.call, reply, nil)
	}
	return err
}

// closeIfIdle closes a link that nobody has lately wanted, and leaves the next dial to the next caller.
// It is for a peer that has fallen silent in another lane. An idle link is not probed, so it would outlive
// a partition, and if the peer wrote to it meanwhile, replies would then wait for TCP's next attempt.
func (r *route) closeIfIdle() {
	r.mu.Lock()
	defer r.mu.Unlock()
	unused := r.unused.Load()
	idle := r.connected && unused > deadTicks && len(r.calls) == 0 && r.link.backlog() == 0
	if idle && r.unused.CompareAndSwap(unused, max(unused, redialTicks)) {
		r.link.close(errIdle)
	}
}

// doubted is called at each tick. It returns the route's link when that is due a recheck,
// because it is wanted and does not seem to lead to the peer that was meant.
func (r *route) doubted() *link {
	r.mu.Lock()
	defer r.mu.Unlock()
	k := r.link
	wanted := r.connected && r.id != (sign.PublicKey{}) && r.unused.Load() < redialTicks
	if !wanted || k.rechecking.Load() || k.leadsTo(r.id, k.missed.Load()) {
		return nil
	}
	k.doubts++
	if k.doubts < recheckTicks {
		return nil
	}
	k.doubts = 0
	k.rechecking.Store(true)
	return k
}

// recheck dials a doubted link's address again, and closes the link if the right peer answers there now,
// as it does once a stale DNS name is corrected. Otherwise the link and its calls are left alone,
// since they may be of use: the peer may be starting, or be the heir to the address.
func (l *Links) recheck(r *route, k *link) {
	defer k.rechecking.Store(false)
	key := k.missed.Swap(nil)
	probe := newLink(k.ctx)
	defer probe.close(errIdle)
	if l.dial(probe, r.address, nil) != nil || !probe.leadsTo(r.id, key) || k.leadsTo(r.id, key) {
		return
	}
	// A lane that asks for no key cannot tell that its other end has stated a false ID.
	wrong := k.socket.RemoteAddr().String()
	l.mu.RLock()
	defer l.mu.RUnlock()
	for lane := range lanes {
		if other := l.routes[routeKey{r.id, r.address, lane}]; other != nil {
			other.closeIfAt(wrong)
		}
	}
}

// closeIfAt closes the route's link if its other end is at that IP address and port.
func (r *route) closeIfAt(remote string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.connected && r.link.socket.RemoteAddr().String() == remote {
		r.link.close(errMoved)
	}
}

// tick reports whether the peer has been silent for long enough to be given up.
func (r *route) tick() (silent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.calls) > 0 {
		r.unused.Store(0)
	}
	unused := r.unused.Add(1)
	switch {
	case !r.connected:
		r.silent++
	case unused > idleTicks: // whatever the peer sends
		r.link.close(errIdle)
	case r.link.socket.heard.Swap(false):
		r.silent = 0
	case unused == 1 || r.silent > 0 || r.arriving != nil:
		switch r.silent++; r.silent {
		case probeTicks:
			r.link.push(frame{kind: kindPing}, math.MaxInt)
		case deadTicks:
			r.link.close(errSilent)
		}
	}
	return r.silent >= deadTicks
}
