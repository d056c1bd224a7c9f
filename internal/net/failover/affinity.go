package failover

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/monotonic"
	"tidewater.example/sealed/internal/base/random"
)

const (
	// A slow trade adds slowWeight to a gateway's score, and a prompt one takes 1 away. So a
	// gateway that is slow with more than one trade in a hundred reaches leaveAbove.
	slowWeight = 100
	leaveAbove = 2 * slowWeight
	// minStay bounds the handshakes of a Pool for which every gateway is slow.
	minStay = time.Minute

	// spreadAbove is how many calls of one duty a Pool has in flight before it uses all
	// gateways. A controller that sends a hundred trades a second gets there.
	spreadAbove = 16
)

// An affinity is which gateway a Pool with few calls in flight keeps to.
//
// Such a Pool cannot tell a slow gateway from a slow ledger. It moves on to the next gateway in either case, if
// its budget allows or another has just been prompt, because a liar could otherwise answer just before each hedge for ever.
// Gateways are never compared, so none can attract a Pool by being quick for a while.
//
// A liar can have every token spent on hedges that come to nothing. So a Pool that cannot move holds a trial now and then:
// one call goes first to another gateway, as a fallback, and the Pool stays there if that serves it. A full gateway declines the dial.
//
// A gateway that is silent is left at once, for the one that has served the call. Trials then go to the
// silent one until it serves again, so that members are spread evenly after an outage as before it. See absence.
type affinity struct {
	mu     sync.Mutex
	origin uint64         // ranks form a ring, which is read upwards from here
	steps  [duties]grudge // against the gateway that is first on the ring
	moved  time.Time

	untried uint64    // where on the ring the next trial's gateway is sought
	tried   time.Time // when the last trial began

	absence
}

// A grudge is what a gateway has earned in one step of the trades, which promptness in another does not make up for.
type grudge struct {
	score    int
	since    time.Time // when the score was last zero
	trialDue bool
}

// ringFrom returns a function that sorts gateways by their ranks, from one on.
func ringFrom(rank uint64) func(x, y *Gateway) int {
	return func(x, y *Gateway) int { return cmp.Compare(x.rank-rank, y.rank-rank) }
}

// order returns a function that sorts gateways by preference.
func (a *affinity) order() func(x, y *Gateway) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return ringFrom(a.origin)
}

// slowAfter returns how long a call may take before it counts against its gateway, or zero if it is no step of a trade.
func (r *race) slowAfter() (limit time.Duration) {
	switch r.Duty {
	case Saving:
		limit = r.patience / 2
	case Proving: // which waits for no batch and no block
		limit = r.patience / 4
	default:
		return 0
	}
	if r.probing {
		limit += r.overdue / 2
	}
	return limit
}

// judge scores the gateway that a step of a quiet Pool's trade went to first, whichever gateway ended the call and however.
func (r *race) judge(now time.Time) {
	slowAfter := r.slowAfter()
	if r.own == nil || len(r.lanes) == 1 || slowAfter == 0 && r.refuge == nil {
		return
	}
	a, first := &r.pool.affinity, r.lanes[0].Gateway
	a.mu.Lock()
	defer a.mu.Unlock()
	g := &a.steps[r.Duty]
	switch {
	case r.began.Before(a.moved): // the trade went to a gateway that has been left
	case r.trial && !first.health[r.Duty].get().won.Before(r.began):
		r.move(r.own, first.rank, now)
	case r.trial && first == a.home: // its silence says nothing of the Pool's own gateway
	case r.refuge != nil && first == r.own:
		home, stayed := cmp.Or(a.home, first), now.Sub(a.moved)
		r.move(first, r.refuge.rank, now)
		a.leave(home, stayed, now, r.pool.Budget.jittered)
	case slowAfter == 0:
	case now.Sub(r.began) <= slowAfter:
		g.score = max(g.score-1, 0)
	case g.score == 0:
		g.score, g.since = slowWeight, r.began
	case g.score+slowWeight <= leaveAbove:
		g.score += slowWeight
	case now.Sub(a.moved) >= minStay && r.payToLeave(now):
		r.move(first, first.rank+1, now)
	default:
		g.score, g.trialDue = leaveAbove, r.callsForTrial(now)
	}
}

// callsForTrial reports whether a gateway that the Pool cannot pay to leave has had its time. The caller holds the affinity's mu.
func (r *race) callsForTrial(now time.Time) bool {
	a, gap := &r.pool.affinity, minStay/2
	if r.nothingServed() {
		if first := &r.lanes[0]; !first.running || first.err != nil { // detours and redials go on from one that has answered
			return false
		}
		gap = starvedAfter * r.patience
	}
	return now.Sub(a.moved) >= 2*gap && now.Sub(monotonic.Later(a.steps[r.Duty].since, a.tried)) >= r.pool.Budget.jittered(gap)
}

