package client

import (
	"sync"

	"tidewater.example/sealed/internal/crypto/share"
)

// maxOwnBytes bounds the bodies in ownTrades. It is about two seconds of the grid's busiest member.
const maxOwnBytes = 8 << 20

// An openedSplit is what the check of a new split has found, by the rule of every reader.
type openedSplit struct {
	epoch      uint64
	commitment share.Commitment
	trade      *share.Trade
}

// ownTrades holds the trades that a member has sent, until its office pushes them back. The member opened each
// split before it sent it, and one commitment has one verdict, so its watch need not open the trade again.
// Losing an entry costs only that work.
type ownTrades struct {
	mu    sync.Mutex
	byID  map[ID]*openedSplit // nil until the member has a watch
	bytes int
}

// expectPushes has note keep trades from now on.
func (o *ownTrades) expectPushes() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byID == nil {
		o.byID = make(map[ID]*openedSplit)
	}
}

// note keeps a split that is about to be sent, in the place of any earlier one of its trade. It does nothing to nil.
func (o *ownTrades) note(s *openedSplit) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if s == nil || o.byID == nil {
		return
	}
	id := s.commitment.ID()
	o.remove(id)
	if o.bytes+s.size() > maxOwnBytes { // no office is pushing them
		o.byID, o.bytes = make(map[ID]*openedSplit), 0
	}
	o.byID[id] = s
	o.bytes += s.size()
}

// take returns the trade of a commitment that the ledger has saved in an epoch, or nil, and forgets its ID.
func (o *ownTrades) take(epoch uint64, m *share.Commitment) *share.Trade {
	o.mu.Lock()
	defer o.mu.Unlock()
	s := o.remove(m.ID())
	if s == nil || s.epoch != epoch || s.commitment != *m {
		return nil
	}
	return s.trade
}

func (o *ownTrades) remove(id ID) *openedSplit {
	s := o.byID[id]
	if s != nil {
		delete(o.byID, id)
		o.bytes -= s.size()
	}
	return s
}

func (s *openedSplit) size() int {
	const overhead = 1 << 10
	return overhead + s.commitment.Class.Capacity()
}
