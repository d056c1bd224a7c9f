package gateway

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/monotonic"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	// feedAfter is how long the ledger must have stood still before dealers are fed. Until then they may be fetching for themselves.
	feedAfter = 3 * time.Second
	// feedBytesPerSecond is the budget for each dealer, so that none can spend another's.
	feedBytesPerSecond = 64 << 10
	// feedFetchGap bounds the questions that one dealer can have the gateway put to others.
	feedFetchGap = 100 * time.Millisecond
)

func (g *gateway) stillFor() time.Duration { return monotonic.Since(g.movedAt.Load()) }

// feedDealers sends each sitting dealer the blocks from its own height on, while the ledger stands still.
// A threshold of a new committee may all have missed the end of the old one, and have no other source.
func (g *gateway) feedDealers() {
	e := g.sitting.Load()
	if g.stillFor() < feedAfter {
		return
	}
	for _, d := range e.dealers {
		if d.feeding.CompareAndSwap(false, true) {
			// It ends with the epoch. A member's call can come here during a stop, when it is too late to join g.running.
			go func() {
				defer d.feeding.Store(false)
				g.feed(e.ctx, d.Node)
				retry.Sleep(e.ctx, tipOfferGap)
			}()
		}
	}
}

// feed pauses after each block for as long as the budget takes to earn it, whatever the dealer answers.
func (g *gateway) feed(ctx context.Context, to remote.Node) {
	offer := new(remote.BlocksReply)
	for sent := uint64(0); g.stillFor() >= feedAfter; {
		encoded := wire.Marshal(offer)
		call, cancel := context.WithTimeout(ctx, follow.LostAfter)
		lacked, err := to.Backlog(call, encoded)
		cancel()
		if !retry.Sleep(ctx, time.Duration(len(encoded))*time.Second/feedBytesPerSecond) || err != nil || lacked <= sent {
			return
		}
		sent = lacked
		if offer, err = g.offerOf(ctx, lacked); err != nil {
			return
		}
	}
}

// offerOf returns a block with its manifests. It fetches one that the gateway has forgotten, as after a restart.
func (g *gateway) offerOf(ctx context.Context, height uint64) (*remote.BlocksReply, error) {
	switch blocks, coming := g.recent.from(height, 0); {
	case len(blocks) > 0:
		manifests, _ := blocks[0].manifests(ctx, true)
		return withManifests(blocks[0].block, manifests), nil
	case coming != nil:
		return nil, code.Unavailable.Errorf("block %d is yet to come", height)
	}
	retry.Sleep(ctx, feedFetchGap)
	ctx, cancel := context.WithTimeout(ctx, 2*fetchTimeout)
	defer cancel()
	return first(ctx, g.sitting.Load(), func(ctx context.Context, from remote.Node) (*remote.BlocksReply, error) {
		reply, err := from.OldBlocks(ctx, remote.BlocksRequest{Height: height, Limit: 1, Manifests: true})
		if err != nil {
			return nil, err
		}
		if len(reply.Blocks) == 0 || reply.Blocks[0].Header.Height != height {
			return nil, code.Unavailable.Errorf("the dealer has not given block %d", height)
		}
		manifests, err := g.checkFetched(ctx, from, &reply.Blocks[0], reply)
		if err != nil {
			return nil, err
		}
		return withManifests(&reply.Blocks[0], manifests), nil
	})
}

func withManifests(b *ledger.Block, manifests []*batch.Manifest) *remote.BlocksReply {
	offer := &remote.BlocksReply{Blocks: []ledger.Block{*b}}
	for i, m := range manifests {
		offer.Batches = append(offer.Batches, remote.Attachment{Batch: b.Body.Entries[i].Certificate.Batch, Manifest: *m})
	}
	return offer
}
