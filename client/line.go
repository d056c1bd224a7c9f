package client

import (
	"container/list"
	"context"
	"fmt"
	"sync"

	"tidewater.example/sealed/internal/base/code"
)

// A line holds back a member's trades while one of them is crowded out: every
// gateway has turned it away. The rest would fare no better, and each refusal takes
// time from a ledger that has none to spare. So that one trade, the scout, keeps
// trying for them all.
//
// The line moves as TCP starts: each trade that ends lets two more go. It belongs
// to a member, and not to a process, so that one member's excess never holds up another.
type line struct {
	mu      sync.Mutex
	scout   *turn
	ended   uint
	waiting list.List // of chan struct{}, each closed when its trade may go
}

// creep is how many trades must end, while the scout has not, for one more to be under way.
const creep = 8

// A turn is one trade's way through a line.
type turn struct {
	line   *line
	waited bool
}

// wait returns when the trade may be sent. It is for the trade's beginning, and
// for each time that it stands back. Unless it fails, the turn is under way.
func (t *turn) wait(ctx context.Context) error {
	l := t.line
	l.mu.Lock()
	if l.scout == nil && (t.waited || l.waiting.Len() == 0) {
		l.mu.Unlock()
		t.waited = true
		return nil
	}
	called, join := make(chan struct{}), l.waiting.PushBack
	if t.waited {
		join = l.waiting.PushFront
	}
	place := join(called)
	l.mu.Unlock()
	t.waited = true

	select {
	case <-called:
		return nil
	case <-ctx.Done():
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-called:
		l.call(1) // in its stead
	default:
		l.waiting.Remove(place)
	}
	return fmt.Errorf("%w (%w)", code.Overloaded.Errorf("no gateway had room for this member's trades in time"), ctx.Err())
}

// standsBack is for a trade that is crowded out. It reports whether another is
// the scout, and if not makes this one so.
func (t *turn) standsBack() bool {
	l := t.line
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.scout == nil {
		l.scout = t
	}
	return l.scout != t
}

// end is for a turn that is under way.
func (t *turn) end() {
	l := t.line
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.scout == t {
		l.scout = nil
	}
	n := 2
	if l.ended++; l.scout != nil && l.ended%creep != 0 {
		n = 1
	}
	l.call(n)
}

func (l *line) call(n int) {
	for range min(n, l.waiting.Len()) {
		close(l.waiting.Remove(l.waiting.Front()).(chan struct{}))
	}
}
