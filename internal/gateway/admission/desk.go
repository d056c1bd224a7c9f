package admission

import (
	"slices"
	"sort"
	"sync"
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

	// maxTurns is how many members may wait at a Desk before it takes only those who go ahead of the last.
	maxTurns = 256
)

// A Desk is a Room for questions that cost the dealers work. Like the room for
// trades it follows its own delay. It also yields to that room: a read passes
// through no queue, so left alone, reads would take all of a busy dealer's time
// and still look prompt.
//
// A member who has no place at a full Desk may wait for its Turn, and while any does, nobody
// else enters. Otherwise a few members who ask all the time would get every place that comes free.
// Turns come in the order in which members first asked, even if they were turned away or gave up
// meanwhile. So however many others ask, each of them passes a member at most once,
// except for preferred members, who have every other Turn.
type Desk struct {
	Room
	window           *Window
	answered, waited atomic.Int64 // since the last tick

	queued atomic.Int32 // the length of turns, which keeps all but a full Desk free of the lock
	mu     sync.Mutex
	turns  []*Turn // by seniority

	calledPreferred bool // the last Turn that came was a preferred member's; mu guards it

	drawn    atomic.Int64 // the last seniority that was given out
	youngest atomic.Int64 // that of the last of turns
}

// A Turn is one member's wait at a Desk.
type Turn struct {
	// Come is closed when the places have been taken for the member.
	Come      chan struct{}
	share     *Share
	places    int
	seniority int64
}

// Enter is that of a Room, but passes nobody who waits.
func (d *Desk) Enter(s *Share, places int) bool {
	return d.queued.Load() == 0 && d.Room.Enter(s, places)
}

// Leave is that of a Room, and passes the places on.
func (d *Desk) Leave(s *Share, places int) {
	d.Room.Leave(s, places)
	d.callNext()
}

// Wait returns a Turn, or nil if the member has a place or a Turn already, or too many who are senior to it wait.
func (d *Desk) Wait(s *Share, places int) *Turn {
	if s.held.Load() > 0 || places > MinDesk {
		return nil
	}
	// If all who wait are preferred, there is room for another member however many they are.
	seniority, youngest := d.seniorityOf(s), d.youngest.Load()
	if d.queued.Load() >= maxTurns && youngest > 0 && seniority > youngest || s.waiting.Swap(true) {
		return nil
	}
	t := &Turn{Come: make(chan struct{}), share: s, places: places, seniority: seniority}
	d.mu.Lock()
	i := sort.Search(len(d.turns), func(i int) bool { return d.turns[i].seniority > seniority })
	d.turns = slices.Insert(d.turns, i, t)
	d.youngest.Store(d.turns[len(d.turns)-1].seniority)
	d.queued.Add(1)
	d.mu.Unlock()
	d.callNext()
	return t
}

// seniorityOf draws a member's seniority unless it has one. That of a preferred member is zero.
func (d *Desk) seniorityOf(s *Share) int64 {
	if s.preferred {
		return 0
	}
	if kept := s.seniority.Load(); kept > 0 {
		return kept
	}
	drawn := d.drawn.Add(1)
	s.seniority.Store(drawn)
	return drawn
}

// GiveUp ends a Turn, and gives back its places if it has come meanwhile.
func (d *Desk) GiveUp(t *Turn) {
	d.mu.Lock()
	i := slices.Index(d.turns, t)
	if i >= 0 {
		d.remove(i)
	} else {
		d.Room.Leave(t.share, t.places)
	}
	d.mu.Unlock()
	d.callNext()
}

func (d *Desk) callNext() {
	if d.queued.Load() == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.turns) > 0 {
		i := d.next()
		t := d.turns[i]
		if !d.Room.Enter(t.share, t.places) {
			return
		}
		d.calledPreferred = t.share.preferred
		t.share.seniority.Store(0)
		close(t.Come)
		d.remove(i)
	}
}

// next returns the index of the Turn that is to come. Preferred members get no two in a row
// while another waits, or as few of them as the Desk has places could shut out everybody else.
func (d *Desk) next() int {
	other := sort.Search(len(d.turns), func(i int) bool { return !d.turns[i].share.preferred })
	if d.calledPreferred && other < len(d.turns) {
		return other
	}
	return 0
}

func (d *Desk) remove(i int) {
	d.turns[i].share.waiting.Store(false)
	d.turns = slices.Delete(d.turns, i, i+1)
	d.queued.Add(-1)
}

// NewDesk returns an open desk.
func NewDesk() *Desk {
	d := &Desk{window: newWindow(MinDesk, MaxDesk, questionSlack)}
	d.Resize(MaxDesk, Patience)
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
	var delay time.Duration
	if places := d.answered.Swap(0); places > 0 {
		delay = time.Duration(d.waited.Swap(0) / places)
		d.window.Answered(int(places), delay)
	}
	d.window.most = float64(min(max(ceiling, MinDesk), MaxDesk))
	d.Resize(d.window.Adjust(d.Taken(), delay), Patience)
	d.callNext()
}

// Ceiling returns the most places that a Desk may have while it yields to the trades of this window.
func Ceiling(w *Window) int { return int(w.rate*Patience.Seconds()) / tradesPerQuestion }
