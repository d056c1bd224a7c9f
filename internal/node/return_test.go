package node_test

import (
	"context"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/devnet"
	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/disk/disktest"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/sign"
)

// With a sync for each block, a disk that takes a block's interval never catches up.
func TestMissedBlocksShareTheirSyncs(t *testing.T) {
	c := newCluster(t, 4, 4).up()
	victim := c.Nodes()[0]
	c.stop(victim)
	const blocks = 24
	for range blocks {
		c.save(1)
	}
	var syncs atomic.Int32
	c.fs = func(devnet.Process) disk.FS {
		return disktest.Intercept(disk.OS, func(op, path string, do func() error) error {
			if syncsHistory(op, path) {
				syncs.Add(1)
				time.Sleep(200 * time.Millisecond)
			}
			return do()
		})
	}
	c.start(victim)
	c.until(victim, "had the blocks", func(s *remote.StatusReply) bool { return s.Trades == blocks })
	if syncs.Load() >= blocks/2 {
		t.Errorf("%d blocks took %d syncs", blocks, syncs.Load())
	}
	c.whole(victim)
}

// Pulls pile up behind a slow disk, each a block longer than the last.
func TestPullsThatWaitForTheDiskShareASync(t *testing.T) {
	c := newCluster(t, 4, 4)
	victim := c.Nodes()[0]
	var stuck sync.RWMutex
	var syncs atomic.Int32
	var deaf atomic.Bool
	c.fs = func(p devnet.Process) disk.FS {
		return disktest.Intercept(disk.OS, func(op, path string, do func() error) error {
			if p == victim && syncsHistory(op, path) {
				stuck.RLock()
				defer stuck.RUnlock()
				syncs.Add(1)
				time.Sleep(50 * time.Millisecond)
			}
			return do()
		})
	}
	c.network = func(p devnet.Process, n peer.Network) peer.Network {
		noBatches := func(_ context.Context, m peer.Method, _ sign.PublicKey) error {
			if p == victim && deaf.Load() && (m == remote.Deliver || m == remote.Columns) {
				return code.Unavailable
			}
			return nil
		}
		return meddler{n, noBatches, noBatches}
	}
	c.up()
	deaf.Store(true) // so that only blocks are synced
	const blocks = 24
	func() {
		stuck.Lock()
		defer stuck.Unlock()
		for range blocks {
			c.save(1)
		}
		syncs.Store(0)
	}()
	c.until(victim, "had the blocks", func(s *remote.StatusReply) bool { return s.Trades == blocks })
	if syncs.Load() > blocks/4 {
		t.Errorf("%d blocks took %d syncs", blocks, syncs.Load())
	}
}

func syncsHistory(op, path string) bool {
	return op == "sync" && strings.Contains(path, filepath.Join(node.HistoryDir, "log"))
}

// A winner that lacks old columns offers no keys, so it must fetch them before the
// handover ends, even if it holds the seat already.
func TestADealerThatIsDrawnAgainHurriesForItsColumns(t *testing.T) { hurriesForItsColumns(t, 0) }

// The draw may find the node waiting on a few gaps that nobody answers for.
func TestAWinnerDoesNotWaitForTheGapsInHand(t *testing.T) { hurriesForItsColumns(t, 6) }

// If inHand is not zero, only so many gaps are ripe when the node first gets stuck.
func hurriesForItsColumns(t *testing.T, inHand int) {
	c := newCluster(t, 4, 4)
	victim, source := c.Nodes()[0], c.Nodes()[1]
	const unhurried = 4 // batches at once
	var waiting atomic.Int32
	var hurried atomic.Bool
	c.network = func(p devnet.Process, n peer.Network) peer.Network {
		if p != victim {
			return n
		}
		return meddler{n, func(_ context.Context, m peer.Method, _ sign.PublicKey) error {
			if m == remote.Deliver && !hurried.Load() {
				return code.Unavailable
			}
			return nil
		}, func(ctx context.Context, m peer.Method, to sign.PublicKey) error {
			if m != remote.Columns {
				return nil
			}
			if to == source.Key {
				defer waiting.Add(-1)
				if waiting.Add(1) > 2*unhurried {
					hurried.Store(true)
				}
			}
			if hurried.Load() {
				return nil
			}
			<-ctx.Done()
			return ctx.Err()
		}}
	}
	c.up()
	for i := range 68 { // more blocks than a winner may lack the columns of
		if c.save(1); i+1 == inHand {
			c.until(victim, "asked for a column", func(*remote.StatusReply) bool { return waiting.Load() > 0 })
		}
	}
	epoch := c.Committee(c.ctx).Epoch
	ok(t, c.CallRound(c.ctx, 1))
	c.until(victim, "hurried", func(s *remote.StatusReply) bool {
		if s.Epoch > epoch && !hurried.Load() {
			t.Fatal("the handover ended first")
		}
		return hurried.Load()
	})
}

// Every node that is asked sends a column, so asking more makes a slow link slower.
func TestARepairOverASlowLinkDoesNotAskEveryNode(t *testing.T) {
	const nodes = 28
	c := newCluster(t, 4, nodes)
	var mu sync.Mutex
	var victim sign.PublicKey
	asked := make(map[context.Context]int) // by search
	widest := make(chan int, 1)
	c.network = func(p devnet.Process, n peer.Network) peer.Network {
		isVictim := func() bool { mu.Lock(); defer mu.Unlock(); return p.Key == victim }
		return meddler{n, func(_ context.Context, m peer.Method, _ sign.PublicKey) error {
			if m == remote.Deliver && isVictim() {
				return code.Unavailable
			}
			return nil
		}, func(ctx context.Context, m peer.Method, _ sign.PublicKey) error {
			if m != remote.Columns && m != remote.Repair || !isVictim() {
				return nil
			}
			if m == remote.Repair {
				return code.Unavailable
			}
			deadline, _ := ctx.Deadline()
			wide := time.Until(deadline) > 5*time.Second // not the short search of its own pool
			mu.Lock()
			asked[ctx]++
			mu.Unlock()
			<-ctx.Done()
			mu.Lock()
			defer mu.Unlock()
			if wide && len(widest) == 0 {
				widest <- asked[ctx]
			}
			return ctx.Err()
		}}
	}
	c.up()
	dealer := c.Committee(c.ctx).Seats[0].Key
	mu.Lock()
	victim = dealer
	mu.Unlock()
	c.save(1)
	select {
	case n := <-widest:
		if n < 4 || n > 20 {
			t.Errorf("one repair asked %d of %d nodes", n, nodes)
		}
	case <-c.ctx.Done():
		t.Fatal("the dealer never tried a repair")
	}
}
