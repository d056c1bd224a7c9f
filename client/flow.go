package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
)

const (
	// flowDelay is how long the link should take to carry all that a stream has in flight. It is above
	// the 3 s for which a gateway waits for dealers, so silent dealers do not pass for a slow link.
	flowDelay = callTimeout / 3
	// quickestCall is the least that a call is taken to last, since a slow link may pass a short burst at once.
	quickestCall = flowDelay / 50
	// maxCallTimeout is as long as a gateway lets a member take over an answer.
	maxCallTimeout = 90 * time.Second
	// lostLate is the time after which a call that fails counts as timed out. HTTP/2 gives up a connection
	// when a frame has taken 25 s, and no honest gateway takes over 10 s to say that it cannot serve a call.
	lostLate = 12 * time.Second
	// maxHold is the longest that a transfer's hedge waits for the link.
	maxHold = 20 * time.Second

	// maxLatency is the most of a call's time that is put down to latency.
	maxLatency = 2 * flowDelay
	// leastTransfer is what is left of a call's time when the latency is taken off. A short answer
	// arrives in one piece however slow the link is, so such a call must not grow the window much.
	leastTransfer = flowDelay / 5
	// leastSent is the bytes by which a gateway earns a solo try, and that it must send in each callTimeout of that.
	leastSent = 8 << 10

	// maxEntryWindows is the size, in windows, above which an entry is fetched in parts.
	maxEntryWindows = 2

	// maxLate is how many of a try's timeouts may pass for the sake of a hedge. If the link is to blame,
	// each hedge would excuse the timeout of the one before, until the member's own timeout came.
	maxLate = 2

	firstFlowWindow = 256 << 10
	minFlowWindow   = 8 << 10
)

// A flow is a stream's congestion control. It measures the link by the answers that the stream has
// verified, and so decides how much is in flight, how long a call may take and when it is hedged.
//
// A slow answer takes at most its own size from the window, and a prompt one adds up to fifty times
// its size. The gateways take turns while answers are slow, so an honest one outweighs those that drip.
type flow struct {
	mu       sync.Mutex
	window   int64         // the bytes that the link carries in the flowDelay
	inFlight int64         // the bytes of the entries that are being fetched
	queue    []*transfer   // the entries that wait for room, by position
	dividing bool          // an entry is being fetched in parts
	tries    map[*try]bool // those in progress

	soloOver chan struct{} // is closed when the solo try in progress ends; nil if there is none

	turn   int                    // among the gateways
	beaten map[*gateway]time.Time // when each that has not won since was beaten

	latency time.Duration // how long an answer takes to begin when nothing is ahead of it on the link

	heard  time.Time // when bytes of an answer last arrived
	served time.Time // when a transfer last succeeded
	slow   time.Time // when one last took over the Patience, or stalled
}

func newFlow() *flow {
	return &flow{window: firstFlowWindow, tries: make(map[*try]bool), beaten: make(map[*gateway]time.Time)}
}

// A transfer is the fetching of one page of blocks, or of one entry's trades.
type transfer struct {
	flow     *flow
	bytes    int64  // of a page, this is a guess until the page has come
	position uint64 // its place in the queue; zero for a page, which takes no room
	history

	// inParts, if set, does the work by smaller transfers, in place of a try.
	inParts func(context.Context) error

	// The rest is of the present try, and under the flow's lock.
	admitted chan struct{}
	divided  bool
	began    time.Time
	load     int64 // the bytes in flight when it began, with its own
}

// A history is what a transfer's tries have shown so far.
type history struct {
	first  time.Time // when it was first run
	stalls int

	// The rest is under the flow's lock, and serves the solo tries of a page.
	received map[*gateway]int64 // the bytes that had come from each gateway when it was first asked
	solos    []*gateway         // the gateways that have yet to have the link to themselves
	timeout  error              // that ends the transfer if none of those serves it
}

