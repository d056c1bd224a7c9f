package failover

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/monotonic"
)

// windows holds a member's congestion window at each gateway, for calls of one duty. When a gateway sheds a call,
// the member's others wait as long as it asks, and then half as many go ahead. Each answer makes room for one
// more, as when TCP starts. A liar can so hold back only what would have gone to itself.
//
// They belong to a member, and not to a process, so that one member's excess never holds up another.
type windows struct {
	mu        sync.Mutex // which a race holds while it decides, so that calls that wake together do not take the same place
	at        map[*Gateway]*window
	detour    detour
	starvesAt time.Time // zero unless a gateway has pleaded overload since a call was last served

	freed chan struct{} // wakes the first of the calls that are queued
	head  chan struct{} // a lock, which that call holds
}

// A window bounds a member's calls in flight at one gateway.
type window struct {
	calls    int
	size     int   // zero until the gateway first sheds a call or is a detour, which means no bound
	shed     error // why it last shed one
	sheds    int   // in a row
	resumeAt time.Time
	calledAt time.Time
	leftAt   time.Time // when the last attempt to end was abandoned, or zero if it was answered
	triedAt  time.Time // when it last pleaded overload or became the detour; zero if it has served a call since
}

// of returns the window at g. The caller holds mu.
func (ws *windows) of(g *Gateway) *window {
	if ws.at == nil {
		ws.at, ws.freed, ws.head = make(map[*Gateway]*window), make(chan struct{}, 1), make(chan struct{}, 1)
	}
	if ws.at[g] == nil {
		ws.at[g] = new(window)
	}
	return ws.at[g]
}

// opensAt returns when the gateway may be given a call unless one ends first.
// A full window lets a call through in each Patience, since those that fill it may be stuck.
//
// The place of an abandoned attempt goes to a new call. Otherwise a backlog would send only calls that are about to time out.
func (w *window) opensAt(r *race) time.Time {
	if w.size == 0 || w.calls < w.size && !r.began.Before(w.leftAt) {
		return w.resumeAt
	}
	return monotonic.Later(w.resumeAt, w.calledAt.Add(r.patience))
}

// backlogged reports whether calls are queued behind closed windows.
func (ws *windows) backlogged() bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return len(ws.head) > 0
}

// end takes the outcome of an attempt at g. The caller holds mu.
func (ws *windows) end(g *Gateway, err error, b *Budget, now time.Time) {
	w := ws.of(g)
	w.calls, w.leftAt = w.calls-1, time.Time{}
	if code.Of(err) == code.Overloaded {
		w.triedAt, ws.starvesAt = now, cmp.Or(ws.starvesAt, now.Add(b.jittered(starvedAfter*b.patience)))
	}
	switch {
	case Shed(err):
		w.size, w.shed = max(w.calls/2, 1), err
		if !now.Before(w.resumeAt) { // calls that are shed together count as one
			w.resumeAt = now.Add(b.backoff(w.sheds, err))
			w.sheds++
		}
		return
	case err == errAbandoned:
		w.leftAt = now
	case err == ErrAgain:
	case g == ws.detour.gateway && err != nil && !declined(err): // it is not full, so its turn lasts only as long as a redial's wait
		w.sheds, ws.detour = 0, detour{moved: ws.detour.moved.Add(-(detourTurn - 1) * b.patience)}
	case g == ws.detour.gateway || err == nil && !ws.detour.inTurn(b.patience, now):
		w.sheds, ws.detour.gateway = 0, nil
	default:
		w.sheds = 0
	}
	if err == nil {
		w.triedAt, ws.starvesAt = time.Time{}, time.Time{}
	}
	if err == nil && w.size > 0 {
		w.size++
	}
	if w.calls < w.size {
		select {
		case ws.freed <- struct{}{}:
		default:
		}
	}
}

// queue returns a channel if the call is idle behind a closed window, and another such call may be ahead of it. It must
// then send on that channel, and set first, before it looks again. Only the first of a member's backlog so keeps a timer.
func (r *race) queue() chan<- struct{} {
	switch {
	case !r.refused.IsZero(), slices.ContainsFunc(r.lanes, func(l lane) bool { return l.running }), !r.heldByWindow:
		r.leaveQueue()
	case !r.first:
		return r.windows.head
	}
	return nil
}

func (r *race) leaveQueue() {
	if r.first {
		<-r.windows.head
		r.first = false
	}
}
