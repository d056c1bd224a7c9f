package pipeline

import (
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/batch"
)

// A Timing is when a batch's beat came, when it was built, when its deliveries left, and when a quorum had answered.
type Timing struct{ Beat, Sent, Delivered, Acked time.Time }

// Timing returns that of a batch in flight that a quorum has answered.
func (p *Pipeline[T]) Timing(id batch.ID) (t Timing, exists bool) {
	f := p.flight(id)
	if f == nil || f.acked.IsZero() {
		return Timing{}, false
	}
	return Timing{Beat: f.beat, Sent: f.sent, Delivered: f.delivered, Acked: f.acked}, true
}

// OldestUncertified returns the oldest batch whose unsaved trades have no certificate,
// and the seats that have acknowledged it or, on its first trip, have signed for their columns.
func (p *Pipeline[T]) OldestUncertified() (id batch.ID, acked quorum.Seats, exists bool) {
	for _, f := range p.flights {
		if f.open.Len() > 0 && len(f.offers) == 0 {
			if f.signing() {
				return f.id, f.signers, true
			}
			return f.id, f.tally.Acked(), true
		}
	}
	return batch.ID{}, 0, false
}

// OldestUnordered returns the oldest batch whose certificate waits for a block.
func (p *Pipeline[T]) OldestUnordered() (id batch.ID, exists bool) {
	for _, f := range p.flights {
		if len(f.offers) > 0 {
			return f.id, true
		}
	}
	return batch.ID{}, false
}

// silentFor is how long no batch must have had a quorum's acks before the dealers are taken not to get the gateway's batches.
const silentFor = 15 * time.Second

// A silence is a stretch of time in which batches have left, and no quorum has acknowledged one.
type silence struct {
	began   time.Time // zero if there is none
	awaited time.Time // when a batch last waited for its acks
}

// note takes in that a batch waits for its acks now.
func (s *silence) note(now time.Time) {
	if s.began.IsZero() || now.Sub(s.awaited) > silentFor {
		s.began = now
	}
	s.awaited = now
}

// Unacknowledged reports whether no quorum has acknowledged any batch for a long time, though there were some. It lapses
// when there are no more, since only a batch can show that the fault has passed. The driver must step every few seconds.
func (p *Pipeline[T]) Unacknowledged(now time.Time) bool {
	s := p.silence
	return !s.began.IsZero() && s.awaited.Sub(s.began) >= silentFor && now.Sub(s.awaited) <= silentFor
}
