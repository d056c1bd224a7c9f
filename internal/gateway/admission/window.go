package admission

import "time"

// Bounds on a Window, in places. A place is one trade of the usual size.
const (
	MinWindow = 1 << 10 // a full batch: with less, what a block costs would crowd out the trades
	MaxWindow = 1 << 15
)

const (
	// Tick is how often a Window expects to be adjusted.
	Tick = 250 * time.Millisecond
	// Target is the delay that a Window settles at under overload. It is well
	// above the delay of a healthy ledger, and of one that waits out a dead proposer.
	Target = 2 * time.Second

	// countedOrdering is the most of a trade's wait for a block that counts towards the Target.
	countedOrdering = Target / 4

	strainTicks = int(10 * time.Second / Tick)
)

// A Window says how many trades may be unsaved at once. It stands wide open
// while trades are saved promptly, so that a burst is taken whole. Once they are
// not, it closes to what the ledger saves in the Target time (Little's law):
// enough to keep the dealers busy, and no backlog beyond that.
//
// A long wait for a block is added to the Target. Faulty proposers and slow links cause that wait
// at any load, so a smaller window would save fewer trades at the same delay, and shrink again.
// It is not safe for concurrent use.
type Window struct {
	least, most float64
	places      float64
	rate        float64       // places saved a second, smoothed
	delay       time.Duration // as last seen
	excused     time.Duration // the part of it that does not count

	// Since the last tick.
	saved            int
	waited, excusing time.Duration // summed over places
	// For how long trades have been waiting with none saved, and since a quorum last answered a batch.
	stalled, unanswered time.Duration
	// For how many more ticks the dealers count as short of CPU.
	strained int
}

// NewWindow returns an open window for trades.
func NewWindow() *Window { return newWindow(MinWindow, MaxWindow) }

func newWindow(least, most float64) *Window { return &Window{least: least, most: most, places: most} }

// Delay returns how long the latest trades took, or if that is longer, for how
// long those waiting have seen none saved.
func (w *Window) Delay() time.Duration { return max(w.delay, w.stalled) }

// Saved notes that a trade of so many places was saved after this delay.
func (w *Window) Saved(places int, delay time.Duration) {
	w.saved += places
	w.waited += time.Duration(places) * delay
}

// Ordered notes how much of a saved trade's delay came after a quorum had answered its batch.
func (w *Window) Ordered(places int, wait time.Duration) {
	w.excusing += time.Duration(places) * max(wait-countedOrdering, 0)
}

// Acked notes that a quorum has answered a batch.
func (w *Window) Acked() { w.unanswered = 0 }

// enough returns the places that keep the dealers busy at the present rate.
func (w *Window) enough() float64 { return w.rate * (Target + w.excused).Seconds() }

// Narrow is for when the dealers are known to be behind, though delays have yet to
// show it. The window closes at once to a little more than it would settle at.
//
// But for a while it keeps room for two full batches, even if that means delays past
// the Target. Dealers short of CPU spend much of it on batches and blocks as such: a
// smaller window would save fewer trades, and so shrink again.
func (w *Window) Narrow() {
	w.places = min(w.places, max(1.5*w.enough(), 3*w.least))
	w.strained = strainTicks
}

// Adjust ends a tick, given the places now taken, and returns the new size.
func (w *Window) Adjust(taken int) int {
	w.rate += (float64(w.saved)/Tick.Seconds() - w.rate) / 8
	w.stalled += Tick
	if w.saved > 0 || taken == 0 {
		w.stalled = 0
	}
	w.unanswered += Tick
	delay := min(w.stalled, w.unanswered)
	switch {
	case w.saved > 0:
		w.delay, w.excused = w.waited/time.Duration(w.saved), w.excusing/time.Duration(w.saved)
		delay = w.delay - w.excused
	case taken == 0:
		w.delay, w.excused = 0, 0
	}
	enough := w.enough()
	switch {
	case delay > Target:
		w.places += (min(enough, w.places) - w.places) / 4
	case delay > Target/2 || w.stalled > 0:
		w.places = max(w.places, enough)
	default:
		w.places *= 1.25
	}
	least := w.least
	if w.strained > 0 {
		least, w.strained = 2*least, w.strained-1
	}
	w.places = min(max(w.places, least), w.most)
	w.saved, w.waited, w.excusing = 0, 0, 0
	return int(w.places)
}
