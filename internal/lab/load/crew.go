package load

import (
	"context"
	"sync"
)

// A crew does jobs on up to a limit of goroutines. It reuses them, because growing a
// new stack for every trade would be a good part of the load's cost. The one that
// finished last goes first: the collector has not yet shrunk its stack.
//
// Each goroutine has a context of its own. Every call with a deadline takes its parent
// context's lock, and controllers that share nothing must not queue for one.
type crew[T any] struct {
	ctx    context.Context
	work   func(context.Context, T)
	unused int
	wg     sync.WaitGroup

	mu    sync.Mutex
	freed sync.Cond
	idle  []chan T // the inbox of each goroutine that has no job
	all   []chan T
}

func newCrew[T any](ctx context.Context, limit int, work func(context.Context, T)) *crew[T] {
	c := &crew[T]{ctx: ctx, work: work, unused: limit}
	c.freed.L = &c.mu
	return c
}

// assign starts a job, and waits only if the whole crew is busy. It is for one
// goroutine to call.
func (c *crew[T]) assign(job T) {
	c.mu.Lock()
	if len(c.idle) == 0 && c.unused > 0 {
		c.hire()
	}
	for len(c.idle) == 0 {
		c.freed.Wait()
	}
	inbox := c.idle[len(c.idle)-1]
	c.idle = c.idle[:len(c.idle)-1]
	c.mu.Unlock()
	inbox <- job
}

func (c *crew[T]) hire() {
	inbox := make(chan T, 1)
	c.unused--
	c.idle, c.all = append(c.idle, inbox), append(c.all, inbox)
	c.wg.Go(func() {
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		for job := range inbox {
			c.work(ctx, job)
			c.mu.Lock()
			c.idle = append(c.idle, inbox)
			c.mu.Unlock()
			c.freed.Signal()
		}
	})
}

// finish waits for every job.
func (c *crew[T]) finish() {
	for _, inbox := range c.all {
		close(inbox)
	}
	c.wg.Wait()
}
