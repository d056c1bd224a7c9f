package fetch

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
)

const (
	minWindow = 64 << 10 // at the start, and in silence
	// Delay can take the window down to narrowWindow, since minWindow alone overflows the queue of a narrow link.
	narrowWindow = 32 << 10
	maxWindow    = 32 << 20
	maxSize      = 2 << 20 // of an answer that can be cut to any size
	// minCharge is what the smallest request counts for, which bounds the number of open calls.
	minCharge = 1 << 10

	// queueTarget is how much delay the node's own requests may add to its link, as in LEDBAT (RFC 6817).
	queueTarget = 100 * time.Millisecond

	// The patience has a low ceiling, since liars can make a node wait that long. A link that cannot
	// carry the smallest window in that time therefore carries some pieces twice. On a link that is proven
	// long the ceiling is counted from the end of its round trip: see [Scheduler.Timed].
	livePatience = 40 * time.Millisecond
	minPatience  = 250 * time.Millisecond
	maxPatience  = time.Second

	// An answer that takes overflowDelay shrinks the window, whatever its sender's quickest was.
	// It is counted from the end of a long link's round trip: see distance.
	overflowDelay = maxPatience * 3 / 4

	// narrowRate is the most bytes a second at which a late answer is taken for a dropped packet.
	// At higher rates it is more likely that of a busy machine, which needs a wide window. The cut
	// follows the quickest answer, so where delays are erratic each one lowers the rate, and deepens the next.
	narrowRate = 512 << 10

	// A long link shows the effect of a change only a round trip later, so full steps would overshoot.
	// They are divided by damping, for steadyFor after an answer that found the queue at its target.
	damping   = 4
	steadyFor = 3 * time.Second

	// The patience follows the median of at most maxSamples dealers, once there are minSamples.
	minSamples, maxSamples = 3, 5
	sampleLife             = 10 * time.Second
)

// A window is what the node has learned of its own link: how many bytes to keep in flight,
// and how long an honest answer may take.
type window struct {
	bytes   int
	samples []sample      // of distinct dealers, by when they were asked
	median  time.Duration // of those, or zero
	floor   time.Duration // how long an answer took with the smallest window
	rebased int           // how often floor has changed; each time the peers' quickest answers are forgotten
	backOff time.Duration // the patience after requests that met only silence
	trip    time.Duration // the quickest answer of a dealer, if that was under maxPatience, or zero
	proven  time.Duration // the round trip of a link that over f dealers have shown to be long, or zero
	dropped time.Time     // when a late answer was last taken for a dropped packet
	filled  time.Time     // when an answer last found the queue at its target

	last, jitter time.Duration // the time of the last answer, and the mean change from one to the next (RFC 3550)
	rate         float64       // of verified bytes, a second
	counting     time.Time     // since when counted has been added up
	counted      int
	fast         time.Time // when rate was last over narrowRate
}

type sample struct {
	from  sign.PublicKey
	asked time.Time
	took  time.Duration
}

// patience is how long a request may take before it is late.
func (w *window) patience() time.Duration { return max(w.measuredPatience(), w.backOff) }

func (w *window) measuredPatience() time.Duration {
	return min(max(minPatience, 6*w.median), maxPatience+w.proven)
}

// distance is the round trip of a long link, on which even the quickest answer outlasts the least
// patience. On any other it is zero. Slow liars can feign it until a prompt dealer is timed,
// so it lengthens no wait.
func (w *window) distance() time.Duration {
	if w.proven > 0 {
		return w.proven
	}
	if w.trip < minPatience {
		return 0
	}
	return w.trip
}

// overflowed reports whether an answer was so slow that the window must be too wide.
func (w *window) overflowed(took time.Duration) bool { return took > overflowDelay+w.distance() }

// tolerance is how long an answer may take before that is held against its sender. The link is to
// blame if dealers are as slow, and may be if no dealer has been timed.
func (w *window) tolerance() time.Duration {
	if w.median == 0 {
		return maxPatience + w.proven
	}
	return max(w.patience(), 2*w.median)
}

