package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/wire"
)

// An allowance bounds what one accepted link may have in hand.
type allowance struct {
	calls        int
	requestBytes int
	replyBytes   int // waiting to be written
}

var (
	forPeers     = allowance{calls: 512, requestBytes: 64 << 20, replyBytes: 64 << 20}
	forStrangers = allowance{calls: 4, requestBytes: 64 << 10, replyBytes: 1 << 20}
)

// Past these bounds the oldest link of the kind makes way, so that squatting
// keeps nobody out.
const (
	maxHandshakes = 1024
	maxStrangers  = 32
	maxLinksOfKey = 2 * int(lanes) // a peer may redial before its old links are seen to be dead
)

// Hundreds of peers may lie, so their allowances must not add up. Each time that
// so many bytes have been answered, the replies that wait are cut back to a bound.
const (
	maxUnread   = 256 << 20
	reviewEvery = 16 << 20
)

// replyLinger is time enough to answer the other calls that came in one packet.
const replyLinger = 2 * time.Millisecond

var (
	errEvicted = errors.New("too many links of its kind")
	errUnread  = errors.New("it asks and does not read the answers")
)

type service struct {
	Method
	handle Handler
	meter  *meter
}

// A guest is the answering side of a link.
type guest struct {
	*link
	key      sign.PublicKey // set with known, under the lock of Links
	known    atomic.Bool    // the handshake is over
	stranger atomic.Bool    // as of its last request
	busy     atomic.Bool    // the reader is within a frame, and cannot see a ping
	idle     atomic.Int32   // ticks since the last whole frame
	drained  atomic.Int64   // Links.replied, when a reply last found none waiting

	callsMu sync.Mutex
	calls   map[uint32]context.CancelFunc
	held    int // bytes of the requests in calls
}

// Handle implements [Network].
func (l *Links) Handle(m Method, h Handler) {
	l.services[m.ID].Store(&service{m, h, l.metrics.of(m)})
}

// Admit implements [Network].
func (l *Links) Admit(admit func(sign.PublicKey) bool) { l.admit.Store(&admit) }

func (l *Links) admits(key sign.PublicKey) bool {
	admit := l.admit.Load()
	return admit != nil && (*admit)(key)
}

func (l *Links) accept(config *tls.Config) {
	for l.ctx.Err() == nil {
		conn, err := l.listener.Accept()
		if err != nil {
			if l.ctx.Err() == nil {
				l.log.Warn("cannot accept a link", "error", err)
				time.Sleep(100 * time.Millisecond) // most likely out of descriptors
			}
			continue
		}
		g := &guest{link: newLink(l.ctx), calls: make(map[uint32]context.CancelFunc)}
		l.mu.Lock()
		l.guests = append(l.guests, g)
		l.evict(maxHandshakes, func(o *guest) bool { return !o.known.Load() })
		l.mu.Unlock()
		l.running.Go(func() {
			g.close(l.host(g, conn, config))
			l.log.Debug("an accepted link ended", "peer", conn.RemoteAddr(), "why", context.Cause(g.ctx))
			l.mu.Lock()
			defer l.mu.Unlock()
			l.guests = slices.DeleteFunc(l.guests, func(o *guest) bool { return o == g })
		})
	}
}

// evict closes all but the newest keep links of a kind.
func (l *Links) evict(keep int, of func(*guest) bool) {
	for _, g := range slices.Backward(l.guests) {
		if of(g) {
			if keep--; keep < 0 {
				g.close(errEvicted)
			}
		}
	}
}

// host serves a link until it breaks.
func (l *Links) host(g *guest, conn net.Conn, config *tls.Config) error {
	s := &socket{Conn: conn}
	key, err := g.handshake(s, tls.Server(s, config))
	if err != nil {
		return err
	}
	l.welcome(g, key)
	l.metrics.accepted.Inc()
	defer l.metrics.accepted.Dec()
	l.running.Go(g.writeAll)
	for g.ctx.Err() == nil {
		h, err := g.readHeader()
		g.busy.Store(true)
		switch {
		case err != nil:
		case h.kind == kindMessage || h.kind == kindCall:
			err = l.serve(g, h)
		case h.kind == kindCancel && h.size == 0:
			g.cancel(h.call)
		case h.kind == kindPing && h.size == 0:
			g.pong()
		default:
			err = code.Malformed.Errorf("an unexpected frame of kind %d", h.kind)
		}
		if err != nil {
			return err
		}
		g.busy.Store(false)
		g.idle.Store(0)
	}
	return nil
}

func (l *Links) welcome(g *guest, key sign.PublicKey) {
	// Before Admit is set the process is still starting, and its peers must not evict each other.
	g.stranger.Store(l.admit.Load() != nil && !l.admits(key))
	l.mu.Lock()
	defer l.mu.Unlock()
	g.key = key
	g.known.Store(true)
	l.evict(maxStrangers, func(o *guest) bool { return o.stranger.Load() })
	l.evict(maxLinksOfKey, func(o *guest) bool { return o.key == key })
	for _, r := range l.routes {
		if r.Key == key {
			select {
			case r.hint <- struct{}{}:
			default:
			}
		}
	}
}

