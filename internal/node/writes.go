package node

import (
	"context"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

const (
	// hungAfter is how long a write or a sync may take before the node counts itself out. A disk that hangs gives no error.
	hungAfter = 10 * time.Second
	// slowWriteMemory is how long a slow write is remembered. On a disk that stalls, many between the slow ones are quick.
	slowWriteMemory = 10 * time.Second
	// A write that takes over slowWrite adds to the spell. Gateways are told of no write longer than the spell over spellPerWrite,
	// because all that they take on during one stall would have to cross their links after it.
	slowWrite     = 250 * time.Millisecond
	spellPerWrite = 8
	longestSpell  = time.Minute
)

// writes are those under way on which saving depends.
type writes struct {
	open sync.Map // the *time.Time at which each began

	mu      sync.Mutex
	slowest time.Duration
	endedAt time.Time // when that one did

	spell   time.Duration // the time spent in slow writes, less half of the time between them
	spellAt time.Time     // when the last of those ended
}

// begin notes a write until the function that it returns is called.
func (w *writes) begin() (end func()) {
	began := new(time.Now())
	w.open.Store(began, nil)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.open.Delete(began)
		now := time.Now()
		took := now.Sub(*began)
		if took > w.remembered(now) {
			w.slowest, w.endedAt = took, now
		}
		if took > slowWrite {
			w.spell, w.spellAt = w.spellWith(took, now), now
		}
	}
}

// spellWith returns the spell, with a write that has lasted so long until now. The caller holds w.mu.
func (w *writes) spellWith(write time.Duration, now time.Time) time.Duration {
	passed := now.Sub(w.spellAt)
	write = min(write, passed)
	return min(max(w.spell-(passed-write)/2, 0)+write, longestSpell)
}

// remembered returns what the slowest recent write took, fading to nothing. The caller holds w.mu.
func (w *writes) remembered(now time.Time) time.Duration {
	left := max(1-now.Sub(w.endedAt).Seconds()/slowWriteMemory.Seconds(), 0)
	return time.Duration(left * float64(w.slowest))
}

// oldest returns how long the first of the open writes has lasted.
func (w *writes) oldest() (age time.Duration) {
	for began := range w.open.Range {
		age = max(age, time.Since(*began.(*time.Time)))
	}
	return age
}

// hung reports whether one has lasted too long.
func (w *writes) hung() bool { return w.oldest() > hungAfter }

// serveSlowest answers remote.SlowestWrite.
func (w *writes) serveSlowest(context.Context, peer.Caller, []byte) ([]byte, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	open, now := w.oldest(), time.Now()
	took := min(max(open, w.remembered(now)), w.spellWith(open, now)/spellPerWrite)
	return wire.Marshal(new(remote.Milliseconds(took.Milliseconds()))), nil
}
