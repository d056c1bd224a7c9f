package client

import (
	"context"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// PositionAt returns the position that divides the trades saved before a time from all others, including those that are
// yet to be saved. So its answer never changes, and periods that meet at that time hold each trade exactly once.
// It waits and fails as EndAfter does.
func (m *Member) PositionAt(ctx context.Context, t time.Time) (uint64, error) {
	late, err := m.datedTip(ctx, t)
	if err != nil {
		return 0, err
	}
	return m.search(ctx, t, late)
}

// search returns the first position of the blocks that are dated t or later, given one of them.
func (m *Member) search(ctx context.Context, t time.Time, late *ledger.Header) (uint64, error) {
	// Blocks' times never fall. The search goes back from the tip in steps that double, and then bisects.
	sitting := late.Epoch
	for early, step := uint64(0), uint64(1); late.Height-early > 1 && late.First > 1; step = min(2*step, late.Height) {
		height := late.Height - min(step, (late.Height-early)/2)
		if c, err := m.ledger.verifier.Committee(late.Epoch); err == nil && sitting-late.Epoch < recentEpochs {
			height = max(height, min(c.First, late.Height-1))
		}
		h, err := m.headerAt(ctx, height)
		switch {
		case err != nil:
			return 0, err
		case !blockTime(h).Before(t):
			late = h
		case h.End() == late.First:
			return late.First, nil
		default:
			early = height
		}
	}
	return late.First, nil
}

// recentEpochs is how many epochs PositionAt does not leave before it has looked at their first block. Earlier
// blocks may be in an archive that is down, and a recent time must not depend on that.
const recentEpochs = 4

// EndAfter is End, once no more trades can be saved with a time before t. Only a sealed block that is dated t or later
// proves that, since a block is dated before it is agreed. If the ledger is idle, the dealers are asked for an empty one.
// The error is ErrUnavailable if the time has not come, or if no such block is sealed within the member's timeout.
func (m *Member) EndAfter(ctx context.Context, t time.Time) (uint64, error) {
	tip, err := m.datedTip(ctx, t)
	if err != nil {
		return 0, err
	}
	return tip.End(), nil
}

// datedTip returns a proven tip that is dated t or later.
func (m *Member) datedTip(ctx context.Context, t time.Time) (*ledger.Header, error) {
	return m.datedBlock(ctx, t, m.proveTip)
}

// datedBlock repeats an attempt to get a late block's header, until that is dated t or later.
func (m *Member) datedBlock(ctx context.Context, t time.Time, latest func(context.Context, *gateway) (*ledger.Header, error)) (*ledger.Header, error) {
	waiting, stop := m.calls.Timed(ctx)
	defer stop()
	patience := m.ledger.options.Patience
	for turn := 0; ; turn++ {
		tip, err := withQuorum(ctx, m, latest)
		if err != nil || !blockTime(tip).Before(t) {
			return tip, err
		}
		// This machine's clock only spares the caller a wait that is bound to fail.
		if time.Until(t) > patience {
			return nil, notYet(tip, t)
		}
		gateways := m.ledger.pool.InUse() // they take turns, since a liar can drop the request
		m.askForBlock(waiting, gateways[turn%len(gateways)], t)
		if !retry.Sleep(waiting, retry.Pause(patience/32, patience, turn)) {
			return nil, notYet(tip, t)
		}
	}
}

func notYet(tip *ledger.Header, t time.Time) error {
	return code.Unavailable.Errorf("the ledger's last block is dated %s, so trades may yet be saved before %s; try again later. This machine's clock may be fast, or the gateways or dealers may run a build that seals no block while it is idle",
		blockTime(tip).Format(time.RFC3339Nano), t.UTC().Format(time.RFC3339Nano))
}

// askForBlock has a gateway ask the dealers for a block that is dated t or later. The next tip shows whether it did.
func (m *Member) askForBlock(ctx context.Context, g *gateway, t time.Time) {
	ctx, cancel := context.WithTimeout(ctx, m.ledger.options.Patience)
	defer cancel()
	challenge, roundedUp := attest.NewChallenge(), t.Add(time.Millisecond-1).UnixMilli()
	_, _ = g.API.TipRequest(ctx, m.credential, &api.TipRequest{Challenge: challenge[:], WantedTimeMs: uint64(roundedUp)})
}

// headerAt returns that of the block at a height.
func (m *Member) headerAt(ctx context.Context, height uint64) (*ledger.Header, error) {
	return anyGateway(ctx, m, listing, func(ctx context.Context, g *gateway) (*ledger.Header, error) {
		since := m.ledger.verifier.Pin().Epoch
		blocks, err := m.blocksFrom(ctx, g, &api.BlocksRequest{From: &api.BlocksRequest_Height{Height: height}, Limit: 1, MaxBytes: 1}) // with no manifests
		if err != nil {
			return nil, err
		}
		if len(blocks) == 0 || blocks[0].Header.Height != height {
			return nil, code.Unavailable.Errorf("the gateway did not send block %d", height)
		}
		return &blocks[0].Header, m.confirmBlocks(ctx, g, since, blocks[0])
	})
}