// entry returns the transfer of an entry's trades from a position on. Earlier ones go first.
func (f *flow) entry(position uint64) *transfer {
	return &transfer{flow: f, position: partsPlace + position}
}

// partsPlace puts the parts of a divided entry before all entries, some of which wait for it to end.
const partsPlace = 1

func (t *transfer) part() *transfer {
	return &transfer{flow: t.flow, position: partsPlace, history: history{first: t.first}}
}

// A try is one race of a transfer.
type try struct {
	*transfer
	abort context.CancelCauseFunc
	solo  bool // only the first gateway is asked, and only once

	// These are under the flow's lock.
	joined   time.Time           // when a further gateway was last asked
	answered time.Time           // when a gateway last answered a call
	longest  map[*gateway]timing // of the calls that each gateway that was asked has answered
	late     map[*gateway]bool   // those at which a call has timed out
	winner   *gateway
}

// A timing is how one call's answer came.
type timing struct {
	took    time.Duration // until its last byte
	waited  time.Duration // until its first byte
	silence time.Duration // the end of that wait, in which no other answer used the link
}

type tryKey struct{}

// tryOf returns the try that a context belongs to, or nil outside a stream.
func tryOf(ctx context.Context) *try {
	t, _ := ctx.Value(tryKey{}).(*try)
	return t
}

// errStalled ends a try that the link has not carried in time, and that is worth repeating with less in flight.
var errStalled = errors.New("the link has not carried the answer in time")

// run waits for room, and then runs race, which must call anyGateway with the context and the member that
// it is given. After errStalled the transfer may be run again. The member's timeout ends a transfer
// only if the stream has been served nothing for that long, and a page only after its solo tries.
func (t *transfer) run(ctx context.Context, m *Member, race func(context.Context, *Member) error) error {
	f := t.flow
	t.first = cmp.Or(t.first, time.Now())
	waited, divided := t.acquire(ctx)
	defer t.release()
	if divided {
		return t.inParts(ctx)
	}

	trying, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	this := &try{transfer: t, abort: abort, longest: make(map[*gateway]timing), late: make(map[*gateway]bool)}
	f.mu.Lock()
	if t.received == nil {
		t.received = make(map[*gateway]int64)
	}
	since := t.first
	if f.served.After(since) {
		since = f.served
	}
	this.solo = len(t.solos) > 0
	if this.solo {
		m, f.soloOver = m.via(t.solos[0]), make(chan struct{})
	} else {
		f.tries[this] = true
		if t.stalls > 0 || waited && t.congested() {
			m = m.via(f.nextTurn(m.ledger.inUse()))
		}
	}
	f.mu.Unlock()
	if this.solo {
		clearLink(m.ledger)
		m = m.WithTimeout(maxCallTimeout + callTimeout) // with time to confirm the block
	} else if m.timeout > 0 {
		m = m.WithTimeout(max(m.timeout-time.Since(since), time.Nanosecond))
	}
	if m.delay > 0 && t.stalls > 0 { // the race counts only from its own start
		report := time.AfterFunc(m.delay-time.Since(since)%m.delay, func() { m.delayed(errNoAnswer) })
		defer report.Stop()
	}

	err := race(context.WithValue(trying, tryKey{}, this), m)
	stalled := err != nil && ctx.Err() == nil && context.Cause(trying) == errStalled
	timedOut := ctx.Err() == nil && errors.Is(err, context.DeadlineExceeded)
	if stalled {
		this.hangUp()
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.tries, this)
	if this.solo {
		close(f.soloOver)
		f.soloOver = nil
	}
	switch {
	case err == nil:
		t.succeeded(this.longest[this.winner], m.ledger.options.Patience)
	case this.solo && (stalled || timedOut):
		f.beaten[t.solos[0]] = time.Now()
		t.solos = t.solos[1:]
		if len(t.solos) == 0 && t.timeout != nil {
			return t.timeout
		}
		return errStalled
	case stalled:
		t.stalls++
		if m.timeout == 0 && t.stalls > 1 && len(t.received) >= len(m.ledger.inUse()) {
			t.planSolos(since)
		}
		return errStalled
	case timedOut && f.served.After(since):
		return errStalled // it has the rest of the timeout that began then
	case timedOut && t.planSolos(since):
		t.stalls++
		t.timeout = err
		return errStalled
	}
	return err
}

