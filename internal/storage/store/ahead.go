package store

// A batch reaches a dealer two round trips before the block that orders it. The dealer uses that time to look for
// the IDs that memory cannot rule out, so that the block, and everybody else's trades in it, wait for no disk.

import (
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A lookAhead holds the index's answers about IDs that no block has asked for yet. The lock of ids guards it.
type lookAhead struct {
	positions map[share.ID]uint64 // 0 for an ID that the index lacks
	tables    int                 // how many the index has been handed; each makes all earlier answers stale
}

// maxAhead is twice the IDs of a full block, and takes about 6 MB.
const maxAhead = 2 * ledger.MaxListed

// LookAhead keeps the IDs of a batch's checked manifest, as TradeIDs does. If memory cannot tell whether they are all new, it returns
// a search that may wait for the disk, and otherwise nil. That search only makes Saved quicker, so the caller may leave it out.
func (s *Store) LookAhead(id batch.ID, m *batch.Manifest) (search func()) {
	ids := s.TradeIDs(id, m)
	unsure, _ := s.ids.probeBuckets(ids, func(int, uint64) {})
	if len(unsure) == 0 {
		return nil
	}
	return func() {
		if s.enter() != nil {
			return
		}
		defer s.leave()
		if !s.unindexed {
			_ = s.ids.lookAhead(pick(ids, unsure)) // a failure has become the store's fault
		}
	}
}

func (x *ids) lookAhead(ids []share.ID) error {
	x.mu.Lock()
	tables := x.ahead.tables
	x.mu.Unlock()
	unsure, err := x.findInMemory(ids, func(int, uint64) {})
	if err != nil {
		return err
	}
	sought := pick(ids, unsure)
	positions, err := x.index.positionsOf(sought)
	if err != nil {
		return err
	}

	x.mu.Lock()
	defer x.mu.Unlock()
	if x.ahead.tables != tables {
		return nil
	}
	if x.ahead.positions == nil || len(x.ahead.positions)+len(sought) > maxAhead {
		x.ahead.positions = make(map[share.ID]uint64)
	}
	for i, id := range sought {
		x.ahead.positions[id] = positions[i]
	}
	return nil
}

// forgetAhead follows each new table of IDs, and comes before those leave their buckets.
func (x *ids) forgetAhead() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.ahead = lookAhead{tables: x.ahead.tables + 1}
}
