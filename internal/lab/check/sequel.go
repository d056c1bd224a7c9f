package check

import (
	"context"
	"sync"
	"time"

	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/remote"
)

// A sequel knows when each epoch began, and reads on past the end of an order if it
// must. The ledger does not stop for the checks: a refresh may follow the last fault.
type sequel struct {
	from remote.Node

	mu     sync.Mutex
	chain  ledger.Chain
	firsts []ledger.Header // of each epoch, in order
	ended  bool            // the node had no further block
}

func (s *sequel) add(b *ledger.Block) {
	if b.Header.Epoch != s.chain.Tip.Epoch {
		s.firsts = append(s.firsts, b.Header)
	}
	s.chain = s.chain.After(b)
}

// retired reports whether a later committee had sealed a block by some time.
func (s *sequel) retired(ctx context.Context, epoch uint64, by time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	early := func(h *ledger.Header) bool { return time.UnixMilli(int64(h.TimeMs)).Before(by) }
	for !s.ended && s.chain.Tip.Epoch <= epoch && early(&s.chain.Tip) {
		b, err := blockAt(ctx, s.from, s.chain.Tip.Height+1)
		if s.ended = err != nil || s.chain.Check(b) != nil; !s.ended {
			s.add(b)
		}
	}
	for _, first := range s.firsts {
		if first.Epoch > epoch {
			return early(&first)
		}
	}
	return false
}