// sample notes how long a dealer took. Only dealers count, because fewer than a third of them lie.
// The latest to be asked are kept, and not the latest to answer, who would be the slowest.
func (w *window) sample(s sample) {
	w.samples = append(slices.DeleteFunc(w.samples, func(old sample) bool { return old.from == s.from }), s)
	slices.SortStableFunc(w.samples, func(a, b sample) int { return b.asked.Compare(a.asked) })
	w.samples = w.samples[:min(len(w.samples), maxSamples)]
	w.refresh(s.asked.Add(s.took))
	if s.took < cmp.Or(w.trip, maxPatience) {
		w.trip = max(s.took, 1)
	}
}

// quickest returns the time of the quickest sample, or zero.
func (w *window) quickest() time.Duration {
	if len(w.samples) == 0 {
		return 0
	}
	return slices.MinFunc(w.samples, func(a, b sample) int { return cmp.Compare(a.took, b.took) }).took
}

// refresh drops old samples, and takes the median of the others.
func (w *window) refresh(now time.Time) {
	w.samples = slices.DeleteFunc(w.samples, func(s sample) bool { return now.Sub(s.asked) > sampleLife+s.took })
	w.median = 0
	if len(w.samples) >= minSamples {
		took := make([]time.Duration, 0, maxSamples)
		for _, s := range w.samples {
			took = append(took, s.took)
		}
		slices.Sort(took)
		w.median = took[(len(took)-1)/2]
	}
}

// silence notes that requests became late. That is a liar's doing or the link's, so the
// window shrinks only if it happens again with no answer in time in between.
func (w *window) silence() {
	if w.backOff > 0 {
		w.bytes = max(min(w.bytes, minWindow), w.bytes/2)
	}
	w.backOff = min(max(minPatience, w.backOff)*3/2, maxPatience)
}

// learn moves the window after an answer that was not false.
func (w *window) learn(r *Request, full bool, took time.Duration) {
	if full {
		w.count(r.arrived, r.Bytes)
	}
	// A peer that is late again while dealers are prompt says nothing of the link. Liars could otherwise keep the window shut.
	if r.late && !r.preferred && r.arrived.Sub(r.peer.missed) < maxPenalty && w.median > 0 && !w.overflowed(2*w.median) {
		return
	}
	switch {
	case full:
		w.adjust(r, took)
	case r.Search.Bytes > 0 && w.overflowed(took):
		w.shrink(r) // on a link that drops packets, most slow answers come after another peer's
	}
	if r.late && r.pressing && !r.tiny() && r.Search.Wait == 0 && r.Search.Priority != Live {
		w.overflow(r, took)
	}
}

// tiny reports whether an answer takes a packet or two, which is too little to overflow a queue.
func (r *Request) tiny() bool { return r.Search.Bytes > 0 && r.Search.Bytes <= 2*minCharge }

