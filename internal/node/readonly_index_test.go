package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/storage/disk"
)

// fullDisk says that it has no room.
type fullDisk struct{ disk.FS }

func (fullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, UsedBytes: 1 << 30}, nil
}

// flipInIndex flips a bit of a trade's ID in a table of a stopped node's index, and reports whether any has it.
func flipInIndex(t *testing.T, dir string, id []byte) bool {
	tables, err := filepath.Glob(filepath.Join(dir, node.HistoryDir, "index", "*.sst"))
	ok(t, err)
	for _, table := range tables {
		data, err := os.ReadFile(table)
		ok(t, err)
		if at := bytes.Index(data, id[8:]); at >= 0 {
			data[at] ^= 1
			ok(t, os.WriteFile(table, data, 0o600))
			return true
		}
	}
	return false
}

// Only one other dealer is up, so every read needs the node.
func TestAReadOnlyNodeRebuildsADamagedIndex(t *testing.T) {
	c := newCluster(t, 4, 4).up()
	victim := c.Nodes()[0]
	c.stop(victim)
	small := func(settings *node.Config) { settings.SegmentBytes = 64 << 10 } // so that a short history reaches the index's tables
	stop := c.runAlone(victim, small)
	c.save(4)
	for range 3 {
		c.save(40)
	}
	c.whole(c.Nodes()...)
	ok(t, stop())
	c.stop(c.Nodes()[2:]...)
	c.stop(c.gateways()...) // they remember where recent trades are
	c.saved = c.saved[:4]
	if !flipInIndex(t, c.DataDir(victim), c.saved[0].ID[:]) {
		t.Fatal("no table has the first trade")
	}

	stop = c.runAlone(victim, func(settings *node.Config) {
		small(settings)
		settings.FS = fullDisk{disk.OS}
	})
	asked := c.Remote(victim)
	asked.Network = c.impersonate(c.gateways()[0], peer.Options{})
	c.until(victim, "found the trade", func(*remote.StatusReply) bool {
		_, err := asked.Lookup(c.ctx, c.saved[0].ID)
		return err == nil
	})
	c.start(c.gateways()...)
	c.readAll(client.AnyRoad)
	ok(t, stop())
}