// serve reads one request and has it handled. An error ends the link.
func (l *Links) serve(g *guest, h header) error {
	s, admitted, allowed := l.services[h.method].Load(), l.admits(g.key), forPeers
	if g.stranger.Store(!admitted); !admitted {
		allowed = forStrangers
	}
	var refused error
	switch {
	case s == nil:
		refused = code.Unavailable.Errorf("method %d is not served here", h.method)
	case !admitted && !s.Public:
		refused = code.Unauthenticated.Errorf("%s is not open to the key %s", s.Name, g.key)
	case int64(h.size) > int64(s.MaxRequest), !admitted && h.size > uint32(allowed.requestBytes):
		refused = code.TooLarge.Errorf("%s: a request of %d bytes is over the limit", s.Name, h.size)
	case h.kind == kindCall && !g.hasRoom(int(h.size), allowed):
		refused = code.Overloaded.After(50*time.Millisecond, "%s: too many calls at once", s.Name)
	}
	if refused != nil {
		l.metrics.refused.WithLabelValues(string(code.Of(refused))).Inc()
		if h.kind == kindCall {
			g.refuse(h, refused, allowed)
		}
		return g.skipPayload(h)
	}

	request, err := g.readPayload(h, s.meter)
	if err != nil {
		return err
	}
	if h.kind == kindMessage {
		if _, err := s.handle(g.ctx, g.key, request); err != nil {
			l.log.Debug("refused a message", "method", s.Name, "from", g.key, "error", err)
		}
		return nil
	}
	ctx, ok := g.begin(h)
	if !ok {
		return code.Replayed.Errorf("call %d is already open", h.call)
	}
	l.running.Go(func() { l.answer(ctx, g, s, h, request, allowed) })
	return nil
}

func (l *Links) answer(ctx context.Context, g *guest, s *service, h header, request []byte, allowed allowance) {
	reply, err := s.handle(ctx, g.key, request)
	abandoned := ctx.Err() != nil
	f := frame{kind: kindReply, call: h.call, payload: reply, meter: s.meter}
	if last := g.end(h); !last {
		f.linger = min(s.Linger, replyLinger)
	}
	l.account(g, f.weight())
	switch {
	case abandoned:
	case err != nil:
		if code.Of(err) == code.Internal {
			l.log.Warn("failed to answer a call", "method", s.Name, "from", g.key, "error", err)
		}
		g.refuse(h, err, allowed)
	case len(reply) > s.MaxReply:
		g.refuse(h, code.TooLarge.Errorf("%s: a reply of %d bytes is over the limit of %d", s.Name, len(reply), s.MaxReply), allowed)
	case !g.push(f, allowed.replyBytes):
		g.refuse(h, code.Overloaded.After(100*time.Millisecond, "%s: too many replies are waiting", s.Name), allowed)
	}
}

// account counts a reply that is about to be queued. If too much is unread, the
// links that have had a queue for longest are closed.
func (l *Links) account(to *guest, bytes int) {
	replied := l.replied.Add(int64(bytes))
	if to.backlog() == 0 {
		to.drained.Store(replied)
	}
	if replied/reviewEvery == (replied-int64(bytes))/reviewEvery {
		return
	}
	type queue struct {
		*guest
		bytes int
		since int64
	}
	var queues []queue
	l.mu.RLock()
	for _, g := range l.guests {
		if bytes := g.backlog(); bytes > 0 && g.ctx.Err() == nil {
			queues = append(queues, queue{g, bytes, g.drained.Load()})
		}
	}
	l.mu.RUnlock()
	slices.SortFunc(queues, func(a, b queue) int { return cmp.Compare(b.since, a.since) })
	unread := 0
	for _, q := range queues {
		if unread += q.bytes; unread > maxUnread {
			q.close(errUnread)
		}
	}
}

func (g *guest) refuse(h header, err error, allowed allowance) {
	f := frame{kind: kindRefusal, call: h.call, payload: wire.Marshal(refusalOf(err))}
	if !g.push(f, 2*allowed.replyBytes) {
		g.close(errUnread)
	}
}

// hasRoom always lets a lone call in, whatever its size.
func (g *guest) hasRoom(size int, allowed allowance) bool {
	g.callsMu.Lock()
	defer g.callsMu.Unlock()
	return g.backlog() < allowed.replyBytes &&
		(len(g.calls) == 0 || len(g.calls) < allowed.calls && g.held+size <= allowed.requestBytes)
}

func (g *guest) begin(h header) (context.Context, bool) {
	g.callsMu.Lock()
	defer g.callsMu.Unlock()
	if g.calls[h.call] != nil {
		return nil, false
	}
	ctx, cancel := context.WithCancel(g.ctx)
	g.calls[h.call] = cancel
	g.held += int(h.size)
	return ctx, true
}

func (g *guest) end(h header) (last bool) {
	g.callsMu.Lock()
	defer g.callsMu.Unlock()
	g.calls[h.call]()
	delete(g.calls, h.call)
	g.held -= int(h.size)
	return len(g.calls) == 0
}

// cancel leaves the call counted until its handler returns.
func (g *guest) cancel(call uint32) {
	g.callsMu.Lock()
	defer g.callsMu.Unlock()
	if cancel := g.calls[call]; cancel != nil {
		cancel()
	}
}

// pong is needless if anything else is on its way.
func (g *guest) pong() { g.push(frame{kind: kindPong}, 0) }

func (g *guest) tick() {
	switch {
	case !g.known.Load():
	case g.idle.Add(1) > 2*idleTicks:
		g.close(errIdle)
	case g.busy.Load():
		g.pong()
	}
}
