package admission

import "time"

const (
	// MaxBatches is how many batches may lack a quorum's acks. Further trades wait, and make the next batch larger and cheaper.
	MaxBatches = 6
	// slowBatches takes its place while answers are late and take over a second, and is how many batches are spread over a long trip.
	slowBatches = 3
	// portions is over how many batches a full path's trades are spread, so that one travels while another is answered.
	portions = 3
	// fewTrades make one batch on an idle path however large they are, since each batch has a cost of its own.
	fewTrades = 8
	// promptTrip is the part of a trip that spaces no batches, since the beat does that.
	promptTrip = 500 * time.Millisecond

	// leastPortion is just enough for a batch to go the way of a full one, with two trips and a reserve. Tinier
	// ones are spared delays that the others meet at any size, so a limit that fell so far would never rise again.
	leastPortion = 17
	// A probe is the least portions, alone on the path for half of the fixed delay, or for leastLead.
	// It has as many batches as a full path, so it also shows what dealers spend on batches as such.
	leastLead = 250 * time.Millisecond

	// leastRoom is what a gateway takes on however little its dealers carry.
	leastRoom = 128
	// slowRoom is what it takes on while a trip takes seconds, whatever the limit. A member that is
	// refused halves its own window, and needs several such trips to open it again.
	slowRoom = 16384
	// smallBurst is what the queue takes for up to the Patience, whatever the dealers have shown.
	smallBurst = 1024
	// A trade may wait in the queue for leastWait and two trips, of which each counts for at most slowestTrip.
	leastWait   = 3 * time.Second
	slowestTrip = 10 * time.Second
)

// Facts are all that a Controller is told. Sizes are in places.
type Facts struct {
	Now time.Time

	Waiting int           // in the gateway's own queue
	Trades  int           // how many trades those are
	Fit     int           // how many of the places fit in one batch
	Waited  time.Duration // by the oldest of them
	Due     bool          // its beat has come

	InFlight int           // cut into batches that no quorum has answered
	Batches  int           // how many those are
	Flown    time.Duration // since the oldest of them was cut
	Blocked  bool          // too many batches wait for a block

	// Since the last step.
	Answers    []Answer
	BlockWaits []time.Duration
}

// A Decision is what a gateway does about its trades until the next step.
type Decision struct {
	Cut   int       // places to cut into a batch now. If there are any, step again after that.
	Stamp Stamp     // for that batch
	Wake  time.Time // when a cut may fall due though no fact has changed, or zero

	Room        int           // for trades that no quorum has answered, in the queue and in flight
	LongestWait time.Duration // in the queue, after which a trade is refused
	LeastRetry  time.Duration // for a member that is refused, since no place comes free sooner
	Limit       int           // on the places in flight
	Rate        int           // places that the dealers answer in a second

	Age      time.Duration // what a trade takes now, up to its block
	Queueing bool          // trades wait for each other, so bulk data should leave them the link
	Behind   bool          // the oldest has waited for seconds
	Full     bool          // the queue has lately been too long, so Room is only what keeps the batches full
	Stalled  bool          // the dealers have answered nothing for longer than they should
}

// A Controller decides when a gateway cuts a batch, and how many trades it takes on. It keeps the two apart.
// The dealers' answers limit only what is in flight, and the rest waits in the gateway's own queue. Trades are refused
// only when that queue holds more than could be sent on, so no refusal leaves a batch short, however slow the dealers are.
//
// The zero value is ready for use. It is a plain value, so a record of the Facts replays every Decision.
type Controller struct {
	path path

	answeredAt time.Time
	cutAt      time.Time
	limitedAt  time.Time // since when the limit has kept trades waiting with no probe, or zero
	leadUntil  time.Time // until when the last probe has the path to itself
	room       int       // what has been needed, smoothed, since a window that shrinks below what is in use refuses everyone
	fullUntil  time.Time
}

// Step returns the next state, and what to do.
func (c Controller) Step(f Facts) (Controller, Decision) {
	for _, wait := range f.BlockWaits {
		c.path = c.path.ordered(wait)
	}
	for _, a := range f.Answers {
		c.path, c.answeredAt = c.path.answered(a, f.InFlight), f.Now
	}
	p := c.path
	if p.fixed == 0 {
		p.rate = firstInFlight / p.target().Seconds()
	}
	d := Decision{Limit: p.limit(), Rate: int(p.rate)}
	c.decideCut(f, &d)
	c.decideRoom(f, p, &d)

	age := max(f.Waited, f.Flown)
	d.Age = age + p.ordering
	d.Queueing = p.queueing(age)
	d.Behind = age > max(p.target(), Patience)
	d.Stalled = min(f.Flown, f.Now.Sub(c.answeredAt)) > p.target()+Tick
	if d.Stalled {
		d.Rate = min(d.Rate, minTrickle)
	}
	return c, d
}

