// Package turn counts the turns of an epoch's proposers, and decides from the turns
// that made no block how long a round of ordering may wait.
//
// Each block's header holds the turn in which it was first proposed. So every dealer
// derives the same proposer and the same timeouts for each round of the next height,
// whatever it saw of earlier rounds, and however it came by the block.
package turn

import (
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
)

// MaxLevel bounds how often the timeouts are doubled. Without a bound, a long spell in
// which no block can pass would leave timeouts of days for one silent proposer to use up.
const MaxLevel = 6

// A Turn is a place in an epoch's endless sequence of proposers. The zero Turn is the
// epoch's first. A lap is one turn for each seat.
type Turn struct {
	Number uint64
	// Level is how many times the timeouts are doubled in this turn.
	Level uint8
	// Age counts the turns since the level was last reviewed.
	Age uint8
	// Missed holds the places in the lap whose last turn made no block. It is emptied
	// when the level rises.
	Missed quorum.Seats
}

// Place returns the turn's index in the committee's order of proposers.
func (t Turn) Place(n quorum.Size) int { return int(t.Number % uint64(n)) }

// AfterBlock returns the turn that follows t, if t made a block.
func (t Turn) AfterBlock(n quorum.Size) Turn {
	t.Missed.Remove(t.Place(n))
	return t.next(n)
}

// AfterMiss returns the turn that follows t, if t made no block.
func (t Turn) AfterMiss(n quorum.Size) Turn {
	t.Missed.Add(t.Place(n))
	return t.next(n)
}

// next multiplies the timeouts by four once more than half of the seats have missed their
// turn, and halves them after two laps without that. Faulty seats are too few to raise the
// level alone, and the blocks that they decide do not hide the turns that honest seats miss.
func (t Turn) next(n quorum.Size) Turn {
	t.Number++
	t.Age++
	switch {
	case t.Missed.Len() > int(n)/2:
		return Turn{Number: t.Number, Level: min(t.Level+2, MaxLevel)}
	case int(t.Age) >= 2*int(n):
		t.Level, t.Age = max(t.Level, 1)-1, 0
	}
	return t
}

func (t *Turn) Code(c *wire.Codec) {
	c.U64(&t.Number)
	c.U8(&t.Level)
	c.U8(&t.Age)
	t.Missed.Code(c)
}
