package failover

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/monotonic"
	"tidewater.example/sealed/internal/base/retry"
)

const (
	firstBackoff = 20 * time.Millisecond
	maxBackoff   = time.Second
	maxRetryWait = 30 * time.Second // bounds what a gateway may ask for

	// hedgeGrowth is how many times longer a hedge waits for each token that has been spent.
	// Two silent gateways suggest that the ledger has stalled, and that more copies would not help.
	hedgeGrowth = 3
	// promptHedges is how many hedges of an overtaken entry wait no longer for the tokens that are spent. The first may go to a starved gateway.
	promptHedges = 2
	// maxHedgeDelay is the longest wait for a hedge, in multiples of the Patience. A call so reaches 15 gateways in a minute.
	maxHedgeDelay = 4
	// shedPatience is for how long a call that is shed dials only fallbacks, in multiples of the Patience. An honest
	// gateway has room for it by then. After that the call dials as any member does, which no gateway declines.
	shedPatience = 15
	// medianStep is the factor by which the usual time of a call moves with each one.
	medianStep = 1.125
)

// backoff returns the wait after a failure, which so many others have preceded.
func (b *Budget) backoff(failures int, err error) time.Duration {
	return b.jittered(max(retry.Pause(firstBackoff, maxBackoff, failures), RetryAfter(err)))
}

// A median estimates how long calls of one duty usually take, at any gateway.
type median struct{ estimate atomic.Int64 }

func (m *median) get(patience time.Duration) time.Duration {
	return min(max(time.Duration(m.estimate.Load()), patience/4), maxHedgeDelay*patience/2)
}

// add moves the estimate towards a call's time. Of two calls that end at once, one may go uncounted.
func (m *median) add(took, patience time.Duration) {
	usual, step := m.get(patience), medianStep
	if took < usual {
		step = 1 / step
	}
	m.estimate.Store(int64(float64(usual) * step))
}

// A race decides which gateways one call tries, and when. It reads no clock and does no I/O.
// TypeScript's race.ts has the same rules, and testdata/traces.txt holds both to them.
type race struct {
	Policy
	pool     *Pool
	windows  *windows
	patience time.Duration
	overdue  time.Duration   // twice the usual time of such a call
	lanes    []lane          // in the order of preference
	relisted <-chan struct{} // closed when the Pool's gateways are no longer those of the lanes
	own      *Gateway        // the one that the Pool keeps to, or nil if the call goes by no affinity
	probing  bool            // the first gateway is shunned, and this call is its chance
	trial    bool            // the Pool will keep to the first gateway if that serves this call
	began    time.Time
	refused  time.Time // when the first refusal came

	heldByWindow bool // start last found a window closed
	first        bool // it is the first of the calls that are queued behind closed windows
	hedges       int  // how many attempts may run beside the first
	spent        int  // tokens
	escapes      int  // tokens of the Pool's escapes, likewise

	refuge *Gateway // served the call, at which the first gateway had been silent

	transfer *Transfer // set if the call fetches a page or an entry of a stream
}

func (m *Caller) raceOver(lanes []lane, p Policy, now time.Time) *race {
	patience := m.pool.patience
	return &race{
		Policy: p, pool: m.pool, windows: &m.windows[p.Duty], lanes: lanes,
		patience: patience, overdue: 2 * m.pool.usual[p.Duty].get(patience), began: now,
	}
}

// A lane is one gateway's part in a race.
type lane struct {
	*Gateway
	running  bool
	fallback bool // its attempt was begun while another gateway might yet serve the call
	hedge    bool // it was begun beside another
	escape   bool // those others were all silent
	began    time.Time
	err      error // of its last attempt
	closedBy error // what last closed its window while the call waited
	failures int
	resumeAt time.Time

	repeated    bool // some attempt has ended with ErrAgain
	unavailable bool // some attempt has failed with that code
	turnedAway  bool // some attempt has done so within the Patience, and so not for slowness
}

