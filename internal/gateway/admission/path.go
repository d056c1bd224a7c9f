package admission

import (
	"time"

	"tidewater.example/sealed/internal/protocol/batch"
)

const (
	// leastInFlight is so low that a link which has lost most of its rate still answers within a second or two.
	leastInFlight = portions * leastPortion
	// firstInFlight is what dealers are given before they have answered anything: a beat's trades at the grid's peak.
	firstInFlight = 384
	// restingInFlight is what a quiet gateway keeps of that, for a burst to start from.
	restingInFlight = firstInFlight / 2
	// slowInFlight is the most that is given to dealers who would take seconds to work through it.
	// More would only make members wait until they sent their trades again.
	slowInFlight = slowBatches * batch.MaxTrades
	mostInFlight = MaxBatches * batch.MaxTrades

	// fadingAnswers is in how many answers a high rate fades, if none bears it out. The end of a stall can show any rate.
	fadingAnswers = 128

	// These bound the queueing that is allowed on a quick path. A change of roster wastes all of it.
	leastSlack = 200 * time.Millisecond
	mostSlack  = 500 * time.Millisecond
)

// A Stamp is what was known when a batch was cut. It comes back with the batch's Answer.
type Stamp struct {
	Places    int           // of the batch
	InFlight  int           // places that no quorum had answered, the batch's own included
	Rate      float64       // the path's
	Prior     time.Duration // what the latest answer had taken
	AfterLate bool          // that answer had missed the target, so the limit had been lowered
	Limited   bool          // the limit left other trades waiting
	Probe     bool          // the batch was the last of a probe
}

// An Answer says how long a quorum of dealers took to acknowledge a batch.
type Answer struct {
	Stamp
	Took time.Duration
}

// A path is the estimate of all that lies between a cut and a quorum's acks: the uplink, the distance, and the
// dealers' processors and disks. It has a rate, and a fixed delay that no smaller load would shorten.
//
// One late answer cannot tell the two apart, so it is put down to the rate, which lowers the limit. If a batch that
// was cut under that lower limit is late too, by a second or more that the rate does not explain, the delay is fixed, and the
// limit rises again. A fixed delay of under two seconds is measured by a probe, since lost packets on a full link would pass for one.
type path struct {
	rate      float64       // places a second
	fixed     time.Duration // zero before the first answer
	doubtful  bool          // that has just risen far, perhaps only because a packet was lost
	ordering  time.Duration // the wait for a block, smoothed
	last      time.Duration // what the latest answer took
	firstLate float64       // the rate that the first late answers showed, before the lower limit could make it less
	late      bool          // it missed the target
}

// target returns what an answer should take when the path is full. Twice the fixed delay keeps the path busy though
// batches move in lumps, and doubles the limit in each trip until a queue forms. Dealers that are slow to order
// spend much of their time on batches and blocks as such, and need larger ones.
func (p path) target() time.Duration {
	return p.fixed + max(p.fixed, min(leastSlack+2*p.fixed, mostSlack)) + p.ordering
}

// queueing reports whether a batch of this age has used over half of the wait that the target allows.
func (p path) queueing(age time.Duration) bool { return age > (p.fixed+p.target())/2 }

// within returns the places that the path carries in so much time.
func (p path) within(d time.Duration) int { return int(p.rate * d.Seconds()) }

// limit returns how many places may be in flight.
func (p path) limit() int {
	least, most := leastInFlight, min(max(p.within(max(time.Second, p.fixed*5/3)), slowInFlight), mostInFlight)
	if p.fixed > Patience { // it would take a minute to double from the least
		least, most = batch.MaxTrades, slowInFlight
	}
	return min(max(p.within(p.target()), least), most)
}

// answered takes in one answer, which leaves so many places in flight.
func (p path) answered(a Answer, left int) path {
	a.Took = max(a.Took, time.Millisecond)
	if p.fixed == 0 {
		p.fixed = a.Took
		p.rate = firstInFlight / p.target().Seconds()
	}
	// A batch makes two trips, so it also waits for those that were cut after it.
	load := max(a.InFlight, left+a.Places)
	before := p
	p.fixed, p.doubtful = p.fixedAfter(a, load, left)
	p.last, p.late = a.Took, a.Took > p.target()
	carried := float64(load) / a.Took.Seconds()
	if !a.Limited && load <= leastInFlight { // a few trades show no rate
		carried = batch.MaxTrades / 2 / a.Took.Seconds()
	}
	switch {
	case p.late && !a.AfterLate: // perhaps it was only a stall
		p.rate, p.firstLate = min(p.rate, max(carried, a.Rate/2)), carried
	case p.late:
		p.rate = min(p.rate, carried)
	case a.Took > before.target(): // the delay has turned out to be fixed, so the limit was lowered in vain
		p.rate = max(carried, p.firstLate)
	default:
		p.rate = p.rateAfterPrompt(a)
	}
	return p
}

// fixedAfter returns the fixed delay, given an answer and the most places that were in flight with it.
func (p path) fixedAfter(a Answer, load, left int) (fixed time.Duration, doubtful bool) {
	twice := min(a.Took, a.Prior) // a single stall says nothing about the path
	if a.Probe {
		twice = min(a.Took, portions*a.Prior) // the answer before may have been a lone batch's
	}
	// Part of the time that a light load takes is put down to the rate. That has a bound, since the rate may be only that load's.
	transit := time.Duration(float64(a.InFlight) / p.rate * float64(time.Second))
	rest := twice - min(transit, twice*2/5, leastSlack)
	light := load <= leastInFlight
	switch {
	case twice > 0 && (a.Probe || light && left == 0):
		return rest, rest > 2*p.fixed && rest < time.Second
	case light && rest > p.fixed:
		return rest, p.doubtful
	case a.AfterLate && twice > max(p.target(), time.Second) && load < p.within(twice*3/4):
		return twice, twice < Patience
	case load > a.InFlight: // it went ahead of others, and so spared the time that they take as batches
		return p.fixed, p.doubtful
	}
	return min(p.fixed, a.Took*3/2), p.doubtful // the quickest of many answers is quicker than most could be
}

// probeGap returns how long the path may stay full before it is drained for a probe, which leaves it idle for about the fixed delay.
func (p path) probeGap() time.Duration {
	if p.doubtful {
		return Patience + p.fixed
	}
	return Patience + 32*p.fixed
}

// rateAfterPrompt returns the rate, given an answer that has met the target.
// By Little's law the path has carried the places in flight in the answer's time.
func (p path) rateAfterPrompt(a Answer) float64 {
	shown := float64(a.InFlight) / max(a.Took, batch.ShortestBeat).Seconds() // a narrow link passes a few trades at any speed
	switch {
	case shown < p.rate:
		unproven := p.rate - max(shown, restingInFlight/p.target().Seconds())
		return p.rate - max(unproven, 0)/fadingAnswers
	case a.Took < p.fixed+max(p.fixed/2, batch.ShortestBeat): // it met no queue
		return shown
	}
	return (p.rate + shown) / 2 // the batches ahead may have been all but answered
}

// ordered takes in how long a batch waited for its block after a quorum had answered it.
func (p path) ordered(wait time.Duration) path {
	p.ordering += (min(wait, Patience) - p.ordering) / 4
	return p
}
