package store

import (
	"sync"

	"tidewater.example/sealed/internal/base/recent"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// listed keeps the IDs that recent manifests list, so that a dealer hashes them before a round and never in it.
type listed struct {
	mu      sync.Mutex
	byBatch *recent.Map[batch.ID, []share.ID]
}

// listOverhead is what keeping a batch's IDs costs beside them, counted in IDs.
const listOverhead = 8

func newListed() *listed {
	return &listed{byBatch: recent.NewMap[batch.ID, []share.ID](2 * ledger.MaxListed)}
}

func (l *listed) get(id batch.ID, m *batch.Manifest) (ids []share.ID, kept bool) {
	l.mu.Lock()
	ids, kept = l.byBatch.Get(id)
	l.mu.Unlock()
	if !kept {
		ids = m.IDs()
	}
	return ids, kept
}

// TradeIDs returns the IDs in a batch's checked manifest, and keeps them for the next call and for Append.
// The caller must not change them.
func (s *Store) TradeIDs(id batch.ID, m *batch.Manifest) []share.ID {
	ids, kept := s.listed.get(id, m)
	if !kept {
		s.listed.mu.Lock()
		defer s.listed.mu.Unlock()
		s.listed.byBatch.Put(id, ids, listOverhead+len(ids))
	}
	return ids
}
