package node_test

import (
	"context"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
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
