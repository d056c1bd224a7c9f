package pipeline

import (
	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/quorum"
)

// OldestUncertified returns the oldest batch whose unsaved trades have no certificate,
// and the seats that have acknowledged it.
func (p *Pipeline[T]) OldestUncertified() (id batch.ID, acked quorum.Seats, exists bool) {
	for _, f := range p.flights {
		if f.open.Len() > 0 && len(f.offers) == 0 {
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
