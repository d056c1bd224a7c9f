// Package turn holds the field of a block's header that says in which turn the block was first proposed.
//
// From it every dealer derives the same proposer for each round of the next height, whatever it saw of
// earlier rounds, and however it came by the block. Package ibft says which seat has a turn.
package turn

import (
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
)

// A Turn is a place in an epoch's endless sequence of proposers. The zero Turn is the epoch's first.
type Turn struct {
	Number uint64

	// Level, Age and Missed set the timeouts of the CometBFT engine. They stay so that old
	// headers keep their hashes, and dealers refuse a new block in which they are not zero.
	Level, Age uint8
	Missed     quorum.Seats
}

func (t *Turn) Code(c *wire.Codec) {
	c.U64(&t.Number)
	c.U8(&t.Level)
	c.U8(&t.Age)
	t.Missed.Code(c)
}