// payToLeave takes a token, unless another gateway has been prompt during the call. It reports whether the Pool may move.
func (r *race) payToLeave(now time.Time) bool {
	beaten := slices.ContainsFunc(r.lanes[1:], func(l lane) bool { return l.health[r.Duty].get().prompt.After(r.began) })
	return beaten || r.pool.Budget.Take(1, now)
}

// move has the Pool leave a gateway for the first one from a rank on. The caller holds the affinity's mu.
func (r *race) move(from *Gateway, to uint64, now time.Time) {
	a := &r.pool.affinity
	a.origin, a.untried, a.steps, a.moved = to, to, [duties]grudge{}, now
	a.home = nil
	r.pool.Release(from)
}

// holdTrial puts another gateway first, if a trial is due. Each has its turn, so liars cannot keep the trials to themselves.
func (r *race) holdTrial() {
	a := &r.pool.affinity
	a.mu.Lock()
	defer a.mu.Unlock()
	home := slices.IndexFunc(r.lanes, func(l lane) bool { return l.Gateway == a.home })
	if home > 0 && r.slowAfter() > 0 && !r.began.Before(a.returnAt) {
		a.tryHome(r.began, r.pool.Budget.jittered)
		r.tryFirst(home)
		return
	}
	if !a.steps[r.Duty].trialDue || len(r.lanes) == 1 {
		return
	}
	order, next := ringFrom(a.untried), 1
	for i := 2; i < len(r.lanes); i++ {
		if order(r.lanes[i].Gateway, r.lanes[next].Gateway) < 0 {
			next = i
		}
	}
	r.tryFirst(next)
	a.untried, a.tried = r.lanes[0].rank+1, r.began
	for d := range a.steps {
		a.steps[d].trialDue = false
	}
}

// tryFirst makes the call a trial of a lane's gateway. The one that was first comes second.
func (r *race) tryFirst(i int) {
	r.lanes[1], r.lanes[i] = r.lanes[i], r.lanes[1]
	r.lanes[0], r.lanes[1] = r.lanes[1], r.lanes[0]
	r.trial, r.probing = true, false
}

// newRace orders the gateways, with the shunned ones last.
//
// A Pool with few calls in flight, as a controller's is, goes first to the gateway of its affinity. So it
// mostly needs one connection, and it comes back when its own gateway does. The others come in a new
// order for each call, but for one that has just stood in or just failed.
//
// A busy one takes them at random. Of the first two, the one with fewer calls in flight leads: calls
// pile up at a gateway that stalls, so new ones turn away from it long before any is overdue.
func (m *Caller) newRace(p Policy, now time.Time) *race {
	all, relisted := m.pool.listed()
	first := m.preferred(all, p.Duty)
	r := m.raceOver(make([]lane, len(all)), p, now)
	r.relisted = relisted
	seen := func(i int) standing { return r.lanes[i].health[p.Duty].get() }
	calls := 0
	for i, g := range all {
		r.lanes[i].Gateway = g
		calls += seen(i).calls
	}
	busy := calls > spreadAbove
	if busy {
		random.Shared.Shuffle(len(all), func(i, j int) { r.lanes[i], r.lanes[j] = r.lanes[j], r.lanes[i] })
	} else {
		r.orderBy(&m.pool.affinity, now)
		if first == nil {
			r.own = r.lanes[0].Gateway
		}
	}
	fit := 0
	for i := range r.lanes {
		good := seen(i).fit() || !busy && i > 0 && now.Sub(seen(i).shunned) > orderMemory
		if !good && i == 0 && first == nil && m.pool.Budget.Balance(now) >= 2 { // a probe may need a hedge, which must not be the last
			r.probing = r.lanes[0].health[p.Duty].probe(now)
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
	if i := slices.IndexFunc(r.lanes, func(l lane) bool { return l.Gateway == first }); i > 0 {
		r.lanes[0], r.lanes[i] = r.lanes[i], r.lanes[0]
	}
	if r.own != nil {
		r.holdTrial()
	}
	return r
}

// orderBy puts the Pool's own gateway first, and the rest at random, led by one that is standing in.
// Failing that, one that has a connection leads, so that hedges and detours of all duties share a handshake.
// Dealers see by which gateways a slow call comes, so an order that lasted would name the member.
func (r *race) orderBy(a *affinity, now time.Time) {
	order := a.order()
	slices.SortFunc(r.lanes, func(x, y lane) int { return order(x.Gateway, y.Gateway) })
	rest := r.lanes[1:]
	random.Shared.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	i := slices.IndexFunc(rest, func(l lane) bool { return l.health[r.Duty].get().standsIn(now) })
	if i < 0 {
		i = slices.IndexFunc(rest, func(l lane) bool { return l.connected(now) })
	}
	if i > 0 {
		rest[0], rest[i] = rest[i], rest[0]
	}
}

// connected reports whether a call of any duty has just gone to the gateway, and none has found fault with it.
func (g *Gateway) connected(now time.Time) (called bool) {
	for d := range g.health {
		s := g.health[d].get()
		if !s.fit() {
			return false
		}
		called = called || s.calls > 0 || now.Sub(s.ended) < orderMemory
	}
	return called
}
