package custody

import (
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ibft"
)

// First notes go to the next proposers, and so not evenly to all. What that must save is links, and notes in one block.
func TestFirstNotesTakeFewLinksAndShareSixBlocks(t *testing.T) {
	turns := &ibft.Turns{Seats: seats}
	var heard [seats]quorum.Seats
	links := 0
	for seat := range int(seats) {
		for dealer := range new(fanOut).pick(turns, 0, handover.Status{Phase: handover.Keying}, seat, offer).Each() {
			heard[dealer].Add(seat)
			links++
		}
	}
	var ordered quorum.Seats
	for _, proposer := range turns.Queue(1)[:6] {
		if notes := (heard[proposer] &^ ordered).Len(); notes > 11 {
			t.Errorf("one block has %d notes", notes)
		}
		ordered |= heard[proposer]
	}
	if links != 3*int(seats) || ordered != seats.All() {
		t.Errorf("%d links brought %d notes into six blocks", links, ordered.Len())
	}
}