// trip returns what acks take now, as far as that is known.
func (c *Controller) trip(f Facts) time.Duration { return max(c.path.last, f.Flown) }

// decideCut sets d.Cut, d.Stamp and d.Wake.
func (c *Controller) decideCut(f Facts, d *Decision) {
	free := d.Limit - f.InFlight
	limited := f.Waiting > free && (f.Batches > 0 || f.Trades > fewTrades)
	if !limited {
		c.limitedAt = time.Time{}
	} else if c.limitedAt.IsZero() {
		c.limitedAt = f.Now
	}
	// A path that is always full never shows its fixed delay, so now and then it is drained for a probe.
	probe := limited && f.Now.Sub(c.limitedAt) > c.path.probeGap()
	drained := f.InFlight <= f.Batches*leastPortion
	portion := min(d.Limit/portions, f.Fit)
	most := MaxBatches
	if c.path.late && c.path.last > time.Second {
		most = slowBatches
	}
	// While acks are slow, a batch on each beat would use up MaxBatches at the start of a trip.
	spacedAt := c.cutAt.Add((c.trip(f) - promptTrip) / slowBatches)

	switch {
	case f.Waiting == 0 || f.Blocked || f.Batches >= most:
	case f.Batches > 0 && f.Now.Before(c.leadUntil):
		d.Wake = c.leadUntil
	case probe && f.Batches < portions-1 && drained:
		d.Cut = min(leastPortion, f.Fit)
	case probe && drained:
		d.Cut, d.Stamp.Probe = min(leastPortion, f.Fit), true
		c.limitedAt, c.leadUntil = f.Now, f.Now.Add(max(c.path.fixed/2, leastLead))
	case probe || limited && portion > free:
	case limited:
		d.Cut = portion
	// A full batch goes ahead of the beat, so that links and dealers have steady work. Half a
	// batch stays behind, so that all gateways take about equally long over their last one.
	case f.Waiting >= f.Fit+(f.Fit+1)/2:
		d.Cut = f.Fit
	case !f.Due:
	case f.Fit < f.Waiting:
		d.Cut = (f.Waiting + 1) / 2
	case f.Batches > 0 && f.Now.Before(spacedAt):
		d.Wake = spacedAt
	default:
		d.Cut = f.Waiting
	}
	if d.Cut > 0 {
		c.cutAt = f.Now
		d.Stamp.Places, d.Stamp.InFlight, d.Stamp.Limited = d.Cut, f.InFlight+d.Cut, limited
		d.Stamp.Rate, d.Stamp.Prior, d.Stamp.AfterLate = c.path.rate, c.path.last, c.path.late
	}
}

// decideRoom sets d.Room, d.Full and d.LongestWait. The queue is unbounded until it is too long, so that a burst is taken whole.
func (c *Controller) decideRoom(f Facts, p path, d *Decision) {
	needed := max(d.Limit*7/4, leastRoom)
	slow := p.fixed > Patience || p.last > 2*Patience
	if slow {
		needed, d.LeastRetry = slowRoom, min(p.last, slowestTrip)/2
	}
	if len(f.Answers) > 0 {
		c.room = max(needed, c.room+(needed-c.room)/16)
		c.room = min(c.room, 2*needed)
	}
	beyondPatience := f.Waiting > d.Limit && f.Waiting+f.InFlight > p.within(max(Patience, 2*p.last))
	lasting := f.Waited > Patience || f.Waited+f.Flown > p.target() && f.Waiting > smallBurst
	stillLong := f.Now.Before(c.fullUntil) && f.Waiting+f.InFlight > d.Limit
	// Until the path has a queue, its rate says only how far the limit has risen.
	opening := !p.queueing(p.last) && f.Flown < max(p.target(), Patience) && f.Batches < MaxBatches
	tooLong := beyondPatience && lasting && !opening
	if slow {
		tooLong = f.Waiting+f.InFlight > slowRoom*3/4 // rations keep the rest free
	}
	if tooLong || stillLong {
		c.fullUntil = f.Now.Add(Patience + min(p.last, slowestTrip))
	}
	d.Room, d.Full = MaxWindow, f.Now.Before(c.fullUntil)
	if d.Full {
		d.Room = max(needed, c.room)
	}
	d.LongestWait = leastWait + 2*max(min(p.last, slowestTrip), min(f.Flown, 2*Patience))
}
