package follow

import (
	"context"
	"sync"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A Gatherer learns the latest committee in pieces, for a caller that can spare little of its link.
// A false piece ends a node's turn, and the verified ones are kept for the next node. It is safe for concurrent use.
type Gatherer struct {
	Verifier *ledger.Verifier // of hints, since no walk leads to the committee

	mu      sync.Mutex
	current *ledger.CommitteeAssembly // of the latest committee that has been proven
}

// Gather asks one node for at most so many pieces, and reports whether all were true and yet more are needed.
func (g *Gatherer) Gather(ctx context.Context, from remote.Node, pieces int) (more bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	first, err := from.CommitteePiece(ctx, remote.LatestEpoch, 0)
	if err != nil {
		return false, err
	}
	a, err := g.Verifier.Assemble(first)
	if err != nil {
		return false, err
	}
	a, held, err := g.join(a)
	if err != nil {
		return false, err
	}
	for range pieces - 1 {
		piece, err := from.CommitteePiece(ctx, a.Epoch(), held)
		if err != nil {
			return false, err
		}
		held, err = g.add(a, held, piece)
		if err != nil || g.Verifier.Pin().Epoch >= a.Epoch() {
			return false, err
		}
	}
	return true, nil
}

// join returns the assembly that is under way for the same committee, or else a, and how many pieces that holds.
// It refuses an earlier committee, with which a liar could otherwise have the pieces of a later one thrown away.
func (g *Gatherer) join(a *ledger.CommitteeAssembly) (*ledger.CommitteeAssembly, int, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.current != nil && a.Epoch() < g.current.Epoch() {
		return nil, 0, code.StaleCommittee.Errorf("the committee of epoch %d is said to sit, but that of epoch %d is proven", a.Epoch(), g.current.Epoch())
	}
	if !a.Same(g.current) {
		g.current = a
	}
	return g.current, g.current.Held(), nil
}

// add takes a piece that was asked for when a held so many, unless another node has been quicker. It returns how many a holds now.
func (g *Gatherer) add(a *ledger.CommitteeAssembly, held int, piece []byte) (int, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	var err error
	if a.Held() == held {
		err = a.Add(piece)
	}
	if data := a.Encoded(); data != nil {
		_, err = g.Verifier.Advance(data)
	}
	return a.Held(), err
}
