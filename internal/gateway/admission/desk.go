package admission

import (
	"sync/atomic"
	"time"
)

// Bounds on a Desk, in places. A place is one question about one trade.
const (
	MinDesk = 1 << 3
	MaxDesk = 1 << 10 // at which no link to a dealer runs out of calls

	// tradesPerQuestion is how many unsaved trades earn a Desk a place under strain.
	// A read is over in a fraction of a trade's wait, and costs several trades' work.
	tradesPerQuestion = 64

	// turnover is how many questions a place serves in a second, when all is well.
	turnover = 10
)

// A Desk is a Room for questions that cost the dealers work. Like the room for
// trades it follows its own delay. It also yields to that room: a read passes
// through no queue, so left alone, reads would take all of a busy dealer's time
// and still look prompt.
type Desk struct {
	Room
	window           *Window
	answered, waited atomic.Int64 // since the last tick
}

// NewDesk returns an open desk.
func NewDesk() *Desk {
	d := &Desk{window: newWindow(MinDesk, MaxDesk)}
	d.Resize(MaxDesk)
	return d
}

// Book is that of a Room, but a desk that has all but closed calls few back: they
// would only be turned away again, at the cost of the trades that it yields to.
func (d *Desk) Book(now time.Time) time.Duration { return d.book(now, turnover*d.Places()) }

// Answered notes that a question of so many places has ended, well or not.
func (d *Desk) Answered(places int, delay time.Duration) {
	d.waited.Add(int64(places) * int64(delay))
	d.answered.Add(int64(places))
}

// Adjust ends a tick, given the Ceiling. Only one goroutine may call it.
func (d *Desk) Adjust(ceiling int) {
	if places := d.answered.Swap(0); places > 0 {
		d.window.Saved(int(places), time.Duration(d.waited.Swap(0)/places))
	}
	d.window.most = float64(min(max(ceiling, MinDesk), MaxDesk))
	d.Resize(d.window.Adjust(d.Taken()))
}

// Ceiling returns the most places that a Desk may have beside this room for
// trades and its window. Slow trades alone are no strain, unless they are very
// slow: dealers may just be far apart.
func Ceiling(trades *Room, w *Window, now time.Time) int {
	if w.Delay() > Target || w.Delay() > Target/2 && trades.Crowded(now) {
		return min(trades.Places(), int(w.rate*Target.Seconds())) / tradesPerQuestion
	}
	return MaxDesk
}
