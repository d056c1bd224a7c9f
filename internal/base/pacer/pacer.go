// Package pacer keeps a process's background work from taking the CPU that live work needs.
//
// Background work comes in steps of a few milliseconds, each under a turn from [Queue.Take]. There are turns for
// half of the cores. While live work is in progress, a turn rests for three times as long as it has worked.
// So background work yields, but no amount of live work can starve it.
package pacer

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	restPerWork = 3
	// shortestRest lets the rests of short steps add up, since a timer may be a millisecond late.
	shortestRest = 4 * time.Millisecond
	// longestStep is the most that one step is charged. A longer one has probably waited for a disk.
	longestStep = 50 * time.Millisecond
)

// A Pacer shares out the turns of one process. It is safe for concurrent use.
type Pacer struct {
	turns turns

	mu   sync.Mutex
	live int
	idle chan struct{} // closed while no live work is in progress
}

// New returns a Pacer with at least two turns, so that one can wait for a disk.
func New() *Pacer {
	p := &Pacer{turns: newTurns(max(2, runtime.GOMAXPROCS(0)/2), restPerWork), idle: make(chan struct{})}
	close(p.idle)
	return p
}

// Turns returns how many steps can run at once.
func (p *Pacer) Turns() int { return cap(p.turns.free) }

// Live says that live work needs the CPU until done is called. It never waits.
func (p *Pacer) Live() (done func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.live == 0 {
		p.idle = make(chan struct{})
	}
	p.live++
	return p.endLive
}

func (p *Pacer) endLive() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.live--
	if p.live == 0 {
		close(p.idle)
	}
}

func (p *Pacer) nextIdle() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.idle
}

// A Queue holds the steps of one kind of work. However many wait in it, those of another queue pass all but a few.
type Queue struct {
	pacer *Pacer
	turns turns
}

// Queue returns a new queue for work that somebody waits for. It rests only during live work.
func (p *Pacer) Queue() *Queue { return &Queue{p, newTurns(p.Turns(), 0)} }

// Share returns a new queue for work that is in no hurry. It runs one step at a time, and takes
// only a share of one core, above 0 and up to 1, even with no live work. Other processes may need the rest.
func (p *Pacer) Share(share float64) *Queue { return &Queue{p, newTurns(1, 1/share-1)} }

// Take waits for a turn, and fails only if ctx ends. The caller does one step and then calls done.
// A step must not wait for the network or for another turn.
func (q *Queue) Take(ctx context.Context) (done func(), err error) {
	own, err := q.turns.take(ctx, func() <-chan struct{} { return nil })
	if err != nil {
		return nil, err
	}
	shared, err := q.pacer.turns.take(ctx, q.pacer.nextIdle)
	if err != nil {
		q.turns.put(own, 0)
		return nil, err
	}
	began := time.Now()
	return func() {
		worked := min(time.Since(began), longestStep)
		q.pacer.turns.put(shared, worked)
		q.turns.put(own, worked)
	}, nil
}

// turns is a semaphore whose tokens each carry the rest that they owe.
type turns struct {
	free        chan time.Duration
	restPerWork float64
}

func newTurns(count int, restPerWork float64) turns {
	t := turns{make(chan time.Duration, count), restPerWork}
	for range count {
		t.free <- 0
	}
	return t
}

// take waits for a free turn and for its rest, which ends early once the channel from excused is closed.
func (t turns) take(ctx context.Context, excused func() <-chan struct{}) (owed time.Duration, err error) {
	select {
	case owed = <-t.free:
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	if owed < shortestRest {
		return owed, nil
	}
	select {
	case <-excused():
	case <-time.After(owed):
	case <-ctx.Done():
		t.put(owed, 0)
		return 0, ctx.Err()
	}
	return 0, nil
}

func (t turns) put(owed, worked time.Duration) {
	t.free <- owed + time.Duration(t.restPerWork*float64(worked))
}
