package load

import "sync"

// A crew does jobs on up to a limit of goroutines. It reuses them, because
// growing a new stack for every trade would be a good part of the load's cost.
type crew[T any] struct {
	work   func(T)
	jobs   chan T
	unused int
	wg     sync.WaitGroup
}

func newCrew[T any](limit int, work func(T)) *crew[T] {
	return &crew[T]{work: work, jobs: make(chan T), unused: limit}
}

// assign starts a job, and waits only if the whole crew is busy. It is for one
// goroutine to call.
func (c *crew[T]) assign(job T) {
	select {
	case c.jobs <- job:
		return
	default:
	}
	if c.unused == 0 {
		c.jobs <- job
		return
	}
	c.unused--
	c.wg.Go(func() {
		c.work(job)
		for job := range c.jobs {
			c.work(job)
		}
	})
}

// finish waits for every job.
func (c *crew[T]) finish() {
	close(c.jobs)
	c.wg.Wait()
}
