package client

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/random"
)

const (
	// A slow trade adds slowWeight to a gateway's score, and a prompt one takes 1 away. So a
	// gateway that is slow with more than one trade in a hundred reaches leaveAbove.
	slowWeight = 100
	leaveAbove = 2 * slowWeight
	// minStay bounds the handshakes of a Ledger for which every gateway is slow.
	minStay = time.Minute

	// spreadAbove is how many calls of one duty a Ledger has in flight before it uses all
	// gateways. A controller that sends a hundred trades a second gets there.
	spreadAbove = 16
)

// An affinity is which gateway a Ledger with few calls in flight keeps to.
//
// Such a Ledger cannot tell a slow gateway from a slow ledger. It moves on to the next gateway in either case, if
// its budget allows or another has just been prompt, because a liar could otherwise answer just before each hedge for ever.
// Gateways are never compared, so none can attract a Ledger by being quick for a while.
type affinity struct {
	mu     sync.Mutex
	origin uint64 // ranks form a ring, which is read upwards from here
	score  int    // of the gateway that is first on the ring
	moved  time.Time
}

// order returns a function that sorts gateways by preference.
func (a *affinity) order() func(x, y *gateway) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	origin := a.origin
	return func(x, y *gateway) int { return cmp.Compare(x.rank-origin, y.rank-origin) }
}

// judge scores the gateway that a quiet Ledger's trade went to first, whichever gateway ended the call and however.
func (r *race) judge(now time.Time) {
	if r.duty != saving || r.own == nil || len(r.lanes) == 1 {
		return
	}
	slowAfter := r.patience / 2
	if r.probing {
		slowAfter += r.overdue / 2
	}
	a, first := &r.ledger.affinity, r.lanes[0].gateway
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case r.began.Before(a.moved): // the trade went to a gateway that has been left
	case now.Sub(r.began) <= slowAfter:
		a.score = max(a.score-1, 0)
	case a.score+slowWeight <= leaveAbove || now.Sub(a.moved) < minStay:
		a.score = min(a.score+slowWeight, leaveAbove)
	default:
		beaten := slices.ContainsFunc(r.lanes[1:], func(l lane) bool { return l.health[saving].get().prompt.After(r.began) })
		paid := beaten || r.ledger.budget.take(1, now)
		if paid {
			a.origin, a.score, a.moved = first.rank+1, 0, now
			r.ledger.release(first)
		}
	}
}

// newRace orders the gateways, with the shunned ones last.
//
// A Ledger with few calls in flight, as a controller's is, goes first to the gateway of its affinity. So it
// mostly needs one connection, and it comes back when its own gateway does. The others come in a new
// order for each call, but for one that has just stood in or just failed.
//
// A busy one takes them at random. Of the first two, the one with fewer calls in flight leads: calls
// pile up at a gateway that stalls, so new ones turn away from it long before any is overdue.
func (m *Member) newRace(p policy, now time.Time) *race {
	all, relisted := m.ledger.listed()
	first := m.preferred(all, p.duty)
	r := m.raceOver(make([]lane, len(all)), p, now)
	r.relisted = relisted
	seen := func(i int) standing { return r.lanes[i].health[p.duty].get() }
	calls := 0
	for i, g := range all {
		r.lanes[i].gateway = g
		calls += seen(i).calls
	}
	busy := calls > spreadAbove
	if busy {
		random.Shared.Shuffle(len(all), func(i, j int) { r.lanes[i], r.lanes[j] = r.lanes[j], r.lanes[i] })
	} else {
		r.orderBy(&m.ledger.affinity, now)
		if first == nil {
			r.own = r.lanes[0].gateway
		}
	}
	fit := 0
	for i := range r.lanes {
		good := seen(i).fit() || !busy && i > 0 && now.Sub(seen(i).shunned) > orderMemory
		if !good && i == 0 && first == nil && m.ledger.budget.balance(now) >= 2 { // a probe may need a hedge, which must not be the last
			r.probing = r.lanes[0].health[p.duty].probe(now)
			good = r.probing
		}
		if good {
			r.lanes[fit], r.lanes[i] = r.lanes[i], r.lanes[fit]
			fit++
		}
	}
	if busy && fit > 1 && !r.probing && seen(1).calls < seen(0).calls {
		r.lanes[0], r.lanes[1] = r.lanes[1], r.lanes[0]
	}
	if i := slices.IndexFunc(r.lanes, func(l lane) bool { return l.gateway == first }); i > 0 {
		r.lanes[0], r.lanes[i] = r.lanes[i], r.lanes[0]
	}
	return r
}

// orderBy puts the Ledger's own gateway first, and the rest at random, led by one that is standing in.
// Failing that, one that has a connection leads, so that hedges and detours of all duties share a handshake.
// Dealers see by which gateways a slow call comes, so an order that lasted would name the member.
func (r *race) orderBy(a *affinity, now time.Time) {
	order := a.order()
	slices.SortFunc(r.lanes, func(x, y lane) int { return order(x.gateway, y.gateway) })
	rest := r.lanes[1:]
	random.Shared.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	i := slices.IndexFunc(rest, func(l lane) bool { return l.health[r.duty].get().standsIn(now) })
	if i < 0 {
		i = slices.IndexFunc(rest, func(l lane) bool { return l.connected(now) })
	}
	if i > 0 {
		rest[0], rest[i] = rest[i], rest[0]
	}
}

// connected reports whether a call of any duty has just gone to the gateway, and none has found fault with it.
func (g *gateway) connected(now time.Time) (called bool) {
	for d := range g.health {
		s := g.health[d].get()
		if !s.fit() {
			return false
		}
		called = called || s.calls > 0 || now.Sub(s.ended) < orderMemory
	}
	return called
}