// planSolos gives a solo try to each gateway that has been sending, and reports whether there is any. A block
// cannot be divided, and may cross the link only if no hedge shares it. Bytes that are still arriving prove nothing,
// so this is the last resort: a gateway that drips gets no solo try while a race could still be won.
func (t *transfer) planSolos(since time.Time) bool {
	if t.position > 0 || time.Since(since) <= callTimeout {
		return false
	}
	for g, before := range t.received {
		if g.api.Received()-before >= leastSent {
			t.solos = append(t.solos, g)
		}
	}
	beaten := t.flow.beaten
	slices.SortFunc(t.solos, func(x, y *gateway) int { return beaten[x].Compare(beaten[y]) })
	clear(t.received)
	return len(t.solos) > 0
}

// acquire waits until the window has room for an entry, or the context ends.
// It reports whether the entry had to wait, and whether it must come in parts.
func (t *transfer) acquire(ctx context.Context) (waited, divided bool) {
	f := t.flow
	f.mu.Lock()
	t.admitted, t.began = make(chan struct{}), time.Time{}
	if t.position == 0 {
		t.began, t.load = time.Now(), f.inFlight+t.bytes
		close(t.admitted)
	} else {
		i, _ := slices.BinarySearchFunc(f.queue, t.position+1, func(other *transfer, p uint64) int { return cmp.Compare(other.position, p) })
		f.queue = slices.Insert(f.queue, i, t)
		f.admit()
	}
	waited = t.began.IsZero()
	f.mu.Unlock()
	select {
	case <-t.admitted:
		return waited, t.divided
	case <-ctx.Done():
		return waited, false
	}
}

func (t *transfer) release() {
	f := t.flow
	f.mu.Lock()
	defer f.mu.Unlock()
	if t.began.IsZero() {
		f.queue = slices.DeleteFunc(f.queue, func(other *transfer) bool { return other == t })
	} else if t.divided {
		f.dividing = false
	} else if t.position > 0 {
		f.inFlight -= t.bytes
	}
	f.admit()
}

// admit starts the entries that fit. One that is larger than the window goes alone, and one that is much
// larger in parts. Only one is divided at a time, since the window may grow again meanwhile.
func (f *flow) admit() {
	for len(f.queue) > 0 && (f.inFlight == 0 || f.inFlight+f.queue[0].bytes <= f.window) {
		t := f.queue[0]
		divided := t.inParts != nil && t.bytes > maxEntryWindows*f.window
		switch {
		case !divided:
			f.inFlight += t.bytes
		case f.dividing:
			return
		default:
			f.dividing, t.divided = true, true
		}
		f.queue = f.queue[1:]
		t.began, t.load = time.Now(), f.inFlight
		close(t.admitted)
	}
}

// succeeded moves the window towards what the winner's longest call showed, by the transfer's part of the load.
// A prompt answer never shrinks it, since the stream may have had too little to fill the link.
func (t *transfer) succeeded(call timing, patience time.Duration) {
	f, took := t.flow, call.took
	if f.served.IsZero() && took > patience {
		f.window = min(f.window, firstFlowWindow/4) // it was a guess
	}
	f.served = time.Now()
	if took > patience {
		f.slow = f.served
	}
	// The wait for the first byte may have been spent behind other answers, and the silence cannot have been.
	f.latency = min(max(f.latency, call.silence), call.waited, maxLatency)
	took = max(took-f.latency, min(took, leastTransfer))
	load := float64(max(t.load, 1))
	shown := load * float64(flowDelay) / float64(max(took, quickestCall))
	change := int64((shown - float64(f.window)) * float64(t.bytes) / load)
	if change > 0 || took > flowDelay {
		f.window = max(f.window+max(change, -t.bytes), minFlowWindow)
	}
}

