package client

import (
	"context"
	"time"
)

// A Tip is what the ledger's last block says of it.
type Tip struct {
	End    uint64    // the position after the last trade
	Time   time.Time // no later block is dated earlier
	Epoch  uint64
	Roster RosterRef // in force

	// Registry is a digest that changes whenever the grants or the positions that are written off do.
	Registry [32]byte
}

// Tip returns the ledger's last block as a quorum of dealers signs during the call, and a roster that covers it.
func (m *Member) Tip(ctx context.Context) (Tip, *Roster, error) {
	m.ledger.watch.noteAsked()
	h, err := m.freshTip(ctx)
	if err != nil {
		return Tip{}, nil, err
	}
	r, err := m.rosterAt(ctx, h)
	return Tip{End: h.End(), Time: blockTime(h), Epoch: h.Epoch, Roster: h.Roster, Registry: h.Registry}, r, err
}
