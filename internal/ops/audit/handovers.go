package audit

import (
	"context"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// Handovers visits every committee that one node knows, from epoch 1 on, and fetches no block.
// It checks that each was named by the seal of the one before, so its result does not rest on
// the secrecy of the chain key, as the proof of a single committee does.
func Handovers(ctx context.Context, from remote.Node, g *genesis.Genesis, visit func(*ledger.ProvenCommittee) error) error {
	// The end has a verifier of its own, so that the walk's knows only what the walk has shown.
	last, err := follow.Persist(ctx, func() (*ledger.ProvenCommittee, error) {
		return follow.Latest(ctx, from, ledger.NewHintVerifier(g))
	})
	if err != nil {
		return err
	}
	v := ledger.NewVerifier(g)
	for range last.Epoch {
		// The verifier is pinned to the committee before, and refuses a step from any other.
		c, err := follow.Persist(ctx, func() (*ledger.ProvenCommittee, error) { return follow.Next(ctx, from, v) })
		if err != nil {
			return err
		}
		if err := visit(c); err != nil {
			return err
		}
	}
	if v.Pin() != last.Summary() {
		return code.BadCommittee.Errorf("the handovers do not lead to the committee that the node gives for epoch %d", last.Epoch)
	}
	return nil
}