// adjust moves the window after a verified answer. The queueing delay is measured against the
// sender's own quickest answer, so that a distant peer does not pass for a full link, and a near
// liar cannot make the others look slow.
func (w *window) adjust(r *Request, took time.Duration) {
	w.floor = max(w.floor, w.distance())
	p, base := r.peer, w.floor
	known := p.rebased == w.rebased && p.quickest > 0
	if known {
		base = max(base, p.quickest)
	}
	// A queue delays successive answers alike, and a busy machine does not. So jitter widens the target.
	if took < maxPatience {
		w.jitter += ((took - w.last).Abs() - w.jitter) / 16
		w.last = took
	}
	target := max(queueTarget, base/2, min(queueTarget+2*w.jitter, maxPatience*2/5-base))
	gain := min(max(-0.5, 1-float64(took-base)/float64(target)), 1)
	switch {
	case gain <= 0 && r.window == narrowWindow: // the delay is not of this node's making
		w.floor, gain = took, 1
		w.rebased++
		if len(w.samples) >= minSamples && w.quickest() < maxPatience { // the path may have become longer
			w.trip = w.quickest()
		}
	case !known: // it may just be further away than whoever set the floor
		gain = max(gain, 0)
	}
	w.floor -= max(w.floor-took, 0) / 64
	if p.rebased != w.rebased || !known || took < p.quickest {
		p.quickest, p.rebased = max(took, 1), w.rebased
	}

	// On a busy machine answers are delayed whatever the window. So delay alone does not take it
	// below what keeps up the recent rate, as in TCP Westwood.
	least := min(w.bytes, max(narrowWindow, int(w.rate*(base+target).Seconds())))
	overflowed := w.overflowed(took)
	if w.proven > 0 && r.preferred && known { // a pool mate that is always slow must not shut the window
		overflowed = took > base+overflowDelay
	}
	switch {
	case overflowed:
		gain, least = -0.5, w.leastAfter(r)
	case gain > 0 && !r.pressing:
		return
	}
	if gain <= 0 && known {
		w.filled = r.arrived
	}
	if w.distance() > 0 && r.arrived.Sub(w.filled) < steadyFor && !overflowed {
		gain /= damping
	}
	// The answers that a short queue lets through are prompt however many it drops, so after a drop only the rate can justify more.
	if gain > 0 && r.arrived.Sub(w.dropped) < sampleLife && w.rate <= narrowRate && w.distance() == 0 && r.Search.Priority != Blocks && !r.tiny() {
		if float64(w.bytes) >= w.rate*(took+queueTarget).Seconds() {
			return
		}
		gain /= damping
	}
	step := r.Bytes
	if r.Search.Bytes == 0 {
		step *= 2 // such a request takes at most half of the window
	}
	w.bytes = min(max(least, w.bytes+int(gain*float64(min(step, w.bytes)))), maxWindow)
}

// shrink is adjust for a slow answer that was of no use.
func (w *window) shrink(r *Request) {
	w.bytes = max(w.leastAfter(r), w.bytes-min(r.Bytes, w.bytes)/2)
}

// leastAfter returns how far a slow answer may cut the window. On a link that is proven long that takes
// seconds to open again, so the answers of one round trip together cut it by half at most.
func (w *window) leastAfter(r *Request) int {
	if w.proven == 0 {
		return narrowWindow
	}
	return max(narrowWindow, min(w.bytes, r.window/2))
}

// overflow notes a late answer to a request that was made while the window was well used. A link with a short queue
// drops packets before it delays them, so the answers that come in time show nothing, and go on opening the window.
// It is therefore cut to what keeps up the recent rate. Liars can answer late too, so it applies only up to narrowRate.
// The first answers over a long link are late for their distance alone, and do not count.
func (w *window) overflow(r *Request, took time.Duration) {
	// The rate is up to a second old, and zero at first. What has come since then took under a second.
	if max(w.rate, float64(w.counted)) > narrowRate || took <= w.distance()+minPatience || w.proven > 0 && took <= w.patience() {
		return
	}
	trip := max(w.floor, w.quickest())
	w.bytes, w.dropped = min(w.bytes, max(w.leastAfter(r), int(w.rate*(trip+queueTarget).Seconds()))), r.arrived
}

// count keeps rate at the best of the last few seconds.
func (w *window) count(now time.Time, bytes int) {
	if span := now.Sub(w.counting); span >= time.Second {
		w.rate = max(w.rate*0.9/span.Seconds(), float64(w.counted)/span.Seconds())
		w.counting, w.counted = now, 0
		if w.rate > narrowRate {
			w.fast = now
		}
	}
	w.counted += bytes
}

// BundleSize returns up to what size small pieces are best asked for together. Large answers choke a narrow link
// that drops packets. A busy machine shrinks the window too, so it is the rate that tells the two apart.
func (s *Scheduler) BundleSize() int {
	const narrowBundle, leastBundle = 3 << 10, 16 << 10
	w := &s.window
	if w.bytes < narrowRate && (w.fast.IsZero() || w.counting.Sub(w.fast) > trialLife) {
		return narrowBundle
	}
	return max(w.bytes/8, leastBundle)
}
