package check

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A sequel knows when each epoch closed and how far each node has rekeyed, and reads on past
// the end of an order if it must. The ledger does not stop for the checks: a refresh or a
// rekey may follow the last fault.
type sequel struct {
	from remote.Node

	mu       sync.Mutex
	chain    ledger.Chain
	closings []time.Time               // by epoch
	draws    map[sign.PublicKey]uint64 // that each node had seen end at its last rekey
	ended    bool                      // the node had no further block
}

func (s *sequel) add(b *ledger.Block) {
	if b.Header.Closes() {
		s.closings = append(s.closings, timeOf(&b.Header))
	}
	for _, note := range rekeysIn(b) {
		s.draws[note.Node] = note.Draws
	}
	s.chain = s.chain.After(b)
}

func timeOf(h *ledger.Header) time.Time { return time.UnixMilli(int64(h.TimeMs)) }

// readOn reports whether the node had another block.
func (s *sequel) readOn(ctx context.Context) bool {
	b, err := blockAt(ctx, s.from, s.chain.Tip.Height+1)
	if err != nil || s.chain.Check(b) != nil {
		return false
	}
	s.add(b)
	return true
}

// retired reports whether an epoch's closing block was sealed by some time.
func (s *sequel) retired(ctx context.Context, epoch uint64, by time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.ended && s.chain.Committee.Epoch <= epoch && timeOf(&s.chain.Tip).Before(by) {
		s.ended = !s.readOn(ctx)
	}
	return epoch < uint64(len(s.closings)) && s.closings[epoch].Before(by)
}

// overdue returns those of the nodes that have not rekeyed since the draw before last, and
// do not within the patience. It goes by the ledger's notes, and asks no node for its opinion.
func (s *sequel) overdue(ctx context.Context, nodes []remote.Node, patience time.Duration) []remote.Node {
	s.mu.Lock()
	defer s.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	round, late := s.chain.Committee.Round, slices.Clone(nodes)
	for {
		late = slices.DeleteFunc(late, func(n remote.Node) bool { return s.draws[n.Addr.Key]+1 >= round })
		if len(late) == 0 || !s.readOn(ctx) {
			return late
		}
	}
}
