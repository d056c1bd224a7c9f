package node_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
)

// A meddler sees each request that its node gets or makes, and may fail it.
type meddler struct {
	peer.Network
	in, out func(context.Context, peer.Method, sign.PublicKey) error
}

func (n meddler) Handle(m peer.Method, h peer.Handler) {
	n.Network.Handle(m, func(ctx context.Context, from peer.Caller, data []byte) ([]byte, error) {
		if err := n.in(ctx, m, from.Key); err != nil {
			return nil, err
		}
		return h(ctx, from, data)
	})
}

func (n meddler) Call(ctx context.Context, to peer.Addr, m peer.Method, data []byte) ([]byte, error) {
	if err := n.out(ctx, m, to.Key); err != nil {
		return nil, err
	}
	return n.Network.Call(ctx, to, m, data)
}

// On a slow link, a round trip for each block's manifests takes longer than the next block.
// Here no manifest comes until those of several blocks are asked for at once.
func TestAVotingDealerFetchesTheManifestsOfMissedBlocksTogether(t *testing.T) {
	c := newCluster(t, 4, 4)
	victim := c.Nodes()[0]
	var cut atomic.Bool
	const blocks = 10
	var open atomic.Int32
	together := make(chan struct{})
	release := sync.OnceFunc(func() { close(together) })
	cutOff := func(_ context.Context, m peer.Method, _ sign.PublicKey) error {
		if cut.Load() || m == remote.Deliver || m == remote.Certify {
			return code.Unavailable
		}
		return nil
	}
	c.network = func(p devnet.Process, n peer.Network) peer.Network {
		if p != victim {
			return n
		}
		return meddler{n, cutOff, func(ctx context.Context, m peer.Method, to sign.PublicKey) error {
			if m == remote.Manifest && !cut.Load() {
				defer open.Add(-1)
				if open.Add(1) >= blocks/2 {
					release()
				}
				select {
				case <-together:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			return cutOff(ctx, m, to)
		}}
	}
	c.up()
	cut.Store(true)
	for range blocks {
		c.save(1)
	}
	cut.Store(false)
	c.whole(victim)
}

func TestAMuteMateIsNotAskedForEveryColumn(t *testing.T) {
	c := newCluster(t, 4, 8).up()
	dealer := c.dealers()[0]
	standby := c.Where(func(p devnet.Process) bool { return p.Seat == dealer.Seat && p != dealer })[0]
	c.stop(standby)
	const batches = 16
	for range batches {
		c.save(1)
	}
	var asked atomic.Int32
	c.network = func(_ devnet.Process, n peer.Network) peer.Network {
		return meddler{n, func(context.Context, peer.Method, sign.PublicKey) error { return nil },
			func(ctx context.Context, m peer.Method, to sign.PublicKey) error {
				if to != dealer.Key || m == remote.Status {
					return nil
				}
				if m == remote.Columns {
					asked.Add(1)
				}
				<-ctx.Done()
				return ctx.Err()
			}}
	}
	c.start(standby)
	c.until(standby, "saw its gaps", func(s *remote.StatusReply) bool { return s.Missing > 0 })
	if c.whole(standby); asked.Load() > batches/2 {
		t.Errorf("the mute dealer was asked for %d columns of %d", asked.Load(), batches)
	}
}

// A narrow network never gets a reply of many blocks through in time.
type narrow struct {
	peer.Network
	blocks int
}

func (n narrow) Call(ctx context.Context, to peer.Addr, m peer.Method, data []byte) ([]byte, error) {
	data, err := n.Network.Call(ctx, to, m, data)
	if reply := new(remote.BlocksReply); m == remote.Blocks && wire.Unmarshal(data, reply) == nil && len(reply.Blocks) > n.blocks {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return data, err
}

func TestANodeCatchesUpInSmallRepliesIfLargeOnesNeverCome(t *testing.T) {
	const fit = 6 // the most blocks that the least budget holds
	c := newCluster(t, 4, 8).up()
	standby := c.with(devnet.Standby, c.Committee(c.ctx))[0]
	c.stop(standby)
	for range fit + 2 {
		c.save(1)
	}
	c.network = func(_ devnet.Process, n peer.Network) peer.Network { return narrow{n, fit} }
	c.start(standby)
	c.until(standby, "caught up", func(s *remote.StatusReply) bool { return s.Trades == fit+2 })
}
