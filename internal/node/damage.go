package node

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/store/segment"
)

// tendHistory reports and mends damage as it comes to light. Only the latest records
// are checked at the start. Older ones are when they are read.
func (n *node) tendHistory() {
	reported := n.store.Loss().Damaged
	for n.ctx.Err() == nil {
		select {
		case height := <-n.damaged:
			n.mend(height)
		case <-time.After(time.Second):
		case <-n.ctx.Done():
		}
		damaged := n.store.Loss().Damaged
		n.reportLoss(HistoryDir, segment.Loss{Damaged: damaged - reported})
		reported = damaged
	}
}

// mend fetches a block again if the disk has damaged it. Its damaged batches are
// gaps like any other.
func (n *node) mend(height uint64) {
	v := n.now()
	if _, err := n.store.Block(height); !absent(err) || height > v.Tip.Height {
		return
	}
	// The block after it vouches for it, so that must be mended first.
	want := v.Tip.Hash()
	if height < v.Tip.Height {
		next, err := n.store.Block(height + 1)
		if err != nil {
			n.lacks(height+1, err)
			return
		}
		want = next.Header.Previous
	}
	ctx, cancel := context.WithTimeout(n.ctx, 2*callTimeout)
	defer cancel()
	err := follow.Ask(ctx, follow.Search{Sources: n.sources(v, 0), Width: 1, Hedge: fillHedge, BackOff: true},
		func(ctx context.Context, from remote.Node) (*ledger.Block, error) {
			reply, err := from.Blocks(ctx, remote.BlocksRequest{Height: height})
			if err != nil || len(reply.Blocks) == 0 || reply.Blocks[0].Header.Hash() != want {
				return nil, code.Unavailable
			}
			b := &reply.Blocks[0]
			sealers, err := n.committeeOf(b.Header.Epoch)
			if err != nil {
				return nil, err
			}
			return b, b.Verify(v.Ledger, sealers)
		}, func(_ remote.Node, b *ledger.Block, err error) (useful, enough bool) {
			ok := err == nil && n.must(n.store.Restore(b), "restoring a block") == nil
			return ok, ok
		})
	n.Log.Warn("a block was damaged on disk", "height", height, "mended", err == nil)
}

func (n *node) committeeOf(epoch uint64) (*committee.Committee, error) {
	if epoch == 0 {
		return n.Genesis.Founders(), nil
	}
	b, err := n.closingBlock(epoch - 1)
	if err != nil {
		return nil, err
	}
	return b.Body.Next, nil
}
