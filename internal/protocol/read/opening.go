package read

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/crypto/share"
)

// openedTogether is the most trades that one core opens at once. Fewer would share too little of their arithmetic.
const openedTogether = 128

// cores hands out a turn on each core for opening trades, to the oldest job first. A stream that is behind has hundreds
// of entries ready. If they shared the cores, all would end late, and the stream's caller would get no more time than one of them.
// If they queued as they came, an entry whose dealers were slow would wait behind all that the stream yields after it.
type cores struct {
	mu      sync.Mutex
	free    int
	waiting []coreWaiter // oldest first
}

type coreWaiter struct {
	since time.Time
	turn  chan struct{} // closed when it has one
}

// openEach opens the trades of a job that was made at some time, on as many cores as are free.
func (c *cores) openEach(ctx context.Context, since time.Time, attempts []share.Attempt, open func([]share.Attempt)) error {
	if len(attempts) <= 1 { // a single read does not queue behind a stream
		open(attempts)
		return nil
	}
	runs := (len(attempts) + openedTogether - 1) / openedTogether
	var opening errgroup.Group
	for run := range slices.Chunk(attempts, (len(attempts)+runs-1)/runs) {
		turn := c.queue(since)
		opening.Go(func() error {
			select {
			case <-turn:
				open(run)
			case <-ctx.Done():
			}
			c.leave(turn)
			return ctx.Err()
		})
	}
	return opening.Wait()
}

func (c *cores) queue(since time.Time) (turn chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	turn = make(chan struct{})
	if c.free > 0 {
		c.free--
		close(turn)
		return turn
	}
	at := len(c.waiting)
	for at > 0 && c.waiting[at-1].since.After(since) {
		at--
	}
	c.waiting = slices.Insert(c.waiting, at, coreWaiter{since, turn})
	return turn
}

// leave gives up a turn, or the wait for it.
func (c *cores) leave(turn chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch i := slices.IndexFunc(c.waiting, func(w coreWaiter) bool { return w.turn == turn }); {
	case i >= 0:
		c.waiting = slices.Delete(c.waiting, i, i+1)
	case len(c.waiting) > 0:
		close(c.waiting[0].turn)
		c.waiting = slices.Delete(c.waiting, 0, 1)
	default:
		c.free++
	}
}
