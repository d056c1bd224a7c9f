package client

import (
	"slices"
	"sync"
	"time"
)

// windows holds a member's congestion window at each gateway, for calls of one duty. When a gateway sheds a call,
// the member's others wait as long as it asks, and then half as many go ahead. Each answer makes room for one
// more, as when TCP starts. A liar can so hold back only what would have gone to itself.
//
// They belong to a member, and not to a process, so that one member's excess never holds up another.
type windows struct {
	admitting sync.Mutex // held from opensAt to begin, so that calls which wake together do not take the same place

	mu    sync.Mutex
	at    map[*gateway]*window
	freed chan struct{} // wakes the first of the calls that are queued
	head  chan struct{} // a lock, which that call holds
}

// A window bounds a member's calls in flight at one gateway.
type window struct {
	calls    int
	size     int   // zero until the gateway first sheds a call, which means no bound
	shed     error // why it last did so
	sheds    int   // in a row
	resumeAt time.Time
	calledAt time.Time
}

// lock locks the windows, and returns the one at g.
func (ws *windows) lock(g *gateway) *window {
	ws.mu.Lock()
	if ws.at == nil {
		ws.at, ws.freed, ws.head = make(map[*gateway]*window), make(chan struct{}, 1), make(chan struct{}, 1)
	}
	if ws.at[g] == nil {
		ws.at[g] = new(window)
	}
	return ws.at[g]
}

// opensAt returns when g may be given a call unless one ends first, and why not before.
// A full window lets a call through in each Patience, since those that fill it may be stuck.
func (ws *windows) opensAt(g *gateway, patience time.Duration) (time.Time, error) {
	w := ws.lock(g)
	defer ws.mu.Unlock()
	if w.size == 0 || w.calls < w.size {
		return w.resumeAt, w.shed
	}
	return later(w.resumeAt, w.calledAt.Add(patience)), w.shed
}

// shedding reports whether g has shed a call, and served none since.
func (ws *windows) shedding(g *gateway) bool {
	w := ws.lock(g)
	defer ws.mu.Unlock()
	return w.sheds > 0
}

// paces reports whether g has ever shed a call.
func (ws *windows) paces(g *gateway) bool {
	w := ws.lock(g)
	defer ws.mu.Unlock()
	return w.size > 0
}

// backlogged reports whether calls are queued behind closed windows.
func (ws *windows) backlogged() bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return len(ws.head) > 0
}

func (ws *windows) begin(g *gateway, now time.Time) {
	w := ws.lock(g)
	defer ws.mu.Unlock()
	w.calls++
	w.calledAt = now
}

// end takes the outcome of an attempt at g.
func (ws *windows) end(g *gateway, err error, backoff func(int, error) time.Duration, now time.Time) {
	w := ws.lock(g)
	defer ws.mu.Unlock()
	w.calls--
	switch {
	case shed(err):
		w.size, w.shed = max(w.calls/2, 1), err
		if !now.Before(w.resumeAt) { // calls that are shed together count as one
			w.resumeAt = now.Add(backoff(w.sheds, err))
			w.sheds++
		}
		return
	case err == nil && w.size > 0:
		w.size++
		w.sheds = 0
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

func later(x, y time.Time) time.Time {
	if y.After(x) {
		return y
	}
	return x
}
