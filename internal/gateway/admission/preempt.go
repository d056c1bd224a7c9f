package admission

import (
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/random"
)

const (
	// sampleSize is how many calls are compared to find one that must give way.
	sampleSize = 16
	// maxPreemptions bounds the calls that one caller can end at a time.
	maxPreemptions = 128
)

// A PreemptiveLimiter is a Limiter for places whose holders choose how long to keep them: by
// sending slowly, reading slowly, or waiting for a block far ahead. In a plain Limiter six such
// holders could take every place, each two thirds of what the last had left.
//
// Here a caller that finds no room ends calls of those who hold more than twice what it
// does, the largest holder's first, as routers push out packets of the longest queue. So
// one who holds nothing always gets in, however many others there are.
//
// It takes no lock. The calls are kept in a table in random order, and a few neighbours
// there are a fair sample, in which a holder appears as often as it has calls.
type PreemptiveLimiter struct {
	Limiter
	table   []atomic.Pointer[Hold] // at most half full
	filled  []atomic.Uint64        // a bit for each slot, since the table is nearly empty when the limiter is small
	entered atomic.Uint64
	draws   atomic.Uint64
	seed    uint64
}

// A Call is what has a Hold.
type Call interface {
	// Preemptible reports whether ending the call would free what it holds.
	Preemptible() bool
	// Preempt ends the call, whose places have been taken back. It must not block.
	Preempt()
}

// A Hold is the places that one call has in a PreemptiveLimiter.
type Hold struct {
	limiter *PreemptiveLimiter
	share   *Share
	call    Call
	number  uint64       // in the order of entry
	slot    int          // in the table
	places  atomic.Int64 // zero once they have been given back
}

// NewPreemptiveLimiter returns a limiter of so many places, which must not be resized to more.
func NewPreemptiveLimiter(places int) *PreemptiveLimiter {
	r := &PreemptiveLimiter{table: make([]atomic.Pointer[Hold], 2*places), seed: random.Shared.Uint64()}
	r.filled = make([]atomic.Uint64, (len(r.table)+63)/64)
	r.Resize(places, places/int(Patience/time.Second))
	return r
}

// Admit takes at least one place for a call, or returns nil.
func (r *PreemptiveLimiter) Admit(s *Share, places int, call Call) *Hold {
	places = max(places, 1)
	if !r.seize(s, places) {
		return nil
	}
	h := &Hold{limiter: r, share: s, call: call, number: r.entered.Add(1)}
	h.places.Store(int64(places))
	for {
		h.slot = r.scatter()
		if r.table[h.slot].CompareAndSwap(nil, h) {
			r.filled[h.slot/64].Or(1 << (h.slot % 64))
			return h
		}
	}
}

func (r *PreemptiveLimiter) seize(s *Share, places int) bool {
	for preempted := 0; !r.Enter(s, places); preempted++ {
		victim := r.victim(2 * s.held.Load())
		if victim == nil || preempted == maxPreemptions {
			return false
		}
		if victim.Release() {
			victim.call.Preempt()
		}
	}
	return true
}

// victim returns the oldest call of the largest holder in a sample, if that holds more than least.
func (r *PreemptiveLimiter) victim(least int64) (victim *Hold) {
	seen := 0
	for h := range r.holds {
		held := h.share.held.Load()
		if (held > least || held == least && victim != nil && h.number < victim.number) && h.call.Preemptible() {
			victim, least = h, held
		}
		seen++
		if seen == sampleSize {
			break
		}
	}
	return victim
}

// holds yields the calls in the table, from a slot at random on.
func (r *PreemptiveLimiter) holds(yield func(*Hold) bool) {
	first := r.scatter()
	for i := range r.filled {
		word := (first/64 + i) % len(r.filled)
		for set := bits.RotateLeft64(r.filled[word].Load(), -first); set != 0; set &= set - 1 {
			h := r.table[64*word+(first+bits.TrailingZeros64(set))%64].Load()
			if h != nil && !yield(h) {
				return
			}
		}
	}
}

// scatter returns a slot at random, without the lock of a shared generator.
func (r *PreemptiveLimiter) scatter() int {
	return int(rand.NewPCG(r.seed, r.draws.Add(1)).Uint64() % uint64(len(r.table)))
}

// Grow takes more places, if the holder may have them.
func (h *Hold) Grow(places int) bool {
	if !h.limiter.seize(h.share, places) {
		return false
	}
	for {
		have := h.places.Load()
		if have == 0 {
			h.limiter.Leave(h.share, places)
			return false
		}
		if h.places.CompareAndSwap(have, have+int64(places)) {
			return true
		}
	}
}

// Release gives back the places, and reports whether that was yet to be done.
func (h *Hold) Release() bool {
	places := h.places.Swap(0)
	if places > 0 {
		h.limiter.filled[h.slot/64].And(^(1 << (h.slot % 64)))
		h.limiter.table[h.slot].Store(nil)
		h.limiter.Leave(h.share, int(places))
	}
	return places > 0
}
