package console

import (
	"testing"

	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func TestTheListOfChangesNeedsOnlyAFewCommittees(t *testing.T) {
	l := ledgertest.Old(t, 4, 175_000)
	s := newSight(l.Genesis)
	// hear returns how many committees had to be fetched besides the latest.
	hear := func(latest uint64) (fetched int) {
		s.learn(l.Proven(latest))
		for epoch := s.lacking(); epoch > 0; epoch = s.lacking() {
			s.committees = append(s.committees, l.Proven(epoch))
			fetched++
		}
		return fetched
	}
	if fetched := hear(3); fetched != 2 || len(s.changes()) != 2 {
		t.Errorf("in epoch 3 it fetched %d committees, and lists %d changes", fetched, len(s.changes()))
	}
	if fetched := hear(174_980); fetched != keptChanges {
		t.Errorf("after a gap it fetched %d committees", fetched)
	}
	for epoch := uint64(174_981); epoch <= 175_000; epoch++ {
		if fetched := hear(epoch); fetched > 0 || len(s.committees) != keptChanges+1 || len(s.changes()) != keptChanges {
			t.Fatalf("at a handover it fetched %d committees, holds %d and lists %d changes", fetched, len(s.committees), len(s.changes()))
		}
	}
}