// resize replaces the guess at a page's size.
func (t *transfer) resize(bytes int64) {
	t.flow.mu.Lock()
	defer t.flow.mu.Unlock()
	t.load, t.bytes = t.load-t.bytes+bytes, bytes
}

// congested reports whether the stream has met slowness since shortly before this try began.
func (t *transfer) congested() bool { return t.began.Sub(t.flow.slow) < callTimeout }

// expected is how long the link should take over the transfer, or zero if the link has not been slow.
// It leaves out the latency, which one pause can raise, or each gateway that hangs would hold back the next for that long.
// The caller holds the flow's lock.
func (t *transfer) expected() time.Duration {
	f := t.flow
	var least time.Duration
	if t.stalls > 0 {
		least = flowDelay << min(t.stalls, 3)
	} else if !t.congested() {
		return 0
	}
	return max(time.Duration(float64(flowDelay)*float64(max(t.load, f.inFlight))/float64(f.window)), least)
}

// awaitSolo waits until no solo try needs the link, or the context ends.
func (f *flow) awaitSolo(ctx context.Context) {
	f.mu.Lock()
	over := f.soloOver
	f.mu.Unlock()
	if over == nil {
		return
	}
	select {
	case <-over:
	case <-ctx.Done():
	}
}

// room returns the window.
func (f *flow) room() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.window
}

// nextTurn returns the gateway to ask first. One that was beaten has a turn only now and then.
func (f *flow) nextTurn(gateways []*gateway) (g *gateway) {
	for range gateways {
		f.turn++
		g = gateways[f.turn%len(gateways)]
		at, beaten := f.beaten[g]
		if !beaten {
			break
		}
		if time.Since(at) > orderMemory {
			f.beaten[g] = time.Now()
			break
		}
	}
	return g
}

// holdsBack reports whether a slow link is still busy with an attempt, whose rate a hedge would only
// divide. A gateway that was beaten holds nothing back. After a stall the gateways
// may all have hung, so none holds the others for longer than its share of the time that is left. The try may be nil.
func (t *try) holdsBack(running *gateway, waited, share time.Duration) bool {
	if t == nil {
		return false
	}
	t.flow.mu.Lock()
	defer t.flow.mu.Unlock()
	_, beaten := t.flow.beaten[running]
	return !beaten && (t.stalls == 0 || waited < share) && waited < min(t.expected()*3/2, maxHold)
}

// won notes whose answer was verified. A gateway is beaten if it has failed, or has had twice
// the winner's time: attempts that merely shared the link end close together. The try may be nil.
func (t *try) won(winner *lane, lanes []lane) {
	if t == nil {
		return
	}
	t.flow.mu.Lock()
	defer t.flow.mu.Unlock()
	t.winner = winner.gateway
	for i := range lanes {
		l := &lanes[i]
		if faulty(l.err) && l.err != errNoAnswer || l.running && time.Since(l.began) > 2*time.Since(winner.began) {
			t.flow.beaten[l.gateway] = time.Now()
		}
	}
	delete(t.flow.beaten, winner.gateway)
}

// failed ends a solo try, whose one attempt has failed. The try may be nil.
func (t *try) failed() {
	if t != nil && t.solo {
		t.abort(errStalled)
	}
}