// start begins an attempt and returns its lane, if one is due and the budget allows it.
// Of the lanes that are ready, the one that has waited longest goes first.
func (r *race) start(now time.Time) *lane {
	hedgeAt, full := r.hedgeAt(now)
	early, stranded := full && now.Before(hedgeAt), full && r.stranded(now)
	if early && !stranded {
		return nil
	}
	r.windows.mu.Lock()
	defer r.windows.mu.Unlock()
	ready, detours := make([]*lane, 0, 8), make([]*lane, 0, 8)
	r.heldByWindow = false
	for i := range r.lanes {
		l := &r.lanes[i]
		switch w := r.windows.of(l.Gateway); {
		case now.Before(w.opensAt(r)):
			r.heldByWindow, l.closedBy = true, w.shed
		case l.running || now.Before(l.resumeAt):
		case full || !r.needsDetour(l, now):
			ready = append(ready, l)
		case !r.shedsOthers(l, now):
			detours = append(detours, l)
			if r.starved(now) {
				r.heldByWindow, l.closedBy = true, w.shed
			}
		}
	}
	if len(detours) > 0 {
		ready = append(ready, r.nextDetour(detours))
	}
	slices.SortStableFunc(ready, func(x, y *lane) int {
		if full && x.resumeAt.Equal(y.resumeAt) {
			return r.doubt(x) - r.doubt(y)
		}
		return x.resumeAt.Compare(y.resumeAt)
	})
	for _, l := range ready {
		paid := stranded && r.payToEscape(l, now)
		if !paid && !early {
			paid = r.pay(l, full, now)
		}
		if paid {
			l.escape = stranded
			return r.begin(l, full, now)
		}
	}
	return nil
}

func (r *race) begin(l *lane, hedge bool, now time.Time) *lane {
	if hedge {
		r.hedges++
	}
	w, d := r.windows.of(l.Gateway), r.windows.detour
	l.fallback = r.trial
	if l != &r.lanes[0] {
		l.fallback = r.hopeful(now) || l.Gateway == d.gateway && !d.paid
	}
	l.running, l.hedge, l.began = true, hedge, now
	l.health[r.Duty].begin()
	w.calls, w.calledAt = w.calls+1, now
	return l
}

// hopeful reports whether some gateway has treated the call as an honest one does when the whole ledger is slow.
func (r *race) hopeful(now time.Time) bool {
	return slices.ContainsFunc(r.lanes, func(l lane) bool {
		if l.running {
			return now.Sub(l.began) < StuckAfter*r.patience && !r.refuses(l.err)
		}
		return Shed(r.obstacle(&l, now)) && now.Sub(r.began) < shedPatience*r.patience
	})
}

// doubt ranks a gateway for a hedge, by what other calls have seen of it since this one began. Calls that
// are stuck together so spend their few tokens on different gateways, and all follow the one that gets through.
// A gateway at the site of one that has not answered comes last, since a site fails as a whole.
func (r *race) doubt(l *lane) int {
	switch s := l.health[r.Duty].get(); {
	case !s.prompt.Before(r.began):
		return -1
	case r.sharesSite(l):
		return 2
	case s.shunned.After(r.began) || s.calls > 0:
		return 1
	}
	return 0
}

// sharesSite reports whether an attempt is running at the site of a lane's gateway.
func (r *race) sharesSite(next *lane) bool {
	return next.site != "" && slices.ContainsFunc(r.lanes, func(l lane) bool { return l.running && l.site == next.site })
}

// obstacle returns why a lane has not served the call: its last failure, or else what has closed its window. It may be nil.
func (r *race) obstacle(l *lane, now time.Time) error {
	if l.err != nil || l.running {
		return l.err
	}
	if w := r.windows.of(l.Gateway); now.Before(w.opensAt(r)) {
		return w.shed
	}
	return nil
}

// met reports whether some lane's obstacle has a code.
func (r *race) met(c code.Code, now time.Time) bool {
	return slices.ContainsFunc(r.lanes, func(l lane) bool { return code.Of(r.obstacle(&l, now)) == c })
}

