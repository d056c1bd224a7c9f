package node_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/devnet"
	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/wire"
)

// A meddler sees each request that its node gets or makes, and may fail it.
type meddler struct {
	peer.Network
	in, out func(context.Context, peer.Method, sign.PublicKey) error
}

func (n meddler) Handle(m peer.Method, h peer.Handler) {
	n.Network.Handle(m, func(ctx context.Context, from sign.PublicKey, data []byte) ([]byte, error) {
		if err := n.in(ctx, m, from); err != nil {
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
func TestAVotingDealerGetsManifestsWithTheBlocksThatItMissed(t *testing.T) {
	c := newCluster(t, 4, 4)
	victim := c.Nodes()[0]
	var cut atomic.Bool
	var fetches atomic.Int32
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
				fetches.Add(1)
			}
			return cutOff(ctx, m, to)
		}}
	}
	c.up()
	cut.Store(true)
	const blocks = 10
	for range blocks {
		c.save(1)
	}
	cut.Store(false)
	if c.whole(victim); fetches.Load() >= blocks/2 {
		t.Errorf("%d manifests were fetched one by one", fetches.Load())
	}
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

// A narrow link carries one reply after another, even those that nobody waits for now.
type narrow struct {
	peer.Network
	cost func(m peer.Method, request, reply []byte) time.Duration

	mu   sync.Mutex
	free time.Time
}

func (n *narrow) Call(ctx context.Context, to peer.Addr, m peer.Method, data []byte) ([]byte, error) {
	reply, err := n.Network.Call(ctx, to, m, data)
	cost := n.cost(m, data, reply)
	if err != nil || cost == 0 {
		return reply, err
	}
	n.mu.Lock()
	wait := max(time.Until(n.free), 0) + cost
	n.free = time.Now().Add(wait)
	n.mu.Unlock()
	if !follow.Sleep(ctx, wait) {
		return nil, ctx.Err()
	}
	return reply, nil
}

// missing stops a standby, and saves some batches without it.
func (c *cluster) missing(batches int) devnet.Process {
	standby := c.with(devnet.Standby, c.Committee(c.ctx))[0]
	c.stop(standby)
	for range batches {
		c.save(1)
	}
	return standby
}

// Alone, one reply would be in time. But the node has asked others before it comes.
func TestPullsThatShareASlowLinkDoNotAllTimeOut(t *testing.T) {
	c := newCluster(t, 4, 8).up()
	standby := c.missing(3)
	link := &narrow{free: time.Now().Add(4 * time.Second), cost: func(m peer.Method, _, reply []byte) time.Duration {
		if m == remote.Blocks && len(reply) > 100 {
			return 3 * time.Second
		}
		return 0
	}}
	c.network = func(_ devnet.Process, n peer.Network) peer.Network { link.Network = n; return link }
	c.start(standby)
	c.whole(standby)
}

// bareBlocks has blocks come without their columns.
type bareBlocks struct{ peer.Network }

func (n bareBlocks) Call(ctx context.Context, to peer.Addr, m peer.Method, data []byte) ([]byte, error) {
	if r := new(remote.BlocksRequest); m == remote.Blocks && wire.Unmarshal(data, r) == nil {
		r.Columns = false
		data = wire.Marshal(r)
	}
	return n.Network.Call(ctx, to, m, data)
}

// Every column is late at first, and each further node that is asked makes it later.
func TestRepairsOverASlowLinkLearnToAskFewNodes(t *testing.T) {
	const batches, last = 40, 10
	c := newCluster(t, 4, 8).up()
	standby := c.missing(batches)
	var mu sync.Mutex
	var order []string
	columns := make(map[string]int) // taken in, by batch
	link := &narrow{cost: func(m peer.Method, request, _ []byte) time.Duration {
		if m != remote.Columns {
			return 0
		}
		mu.Lock()
		defer mu.Unlock()
		if columns[string(request)]++; columns[string(request)] == 1 {
			order = append(order, string(request))
		}
		return 100 * time.Millisecond
	}}
	c.network = func(_ devnet.Process, n peer.Network) peer.Network { link.Network = bareBlocks{n}; return link }
	c.start(standby)
	c.until(standby, "saw its gaps", func(s *remote.StatusReply) bool { return s.Missing > 0 })
	c.whole(standby)
	c.stop(standby)
	mu.Lock()
	defer mu.Unlock()
	taken := 0
	for _, batch := range order[len(order)-last:] {
		taken += columns[batch]
	}
	if taken > 3*last { // a repair needs two
		t.Errorf("it took in %d columns for its last %d gaps", taken, last)
	}
}