// largeCall returns the context of a call whose answer may be large, and a function to be given
// its error. In a stream the call has as long as the link needs, and tells the flow how it went.
func largeCall(ctx context.Context, g *gateway) (_ context.Context, ended func(error), _ context.CancelFunc) {
	t, began := tryOf(ctx), time.Now()
	if t == nil {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		return ctx, func(error) {}, cancel
	}
	t.flow.mu.Lock()
	defer t.flow.mu.Unlock()
	if _, asked := t.longest[g]; !asked {
		t.longest[g], t.joined = timing{}, began
	}
	if _, asked := t.received[g]; !asked {
		t.received[g] = g.api.Received()
	}
	limit := min(max(3*t.expected(), 2*t.expected()+t.flow.latency, callTimeout), maxCallTimeout)
	if t.solo {
		limit = maxCallTimeout
	}
	call, cancel := context.WithTimeout(ctx, limit)
	if t.solo {
		go cancelIfIdle(call, cancel, g)
	}
	a := &answer{flow: t.flow, from: g, began: began}
	return api.WithProgress(call, a.arrived), func(err error) {
		if ctx.Err() == nil {
			t.note(a, err)
		}
	}, cancel
}

// cancelIfIdle ends a call once its gateway has sent too little for a callTimeout.
func cancelIfIdle(call context.Context, cancel context.CancelFunc, g *gateway) {
	defer cancel()
	for {
		before := g.api.Received()
		select {
		case <-call.Done():
			return
		case <-time.After(callTimeout):
		}
		if g.api.Received()-before < leastSent {
			return
		}
	}
}

// An answer is one that a call of a try is waiting for.
type answer struct {
	flow  *flow
	from  *gateway
	began time.Time // when it was asked for

	// These are under the flow's lock.
	timing
	begun bool
}

// arrived takes note of a piece of the answer.
func (a *answer) arrived() {
	f, now := a.flow, time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if !a.begun {
		a.begun, a.waited = true, now.Sub(a.began)
		a.silence = min(a.waited, now.Sub(f.heard))
	}
	f.heard = now
}

// note takes the end of a call. A timeout is held against the link, and ends all of the stream's tries. But a
// gateway that hangs must not end an attempt that is on its way. So its first timeout is
// let pass if another call was answered meanwhile, or a hedge has yet to have its time.
func (t *try) note(a *answer, err error) {
	f, g, began := t.flow, a.from, a.began
	f.mu.Lock()
	defer f.mu.Unlock()
	lost, timedOut := errors.Is(err, code.Unavailable), errors.Is(err, context.DeadlineExceeded)
	hedging := len(t.late) < maxLate && time.Since(t.joined) < t.expected()*3/2
	switch {
	case lost && time.Since(began) < lostLate: // the gateway may be out of reach
	case !lost && !timedOut:
		t.answered = time.Now()
		a.took = t.answered.Sub(began)
		if a.took >= t.longest[g].took {
			t.longest[g] = a.timing
		}
	case !t.late[g] && (t.answered.After(began) || timedOut && hedging):
		t.late[g] = true
	case f.tries[t]:
		// The cut is deep, because a timeout does not say how slow the link is, and one answer will.
		f.window, f.slow = max(min(f.window, firstFlowWindow)/4, minFlowWindow), time.Now()
		f.latency = 0
		for other := range f.tries {
			other.abort(errStalled)
		}
		clear(f.tries)
	}
}

// clearLink closes all of a Ledger's connections. One that a small call keeps from
// being idle may still be carrying an abandoned answer, which can take the link minutes.
func clearLink(l *Ledger) {
	for _, g := range l.inUse() {
		g.api.HangUp()
	}
	time.Sleep(quickestCall) // or the next call may be put on a connection that is closing
}

// hangUp closes the idle connections of a try that has stalled. The rest of
// its answers is on its way over them, and would hold up the next.
func (t *try) hangUp() {
	time.Sleep(quickestCall) // for the stream's calls to end
	t.flow.mu.Lock()
	asked := slices.Collect(maps.Keys(t.longest))
	t.flow.mu.Unlock()
	for _, g := range asked {
		g.api.Close()
	}
}
