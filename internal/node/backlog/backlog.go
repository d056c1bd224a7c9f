// Package backlog remembers which of a node's missing columns could not be fetched. It
// decides when each is tried again, and which are reported to the operator. It has no clock.
//
// A search for a column that is lost for good asks every node of the ledger, and every
// node makes that search. The pause between attempts therefore grows with the time that
// they have been failing. Liars cannot use the pause to delay a vote, because it is
// at most a second while a vote waits.
package backlog

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/storage/store"
)

const (
	// StuckAfter is how long attempts must fail before a gap is reported.
	StuckAfter = 10 * time.Second

	longestPause = 10 * time.Minute
	neededPause  = time.Second
	// capacity bounds the memory. A gap beyond it is tried in every sweep, and is not reported.
	capacity = 1 << 16
)

// A Backlog is safe for concurrent use. Its zero value is empty.
type Backlog struct {
	mu      sync.Mutex
	failing map[store.Gap]*attempts
}

type attempts struct {
	first, last time.Time // of those that failed
	searching   time.Time // the first of those since the last that was deferred, or zero
	found       int       // the most good columns that one of them gathered
	woken       bool      // the next one is due whatever the pause
	seen        bool      // the gap was still open in this sweep
}

func (a *attempts) stuck() bool {
	return !a.searching.IsZero() && a.last.Sub(a.searching) >= StuckAfter
}

// Due notes that a gap is still open, and reports whether to try it now.
func (b *Backlog) Due(now time.Time, gap store.Gap, voteWaits bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	a := b.failing[gap]
	if a == nil {
		return true
	}
	a.seen = true
	pause := min(a.last.Sub(a.first)/8, longestPause)
	if voteWaits {
		pause = min(pause, neededPause)
	}
	return a.woken || now.Sub(a.last) >= pause
}

// Failed notes an attempt that gathered too few columns, and reports whether the gap
// has just become stuck.
func (b *Backlog) Failed(now time.Time, gap store.Gap, found int) (nowStuck bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	a := b.attemptsAt(now, gap)
	if a == nil {
		return false
	}
	wasStuck := a.stuck()
	if a.searching.IsZero() {
		a.searching = now
	}
	a.last, a.found, a.woken, a.seen = now, max(a.found, found), false, true
	return a.stuck() && !wasStuck
}

// Deferred notes an attempt that could not ask the other nodes. The pause grows as after
// a failure, but the time after which the gap is stuck begins again.
func (b *Backlog) Deferred(now time.Time, gap store.Gap) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if a := b.attemptsAt(now, gap); a != nil {
		a.last, a.searching, a.woken, a.seen = now, time.Time{}, false, true
	}
}

// attemptsAt returns the record of a gap, which it begins if there is room, or else nil. b.mu is held.
func (b *Backlog) attemptsAt(now time.Time, gap store.Gap) *attempts {
	a := b.failing[gap]
	if a == nil && len(b.failing) < capacity {
		if b.failing == nil {
			b.failing = make(map[store.Gap]*attempts)
		}
		a = &attempts{first: now, last: now}
		b.failing[gap] = a
	}
	return a
}

// Closed forgets a gap.
func (b *Backlog) Closed(gap store.Gap) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.failing, gap)
}

// EndSweep is called when every open gap has been through Due. It forgets the
// others, which were closed in some other way.
func (b *Backlog) EndSweep() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for gap, a := range b.failing {
		if !a.seen {
			delete(b.failing, gap)
		}
		a.seen = false
	}
}

// Wake makes every gap due once.
func (b *Backlog) Wake() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, a := range b.failing {
		a.woken = true
	}
}

// A Stuck gap is one that the other nodes have not been able to fill for a while.
type Stuck struct {
	store.Gap
	Found int // the most good columns that were gathered at once
}

// Stuck returns those gaps, oldest first.
func (b *Backlog) Stuck() (stuck []Stuck) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for gap, a := range b.failing {
		if a.stuck() {
			stuck = append(stuck, Stuck{gap, a.found})
		}
	}
	slices.SortFunc(stuck, func(a, b Stuck) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), slices.Compare(a.Batch[:], b.Batch[:]))
	})
	return stuck
}
