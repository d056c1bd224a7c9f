package gateway

import (
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
)

// columnDelays is how long each seat has lately taken over a read of many trades. Such an answer is large, so its time
// follows the link's rate, which the dealers' small answers do not show. A hedge timed by those would ask every dealer
// for every column just when the link is full, and then give up the answers that are on their way.
type columnDelays struct {
	mu    sync.Mutex
	seats [quorum.MaxSeats]time.Duration
}

// note takes the time for which a seat was awaited. A wait that ended with no answer can only raise the seat's delay.
func (c *columnDelays) note(seat int, waited time.Duration, answered bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if answered {
		c.seats[seat] -= c.seats[seat] / 8
	}
	c.seats[seat] = max(c.seats[seat], waited)
}

// usual returns what the fastest f+1 seats take, which liars cannot raise.
func (c *columnDelays) usual(size quorum.Size) time.Duration {
	c.mu.Lock()
	delays := c.seats
	c.mu.Unlock()
	slices.Sort(delays[:size])
	return delays[size.Faulty()]
}
