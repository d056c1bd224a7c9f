package gateway

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/base/monotonic"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
)

const (
	// feedAfter is how long the ledger must have stood still before dealers are fed. Until then they may be fetching for themselves.
	feedAfter = 3 * time.Second
	// feedBytesPerSecond is the budget for each dealer, so that none can spend another's.
	feedBytesPerSecond = 64 << 10
)

func (g *gateway) stillFor() time.Duration { return monotonic.Since(g.movedAt.Load()) }

// feedDealers sends each sitting dealer the recent blocks from its own height on, while the ledger stands still.
// A threshold of a new committee may all have missed the end of the old one, and have no other source.
func (g *gateway) feedDealers() {
	e := g.sitting.Load()
	if g.stillFor() < feedAfter {
		return
	}
	for _, d := range e.dealers {
		if d.feeding.CompareAndSwap(false, true) {
			g.running.Go(func() {
				defer d.feeding.Store(false)
				g.feed(e.ctx, d.Node)
				follow.Sleep(e.ctx, tipOfferGap)
			})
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
		if !follow.Sleep(ctx, time.Duration(len(encoded))*time.Second/feedBytesPerSecond) || err != nil || lacked <= sent {
			return
		}
		blocks, _ := g.recent.from(lacked, 0)
		if len(blocks) == 0 {
			return
		}
		b := blocks[0].block
		manifests, _ := blocks[0].manifests(ctx, true)
		sent, offer = lacked, &remote.BlocksReply{Blocks: append(offer.Blocks[:0], *b)}
		for i, m := range manifests {
			offer.Batches = append(offer.Batches, remote.Attachment{Batch: b.Body.Entries[i].Certificate.Batch, Manifest: *m})
		}
	}
}
