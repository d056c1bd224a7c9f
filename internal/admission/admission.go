// Package admission decides how much work a gateway takes on, and whose. It
// does no I/O and reads no clock, and nothing in it is safe for concurrent use.
package admission

import (
	"math/rand/v2"
	"time"
)

// A Room has a number of places, which members M hold while they are served.
//
// A member may hold twice what is still free (Choudhury and Hahne, IEEE/ACM
// Trans. Networking 6, 1998). So the busiest member is not hindered while there
// is slack, and those who hold little get in until the very last place.
type Room[M comparable] struct {
	Places int // may be changed at any time

	taken  int
	held   map[M]int
	booked time.Time // when the last member turned away was told to return
}

// Bounds on the time after which to try again.
const (
	minRetry = 50 * time.Millisecond
	maxRetry = 10 * time.Second
)

// minTrickle is how many may return each second to a room that has all but closed.
const minTrickle = 1000

// Enter takes places for a member. If it cannot, it says when to try again.
func (r *Room[M]) Enter(member M, places int, now time.Time) (retry time.Duration, ok bool) {
	if free := r.Places - r.taken; places > free || r.held[member] >= 2*free {
		return r.Book(now), false
	}
	if r.held == nil {
		r.held = make(map[M]int)
	}
	r.taken += places
	r.held[member] += places
	return 0, true
}

// Leave gives back what Enter took.
func (r *Room[M]) Leave(member M, places int) {
	r.taken -= places
	if r.held[member] -= places; r.held[member] == 0 {
		delete(r.held, member)
	}
}

// Taken returns the number of places held.
func (r *Room[M]) Taken() int { return r.taken }

// Book returns when one who is turned away should come back. Each gets the
// moment after the last one's, a roomful a second, so that a crowd returns as a
// trickle however large it is.
func (r *Room[M]) Book(now time.Time) time.Duration {
	retry := max(minRetry, r.booked.Sub(now)+time.Second/time.Duration(max(r.Places, minTrickle)))
	if retry > maxRetry {
		return maxRetry/2 + rand.N(maxRetry/2)
	}
	r.booked = now.Add(retry)
	return retry
}
