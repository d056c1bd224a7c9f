package failover

import (
	"math"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/random"
)

const (
	// budgetReserve is how many tokens a Pool starts with, and the balance to which it always drifts back.
	budgetReserve = 3
	// budgetMemory is the time constant of that drift, in multiples of the Patience. An empty budget so has
	// a token again after 24 of those, and a quiet week saves up nothing for the next overload.
	budgetMemory = 60
	// callsPerToken is how many calls must succeed to earn a token.
	callsPerToken = 25
)

// A Budget pays for everything that a Pool sends because a gateway is slow, full or out of reach. Tokens
// are given back when another gateway serves the call promptly, since the first one was then at fault. When
// the whole ledger is slow none come back, and members stay where they are. See docs/spec/overload.md.
type Budget struct {
	patience time.Duration
	jittered func(time.Duration) time.Duration // lengthens each wait

	mu        sync.Mutex
	surplus   float64           // the balance less the reserve
	updated   time.Time         // when the drift was last applied
	trickleAt [duties]time.Time // from when one attempt needs no token
}

// add applies the drift up to now, and then a change. It returns the balance. The caller holds mu.
func (b *Budget) add(tokens float64, now time.Time) float64 {
	if now.After(b.updated) {
		b.surplus *= math.Exp(-float64(now.Sub(b.updated)) / budgetMemory / float64(b.patience))
		b.updated = now
	}
	b.surplus += tokens
	return budgetReserve + b.surplus
}

// Balance returns the tokens that are left.
func (b *Budget) Balance(now time.Time) float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.add(0, now)
}

// Credit adds tokens that were earned, or are given back.
func (b *Budget) Credit(tokens float64, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(tokens, now)
}

// Take spends a token, if that leaves at least keep.
func (b *Budget) Take(keep float64, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.add(0, now) < 1+keep {
		return false
	}
	b.add(-1, now)
	return true
}

// trickle allows one attempt without a token, and then none of that duty for the given time, however many calls are waiting.
// Without it a Pool would take minutes to find the one gateway that works.
func (b *Budget) trickle(d Duty, gap time.Duration, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Before(b.trickleAt[d]) {
		return false
	}
	b.trickleAt[d] = now.Add(gap)
	return true
}

func (b *Budget) nextTrickle(d Duty) time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.trickleAt[d]
}

// Jittered lengthens a wait by up to a half, so that members who were refused together do not come back together.
func Jittered(wait time.Duration) time.Duration { return wait + random.Duration(wait/2+1) }
