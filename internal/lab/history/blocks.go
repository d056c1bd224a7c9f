package history

import "time"

// A Block is what the lab notes of each block of the ledger.
type Block struct {
	Height, Epoch uint64
	Time          time.Time // by its proposer's clock
	First, Trades uint64    // the positions that it fills
	NoteBytes     int       // of handover messages and decrees
}
