package admission

import (
	"container/list"
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// maxWaiting is how many calls of each Class may wait in a Queue.
	maxWaiting = 256
	// turnover is how many calls a place serves in a second, when all is well.
	turnover = 10
)

// A Class is a kind of caller. While calls of both classes wait, each gets half of the places that come free.
type Class int

const (
	Crowd    Class = iota // any member
	Grantees              // holders of a grant, such as settlement, which needs far more than an equal share
	classes
)

// longestWait is how long a call may wait in a Queue. A grantee reads a stream, which stops at any call that is refused.
var longestWait = [classes]time.Duration{Crowd: Patience, Grantees: 3 * Patience}

// A Queue is a fair queue before a Window, for calls whose places cannot be taken back.
//
// Within a Class it uses start-time fair queueing: a member's tag counts the places that it has had, and the oldest call
// of the member with the least tag goes first. A member who is turned away keeps its tag while those of the others
// rise, so it gets in however many they are. In a full queue, the call that would be served last gives way.
type Queue struct {
	mu      sync.Mutex
	limiter Limiter // is changed only under mu
	window  *Window
	serving list.List // of the times at which the calls that have places got them, oldest first
	waiting [classes][]*waiter
	virtual [classes]int64 // the highest tag that has been served
	quota   int            // how many more places the Crowd may be given in this tick
	lead    int            // how many more places Grantees have had than the Crowd, while both waited
}

// A Flow is one member's standing in one Queue, whose lock guards it.
type Flow struct {
	held   Share
	tag    int64 // rises by the places that it is served, from the virtual time at the least
	queued int64 // the places that it waits for
}

type waiter struct {
	flow   *Flow
	places int
	done   chan struct{} // closed when it no longer waits
	entry  *list.Element // in Queue.serving, if it got its places
}

// NewQueue returns an empty queue.
func NewQueue(b Bounds) *Queue {
	q := &Queue{window: newWindow(b), quota: math.MaxInt}
	q.limiter.Resize(q.window.Places(), 0)
	return q
}

// Places returns the size of the queue's window.
func (q *Queue) Places() int { return q.limiter.Places() }

// Acquire waits a while for places. It returns nil if it got none, and otherwise the function that gives them
// back. That is told whether the call was answered, since only then does it show what the dealers can carry.
func (q *Queue) Acquire(ctx context.Context, class Class, f *Flow, places int) (release func(answered bool)) {
	w := &waiter{flow: f, places: places, done: make(chan struct{})}
	q.join(class, w)
	select {
	case <-w.done:
	case <-time.After(longestWait[class]):
		q.giveUp(class, w)
	case <-ctx.Done():
		q.giveUp(class, w)
	}
	if w.entry == nil {
		return nil
	}
	return func(answered bool) {
		q.mu.Lock()
		defer q.mu.Unlock()
		began := q.serving.Remove(w.entry).(time.Time)
		if answered {
			q.window.Answered(places, time.Since(began))
		}
		q.limiter.Leave(&f.held, places)
		q.dispatch()
	}
}

func (q *Queue) join(class Class, w *waiter) {
	q.mu.Lock()
	defer q.mu.Unlock()
	w.flow.queued += int64(w.places)
	q.waiting[class] = append(q.waiting[class], w)
	q.dispatch()
	waiting := q.waiting[class]
	if len(waiting) <= maxWaiting {
		return
	}
	last := 0
	for i, other := range waiting {
		if other.flow.tag+other.flow.queued >= waiting[last].flow.tag+waiting[last].flow.queued {
			last = i
		}
	}
	q.remove(class, last)
}

// next returns the index of the call whose turn it is within a class, or -1. As in a Limiter,
// no member of the Crowd may hold more than twice what is free.
func (q *Queue) next(class Class) int {
	if class == Crowd && q.quota <= 0 {
		return -1
	}
	first, waiting := -1, q.waiting[class]
	for i, w := range waiting {
		if (first < 0 || w.flow.tag < waiting[first].flow.tag) && (class == Grantees || !q.limiter.isHog(&w.flow.held)) {
			first = i
		}
	}
	return first
}

func (q *Queue) giveUp(class Class, w *waiter) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if i := slices.Index(q.waiting[class], w); i >= 0 {
		q.remove(class, i)
		q.dispatch()
	}
}

func (q *Queue) remove(class Class, i int) {
	w := q.waiting[class][i]
	q.waiting[class] = slices.Delete(q.waiting[class], i, i+1)
	w.flow.queued -= int64(w.places)
	close(w.done)
}

// dispatch gives places to those whose turn it is. No smaller call passes one that does not fit yet.
func (q *Queue) dispatch() {
	for {
		class, i := Crowd, q.next(Crowd)
		contested := i >= 0 && len(q.waiting[Grantees]) > 0
		if len(q.waiting[Grantees]) > 0 && (i < 0 || q.lead <= 0) {
			class, i = Grantees, q.next(Grantees)
		}
		if i < 0 {
			return
		}
		w := q.waiting[class][i]
		if !q.limiter.take(&w.flow.held, w.places, q.Places()) {
			return
		}
		if class == Crowd {
			q.quota -= w.places
		}
		switch {
		case contested && class == Grantees:
			q.lead += w.places
		case contested:
			q.lead -= w.places
		}
		q.virtual[class] = max(q.virtual[class], w.flow.tag)
		w.flow.tag = max(q.virtual[class], w.flow.tag) + int64(w.places)
		w.entry = q.serving.PushBack(time.Now())
		q.remove(class, i)
	}
}

// Book returns when a caller that was turned away should come back. A queue that has all but closed calls few of
// the Crowd back, since they would only be turned away again. Grantees are few, and never wait behind them.
func (q *Queue) Book(class Class, f *Flow, now time.Time) time.Duration {
	if class == Grantees {
		return Tick
	}
	return q.limiter.book(&f.held, now, turnover*q.Places())
}

// Adjust ends a tick, and leaves the window no larger than the ceiling, unless that is below its Bounds.
// The Crowd is given only as many places in the next tick, since quick calls could fill a link through the smallest window.
func (q *Queue) Adjust(ceiling int, now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	var oldest time.Duration
	if first := q.serving.Front(); first != nil {
		oldest = now.Sub(first.Value.(time.Time))
	}
	places := q.window.Adjust(q.limiter.Taken(), oldest)
	q.quota = max(ceiling, q.window.bounds.Least)
	q.limiter.Resize(min(places, q.quota), 0)
	q.dispatch()
}
