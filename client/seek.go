package client

import (
	"context"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// PositionAt returns the position of the first trade that was saved at or after a time, or
// what End does if there is none yet. Blocks' times never fall, so it bisects the ledger, at one block a step.
func (m *Member) PositionAt(ctx context.Context, t time.Time) (uint64, error) {
	high, err := m.End(ctx)
	if err != nil {
		return 0, err
	}
	for low := uint64(1); low < high; {
		h, err := m.headerOf(ctx, low+(high-low)/2)
		switch {
		case err != nil:
			return 0, err
		case blockTime(h).Before(t):
			low = h.End()
		default:
			high = h.First
		}
	}
	return high, nil
}

// headerOf returns that of the block which holds a position.
func (m *Member) headerOf(ctx context.Context, position uint64) (*ledger.Header, error) {
	return anyGateway(ctx, m, policy{duty: listing}, func(ctx context.Context, g *gateway) (*ledger.Header, error) {
		since := m.ledger.verifier.Pin().Epoch
		blocks, err := m.blocksFrom(ctx, g, &api.BlocksRequest{From: &api.BlocksRequest_Position{Position: position}, Limit: 1})
		if err != nil {
			return nil, err
		}
		if len(blocks) == 0 || blocks[0].Header.First > position || blocks[0].Header.End() <= position {
			return nil, code.Unavailable.Errorf("the gateway did not send the block of position %d", position)
		}
		return &blocks[0].Header, m.confirmBlocks(ctx, g, since, blocks[0])
	})
}