// hedgeAt reports whether a further attempt would be a new hedge, and if so when that is due.
func (r *race) hedgeAt(now time.Time) (at time.Time, full bool) {
	running := 0
	for i := range r.lanes {
		l := &r.lanes[i]
		if l.running {
			running++
		}
		if l.running || declined(l.err) {
			at = monotonic.Later(at, l.began)
		}
	}
	if running <= r.hedges {
		return at, false
	}
	overtaken := r.transfer.overtaken()
	if hold := r.transfer.hold(r.pool); hold > 0 && r.hedges == 0 && !overtaken {
		return at.Add(hold), true
	}
	wait := r.overdue
	switch {
	case overtaken && r.hedges < promptHedges: // each still takes a token
		return at.Add(wait), true
	case r.transfer != nil: // a gateway may hold a stream's poll for half the Patience
		wait = max(wait, r.patience)
	case r.probing && r.hedges == 0 && r.lanes[0].running: // nearly every trade of a quiet controller is a probe while its gateway is down
		wait /= 2
	}
	for i := range r.lanes {
		if l := &r.lanes[i]; !l.running && r.outrun(l) {
			return at.Add(wait), true
		}
	}
	spent := max(float64(r.hedges), budgetReserve-r.pool.Budget.Balance(now))
	return at.Add(time.Duration(min(float64(wait)*math.Pow(hedgeGrowth, spent), float64(maxHedgeDelay*r.patience)))), true
}

// pay charges the budget for an attempt, and reports whether it could.
//
// It is free to go on from a gateway that has lied or refused, since slowness causes neither. It is also
// free to go to one that has just served a call, since that makes neither a connection nor a second copy.
func (r *race) pay(next *lane, hedge bool, now time.Time) bool {
	further := next.began.IsZero() && next != &r.lanes[0] || declined(next.err)
	switch {
	case hedge && r.outrun(next):
		return true
	case hedge:
		return r.spend(0, now) || r.blackout() && r.pool.Budget.trickle(r.Duty, maxHedgeDelay*r.patience, now)
	case r.needsDetour(next, now):
		return r.moveDetour(next, now)
	case further && r.met(code.Overloaded, now) && r.shedsOthers(next, now):
		return r.spend(budgetReserve, now) // only what has been earned
	case next.health[r.Duty].get().standsIn(now), next.Gateway == r.windows.detour.gateway:
		return true
	case further && r.met(code.Unavailable, now), code.Of(next.err) == code.Unavailable:
		return r.spend(1, now) || r.pool.Budget.trickle(r.Duty, r.pool.Budget.jittered(r.patience), now) // an outage leaves a token for a hedge
	}
	return true
}

// shedsOthers reports whether a gateway has just shed a call of the Pool's, and never one of this member's.
// No window would pace a detour to it, so a process with thousands of members would have each refused by every gateway.
func (r *race) shedsOthers(l *lane, now time.Time) bool {
	return now.Sub(l.health[r.Duty].get().shed) < r.patience && r.windows.of(l.Gateway).size == 0
}

// outrun reports whether other calls have shown what a hedge would: since this call's attempts
// began, the next gateway has served a call promptly, and theirs have served none.
// On a ledger that is slow for all, that shows only whose batch came first.
func (r *race) outrun(next *lane) bool {
	prompt := next.health[r.Duty].get().prompt
	return r.overdue <= r.patience && !slices.ContainsFunc(r.lanes, func(l lane) bool {
		return l.running && (prompt.Before(l.began) || l.health[r.Duty].get().won.After(l.began))
	})
}

// blackout reports whether calls are usually prompt, and yet none has been served since this one began. Gateways
// may then have hung. A ledger that is serving calls slowly gets no hedge without a token.
func (r *race) blackout() bool { return r.overdue <= r.patience && r.nothingServed() }

// nothingServed reports whether no gateway has served a call of this duty since this one began.
func (r *race) nothingServed() bool {
	return !slices.ContainsFunc(r.lanes, func(l lane) bool { return l.health[r.Duty].get().won.After(r.began) })
}

func (r *race) spend(keep float64, now time.Time) bool {
	paid := r.pool.Budget.Take(keep, now)
	if paid {
		r.spent++
	}
	return paid
}

