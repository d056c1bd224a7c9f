package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/stack"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
)

// Past these bounds the host with most links of the kind loses its oldest, so that
// neither squatting nor redialling keeps anybody out.
const (
	maxHandshakes = 1024           // besides maxLinksOfKey from each known origin
	maxStrangers  = 32             // from known origins with over maxLinksOfKey, and as many from other such
	maxUnknown    = 1024           // strangers from unknown origins, in all
	maxLinksOfKey = 2 * int(lanes) // a peer may redial before its old links are seen to be dead

	maxWhileStarting = 1024 // before Admit is set, when any ID can be stated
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
	number  uint64                 // in the order of arrival
	origin  netip.Prefix           // its host, or under IPv6 its network
	caller  atomic.Pointer[Caller] // as last judged; nil during the handshake
	busy    atomic.Bool            // the reader is within a frame, and cannot see a ping
	idle    atomic.Int32           // ticks since the last whole frame
	drained atomic.Int64           // Links.replied, when a frame last found none waiting

	callsMu sync.Mutex
	calls   map[uint32]context.CancelFunc
	held    int // bytes of the requests in calls
}

// Handle implements [Network].
func (l *Links) Handle(m Method, h Handler) {
	l.services[m.ID].Store(&service{m, h, l.metrics.of(m)})
}

// Admit implements [Network].
func (l *Links) Admit(admit func(Party) Standing) { l.admit.Store(&admit) }

func (l *Links) accept(config *tls.Config) {
	for number := uint64(0); l.ctx.Err() == nil; number++ {
		conn, err := l.listener.Accept()
		if err != nil {
			if l.ctx.Err() == nil {
				l.log.Warn("cannot accept a link", "error", err)
				time.Sleep(100 * time.Millisecond) // most likely out of descriptors
			}
			continue
		}
		g := &guest{link: newLink(l.ctx), number: number, origin: originOf(conn), calls: make(map[uint32]context.CancelFunc)}
		l.door.Lock()
		l.guests.Store(new(append(l.hosted(), g)))
		l.evictHandshakes()
		l.door.Unlock()
		l.running.Go(func() {
			g.drop(l.host(g, conn, config))
			l.log.Debug("an accepted link ended", "peer", conn.RemoteAddr(), "why", context.Cause(g.ctx))
			l.door.Lock()
			defer l.door.Unlock()
			l.guests.Store(new(slices.DeleteFunc(slices.Clone(l.hosted()), func(o *guest) bool { return o == g })))
		})
	}
}

// hosted returns the accepted links, oldest first. It waits for no lock, since
// replies pile up for as long as a review waits.
func (l *Links) hosted() []*guest { return *l.guests.Load() }

// evictHandshakes neither counts nor closes the oldest few handshakes of each known origin, so no
// flood from other addresses can end them.
func (l *Links) evictHandshakes() {
	known, spared := l.origins.now(), make(map[netip.Prefix]int)
	l.evict(maxHandshakes, func(o *guest) bool {
		if o.caller.Load() != nil {
			return false
		}
		if known[o.origin] && spared[o.origin] < maxLinksOfKey {
			spared[o.origin]++
			return false
		}
		return true
	})
}

// evictStrangers keeps the strangers from known origins, such as a node that is locked out, apart from
// the rest. It trims both kinds, since an origin may have changed its kind. An origin with few links
// loses one only to a flood from over a hundred others, and never if it is known.
func (l *Links) evictStrangers() {
	known, held := l.origins.now(), make(map[netip.Prefix]int)
	for _, g := range l.hosted() {
		if g.ctx.Err() == nil && g.is(Caller{}) {
			held[g.origin]++
		}
	}
	for _, kind := range []bool{false, true} {
		l.evict(maxStrangers, func(o *guest) bool {
			return o.is(Caller{}) && known[o.origin] == kind && held[o.origin] > maxLinksOfKey
		})
	}
	l.evict(maxUnknown, func(o *guest) bool { return o.is(Caller{}) && !known[o.origin] })
}

