package node

import (
	"context"
	"slices"
	"sync"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
)

// A threshold of a new committee may all have missed the last blocks of the old one. So a gateway
// that they fail offers them its recent blocks, one after another.

// offeredBacklog returns the handler of those offers. It checks one at a time for each gateway.
func (fo *follower) offeredBacklog() func(context.Context, peer.Caller, *remote.BlocksReply) ([]byte, error) {
	var busy sync.Map // by gateway
	return func(_ context.Context, from peer.Caller, offer *remote.BlocksReply) ([]byte, error) {
		if !fo.now().gateways[from.Key] { // the decree that admits it may be among the blocks that are lacking
			return nil, code.Unauthenticated.Errorf("only a gateway may offer a block")
		}
		if _, taken := busy.LoadOrStore(from.Key, true); taken {
			return nil, code.Overloaded.Errorf("an earlier offer of this gateway's has the turn")
		}
		defer busy.Delete(from.Key)
		if err := fo.takeBacklog(committee.Node{Key: from.Key}, offer); err != nil {
			retry.Sleep(fo.ctx, blockWait) // which bounds the forgeries that one gateway can have checked
			return nil, err
		}
		lacked, _ := fo.lacked()
		return wire.Marshal(new(remote.Lacked(lacked))), nil
	}
}

func (fo *follower) takeBacklog(from committee.Node, offer *remote.BlocksReply) error {
	height, queued := fo.lacked()
	if len(offer.Blocks) != 1 || offer.Blocks[0].Header.Height != height {
		return nil
	}
	head, full := fo.queue.head(fo.now().Chain)
	switch reply := (pulled{offer, from, height}); {
	case queued != nil:
		return fo.keepAttachments(head, []*queuedBlock{queued}, reply)
	case full:
		return nil
	default:
		_, err := fo.takeBlocks(reply)
		return err
	}
}

// lacked returns the first height whose block or manifests the node lacks, and that block if it is queued.
func (fo *follower) lacked() (uint64, *queuedBlock) {
	fo.queue.mu.Lock()
	blocks := slices.Clone(fo.queue.blocks)
	fo.queue.mu.Unlock()
	for _, b := range blocks {
		for i := 0; i < len(b.Body.Entries) && !b.ready.Load(); i++ {
			if held, _ := fo.store.Has(b.Body.Entries[i].Certificate.Batch); !held {
				return b.Header.Height, b
			}
		}
	}
	head, _ := fo.queue.head(fo.now().Chain)
	return head.Tip.Height + 1, nil
}
