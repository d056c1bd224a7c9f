package remote

import (
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// MaxStuck bounds the batches that a status names.
const MaxStuck = 32

// Stuck is a node's account of the batches that it lacks and that the other nodes have
// not been able to supply. They may be lost, or their holders may be out of reach.
type Stuck struct {
	Count  int          `json:"count"`
	Oldest []StuckBatch `json:"oldest"`

	// Positions holds those of all the batches, in few enough spans for one write-off. If that
	// takes joining some spans, Between counts the positions that it adds, which are not stuck.
	Positions ledger.Spans `json:"positions"`
	Between   uint64       `json:"between,omitzero"`
}

// A StuckBatch is one of those.
type StuckBatch struct {
	Batch     batch.ID     `json:"batch"`
	Height    uint64       `json:"height"`        // of the first block that lists it
	Positions ledger.Spans `json:"positions"`     // of its trades
	Found     int          `json:"columns_found"` // the most good columns that one search gathered
}

func (s *Stuck) Code(c *wire.Codec) {
	c.Int(&s.Count, 1<<20)
	wire.List(c, &s.Oldest, MaxStuck)
	s.Positions.Code(c)
	c.U64(&s.Between)
}

func (b *StuckBatch) Code(c *wire.Codec) {
	b.Batch.Code(c)
	c.U64(&b.Height)
	b.Positions.Code(c)
	c.Int(&b.Found, quorum.MaxSeats)
}