// evict closes all but keep links of a kind, each time the oldest of the origin that has most. Up to
// maxLinksOfKey count as equally few. Otherwise, beside squatters with a link each, a caller that
// uses two lanes would displace its own. It asks of about each open link once, oldest first.
func (l *Links) evict(keep int, of func(*guest) bool) {
	var open []*guest
	for _, g := range l.hosted() {
		if g.ctx.Err() == nil && of(g) {
			open = append(open, g)
		}
	}
	if len(open) <= keep {
		return
	}
	held := make(map[netip.Prefix]int)
	for _, g := range open {
		held[g.origin]++
	}
	crowd := func(g *guest) int { return max(held[g.origin], maxLinksOfKey) }
	for len(open) > keep {
		g := slices.MaxFunc(open, func(a, b *guest) int { return crowd(a) - crowd(b) }) // the first of equals
		g.close(errEvicted)
		held[g.origin]--
		open = slices.DeleteFunc(open, func(o *guest) bool { return o == g })
	}
}

// host serves a link until it breaks.
func (l *Links) host(g *guest, conn net.Conn, config *tls.Config) error {
	s := &socket{Conn: conn}
	if err := g.handshake(s, tls.Server(s, config), false, &l.credentials); err != nil {
		return err
	}
	l.redial(l.judge(g).Key)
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
			l.pong(g)
		case h.kind == kindIntroduction:
			err = g.hearFrame(h)
		default:
			err = code.Malformed.Errorf("an unexpected frame of kind %d", h.kind)
		}
		if err != nil {
			return err
		}
		g.busy.Store(false)
		g.idle.Store(0)
		if g.caller.Load().Standing != Insider {
			runtime.Gosched() // one frame a turn, or a vote would wait for thousands of time slices
		}
	}
	return nil
}

// judge returns who a guest is now. If that has changed, the guest takes its place among
// the links of its new kind, and displaces no link of another.
//
// Before Admit is set the process is still starting. Its peers must not evict each other then,
// so each takes its place by the ID that it states. Nothing proves that ID, so each is a stranger.
func (l *Links) judge(g *guest) Caller {
	party, admit := g.other.Load().Party, l.admit.Load()
	from := Caller{Key: party.ID, Standing: Outsider}
	if admit != nil {
		from.Standing = (*admit)(party)
	}
	if from.Standing == Stranger {
		from = Caller{}
	}
	if !g.is(from) {
		l.door.Lock()
		defer l.door.Unlock()
		g.caller.Store(new(from))
		if from.Standing == Stranger {
			l.evictStrangers()
			return from
		}
		l.evict(maxLinksOfKey, func(o *guest) bool { return o.is(from) })
		if admit == nil {
			l.evict(maxWhileStarting, func(o *guest) bool { return o.caller.Load() != nil })
		} else {
			l.origins.proved(from.Key, g.origin)
		}
	}
	if admit == nil {
		return Caller{}
	}
	return from
}

func (g *guest) is(from Caller) bool {
	caller := g.caller.Load()
	return caller != nil && *caller == from
}

// redial has the routes to a peer that has just called dial again without waiting.
func (l *Links) redial(id sign.PublicKey) {
	if id == (sign.PublicKey{}) {
		return
	}
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, r := range l.routes {
		if r.id == id {
			select {
			case r.hint <- struct{}{}:
			default:
			}
		}
	}
}