// pause returns how long nothing will change unless an attempt ends.
func (r *race) pause(now time.Time) time.Duration {
	// Nothing signals that the budget has a token, so a call looks, but ever less often: a busy process may have thousands waiting.
	pause := min(max(now.Sub(r.began)/4, r.patience/8), r.patience)
	longest := min(r.escapePause(now), r.patience)
	if r.transfer.isEntry() { // nothing signals that it has been overtaken
		longest = min(longest, r.patience/4)
	}
	if at, full := r.hedgeAt(now); full && now.Before(at) {
		return min(at.Sub(now), longest)
	}
	pause = min(pause, longest)
	if at := r.pool.Budget.nextTrickle(r.Duty); now.Before(at) {
		pause = min(pause, at.Sub(now))
	}
	r.windows.mu.Lock()
	defer r.windows.mu.Unlock()
	for i := range r.lanes {
		l := &r.lanes[i]
		if at := monotonic.Later(l.resumeAt, r.windows.of(l.Gateway).opensAt(r)); !l.running && now.Before(at) {
			pause = min(pause, at.Sub(now))
		}
	}
	return pause
}

// stop ends a lane's attempt.
func (r *race) stop(l *lane, err error, now time.Time) {
	l.running = false
	l.health[r.Duty].end(l.began, err, now)
	r.windows.mu.Lock()
	defer r.windows.mu.Unlock()
	r.windows.end(l.Gateway, err, &r.pool.Budget, now)
}

// won shuns the gateways that had a head start and still lost, and gives the call's tokens back if the
// winner was prompt. A loser that served other calls promptly meanwhile was not at fault, so then it does neither,
// except that a stream's entry which was overtaken gets its tokens back.
func (r *race) won(winner *lane, now time.Time) {
	took, refund := now.Sub(winner.began), r.spent
	winner.health[r.Duty].served(took < r.overdue, now) // before stop wakes a call that may follow this one
	r.stop(winner, nil, now)
	r.noteEscape(winner, now)
	for i := range r.lanes {
		switch l := &r.lanes[i]; {
		case !l.running:
		case l.began.Before(winner.began) && l.health[r.Duty].get().prompt.Before(winner.began):
			r.stop(l, ErrNoAnswer, now)
		case l.began.Before(winner.began) && r.transfer.overtaken(): // its gateway is sound, and this one read was stuck
		default:
			refund--
		}
	}
	if took >= r.patience {
		refund = 0
	}
	r.pool.usual[r.Duty].add(took, r.patience)
	r.pool.Budget.Credit(1.0/callsPerToken+float64(max(refund, 0)), now)
}

func (r *race) failed(l *lane, err error, now time.Time) {
	r.stop(l, err, now)
	l.err = err
	if err == ErrAgain && !l.repeated { // an honest gateway names the latest committee at once, and a liar one at a time
		l.repeated = true
		return
	}
	if declined(err) && l.hedge {
		r.hedges--
	}
	if errors.Is(err, code.Unavailable) {
		l.unavailable = true
		l.turnedAway = l.turnedAway || now.Sub(l.began) < r.patience
	}
	if r.refused.IsZero() && r.refuses(err) {
		r.refused = now
	}
	if r.refuses(err) && now.Sub(l.began) < r.patience { // a prompt answer, as when a follower hears that no block has come
		r.pool.Budget.Credit(float64(r.spent), now)
		r.spent = 0
	}
	l.resumeAt = now.Add(r.pool.Budget.backoff(l.failures, err))
	l.failures++
}

// end abandons the attempts that still run, and gives up the connections that the call has made to gateways other than the Pool's own.
func (r *race) end(now time.Time) {
	r.leaveQueue()
	r.judge(now)
	for i := range r.lanes {
		l := &r.lanes[i]
		if l.running {
			r.stop(l, errAbandoned, now)
		}
		if r.own != nil && l.Gateway != r.own && !l.began.IsZero() {
			r.pool.Release(l.Gateway)
		}
	}
}
