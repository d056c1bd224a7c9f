package node

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/quorum"
)

const (
	// A dealer in reserve waits for this many times what an opening takes it, which
	// grows when CPU is short.
	reserveOpenings = 8
	maxReserveWait  = 500 * time.Millisecond
	// Below this, an opening is not worth saving.
	leastOpening = 10 * time.Millisecond
)

// A reserve spares a dealer the unsealing of batches that do not need its ack.
//
// A batch needs only a quorum, and unsealing is most of what a trade costs. So for
// each batch nearly f seats let the others go first. If a checked certificate
// then covers every trade, they keep their columns and acknowledge nothing. If
// none comes, because dealers are slow or shares are bad, they open it after all.
type reserve struct {
	size quorum.Size
	seat int
	up   func(seat int) bool
	news signal

	mu      sync.Mutex
	whole   map[batch.ID]int // recent batches whose every trade has a quorum, and their sizes
	opening time.Duration    // a running mean of what an opening takes, waits for CPU included
}

func newReserve(size quorum.Size, seat int, up func(seat int) bool) *reserve {
	return &reserve{size: size, seat: seat, up: up, whole: make(map[batch.ID]int)}
}

// stands reports whether the seat is in reserve for a batch. Of 64 seats, 18 are.
// The other 46 are a quorum and three more, so that a slow dealer or two delay
// nothing. Each dealer that is down takes one more seat out of the reserve.
func (r *reserve) stands(id batch.ID) bool {
	seats := r.size.Faulty() * 6 / 7
	for seat := range int(r.size) {
		if !r.up(seat) {
			seats--
		}
	}
	return (int(binary.BigEndian.Uint16(id[:]))+r.seat)%int(r.size) < seats
}

// wait returns when it is time to deal with a batch.
func (r *reserve) wait(ctx context.Context, id batch.ID, count int) {
	r.mu.Lock()
	opening := r.opening
	r.mu.Unlock()
	if opening >= leastOpening && r.stands(id) {
		await(ctx, &r.news, min(reserveOpenings*opening, maxReserveWait), func() bool { return r.needless(id, count) })
	}
}

func (r *reserve) opened(took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.opening += (took - r.opening) / 8
}

// certified takes a certificate whose signatures hold.
func (r *reserve) certified(c *batch.Certificate) {
	if c.Accepted(r.size).Len() < c.Count {
		return
	}
	defer r.news.raise()
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.whole) >= maxVerified {
		clear(r.whole)
	}
	r.whole[c.Batch] = c.Count
}

// needless reports whether every trade of a batch has its quorum. A certificate's
// count is not signed, so it must be the manifest's.
func (r *reserve) needless(id batch.ID, count int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.whole[id] == count
}