// serve reads one request and has it handled. An error ends the link.
func (l *Links) serve(g *guest, h header) error {
	s, from := l.services[h.method].Load(), l.judge(g)
	allowed := l.allowanceOf(from.Standing)
	insider := from.Standing == Insider
	var refused error
	switch {
	case s == nil:
		refused = code.Unavailable.Errorf("method %d is not served here", h.method)
	case from.Standing == Stranger && !s.Public:
		refused = code.Unauthenticated.Errorf("%s is not open to strangers", s.Name)
	case int64(h.size) > int64(s.MaxRequest), h.size > uint32(allowed.requestBytes):
		refused = code.TooLarge.Errorf("%s: a request of %d bytes is over the limit", s.Name, h.size)
	case h.kind == kindCall && !g.hasRoom(int(h.size), allowed),
		h.kind == kindCall && insider && !l.insiders.fits(sender{from, s.Lane}, int(h.size)):
		refused = code.Overloaded.After(50*time.Millisecond, "%s: too many calls at once", s.Name)
	}
	if refused != nil {
		l.metrics.refused.WithLabelValues(string(code.Of(refused))).Inc()
		if h.kind == kindCall {
			l.refuse(g, h, refused, allowed)
		}
		return g.skipPayload(h)
	}

	lane, large := sender{from, s.Lane}, insider && h.size > recordSize
	if large {
		if !l.insiders.begin(lane, g) {
			return errSuperseded
		}
		defer l.insiders.finish(lane, g)
	}
	request, err := g.readPayload(h, s.meter)
	if err != nil {
		return err
	}
	if h.kind == kindMessage {
		if _, err := s.handle(g.ctx, from, request); err != nil {
			l.log.Debug("refused a message", "method", s.Name, "from", from.Key, "error", err)
		}
		return nil
	}
	ctx, ok := g.begin(h)
	if !ok {
		return code.Replayed.Errorf("call %d is already open", h.call)
	}
	// As open calls, large messages would pile up. A stranger's would go on waiting
	// after its link had proved a key, and so had made room for another stranger.
	if s.MaxReply == 0 && (large || from.Standing == Stranger) {
		l.answer(ctx, g, from, s, h, request, allowed)
		return nil
	}
	open := &l.open[from.Standing]
	open.Add(1)
	end := func() {}
	if insider {
		end = l.insiders.count(lane, len(request))
	}
	l.running.Go(func() {
		defer open.Add(-1)
		stack.Grow()
		defer end()
		l.answer(ctx, g, from, s, h, request, allowed)
	})
	return nil
}

func (l *Links) answer(ctx context.Context, g *guest, from Caller, s *service, h header, request []byte, allowed allowance) {
	reply, err := s.handle(ctx, from, request)
	abandoned := ctx.Err() != nil
	f := frame{kind: kindReply, call: h.call, payload: reply, meter: s.meter}
	if last := g.end(h); !last {
		f.linger = min(s.Linger, replyLinger)
	}
	switch {
	case abandoned:
	case err != nil:
		if code.Of(err) == code.Internal {
			l.log.Warn("failed to answer a call", "method", s.Name, "from", from.Key, "error", err)
		}
		l.refuse(g, h, err, allowed)
	case len(reply) > s.MaxReply:
		l.refuse(g, h, code.TooLarge.Errorf("%s: a reply of %d bytes is over the limit of %d", s.Name, len(reply), s.MaxReply), allowed)
	case !l.reply(g, f, allowed.replyBytes):
		l.refuse(g, h, code.Overloaded.After(100*time.Millisecond, "%s: too many replies are waiting", s.Name), allowed)
	}
}

// reply queues a frame, unless that would take the queue past limit.
func (l *Links) reply(g *guest, f frame, limit int) bool {
	if g.ctx.Err() != nil {
		return true
	}
	l.account(g, f.weight())
	return g.push(f, limit)
}

func (l *Links) refuse(g *guest, h header, err error, allowed allowance) {
	f := frame{kind: kindRefusal, call: h.call, payload: wire.Marshal(refusalOf(err))}
	if !l.reply(g, f, 2*allowed.replyBytes) {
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

// cancel takes back a call's reply if that is still queued. Otherwise the call stays counted until its handler returns.
func (g *guest) cancel(call uint32) {
	g.withdraw(call)
	g.callsMu.Lock()
	defer g.callsMu.Unlock()
	if cancel := g.calls[call]; cancel != nil {
		cancel()
	}
}

// pong is needless if anything else is on its way.
func (l *Links) pong(g *guest) { l.reply(g, frame{kind: kindPong}, 0) }

func (l *Links) tick(g *guest) {
	if g.caller.Load() == nil {
		return
	}
	l.judge(g) // standing ends with the key, also on a link that is quiet
	switch {
	case g.idle.Add(1) > 2*idleTicks:
		g.close(errIdle)
	case g.busy.Load():
		l.pong(g)
	}
}
