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
