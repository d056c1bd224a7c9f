//go:build unix

package node_test

import (
	"context"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/node/archiver"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/archive/s3/s3test"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
)

// archiving returns a cluster that has dropped its first trades, into a prefix of a real bucket for each operator.
func archiving(t *testing.T) (*cluster, *s3test.Server) {
	server := s3test.Start(t) // which may have to be built first
	c := newCluster(t, 4, 8)
	c.archive = func(p devnet.Process) archiver.Options {
		return archiver.Options{Archives: []archive.Archive{server.Open(p.Operator)}, VolumeTrades: 2, HotVolumes: 1, Wait: 300 * time.Millisecond}
	}
	c.up()
	c.save(2)
	c.save(2)
	c.age()
	c.untilDropped(4)
	return c, server
}

// age puts a volume and two handovers after the trades so far.
func (c *cluster) age() {
	ok(c.t, c.Handover(c.ctx))
	c.save(2)
	ok(c.t, c.Handover(c.ctx))
}

func (c *cluster) historyOf(p devnet.Process) string {
	return filepath.Join(c.DataDir(p), node.HistoryDir)
}

func (c *cluster) baseOf(p devnet.Process) *store.Base {
	base := new(store.Base)
	if data, err := disk.Read(disk.OS, filepath.Join(c.historyOf(p), store.BaseFiles[1])); err == nil {
		ok(c.t, wire.Unmarshal(data, base))
	}
	return base
}

func (c *cluster) untilDropped(position uint64) {
	c.t.Helper()
	for _, p := range c.Nodes() {
		c.until(p, "dropped its volumes", func(*remote.StatusReply) bool { return c.baseOf(p).Gave(position) })
	}
}

func TestSavingAndHandoversGoOnWhileEveryBucketHangs(t *testing.T) {
	c, server := archiving(t)
	c.readAll(client.AnyRoad)
	old := c.saved[0]
	c.stop(c.Nodes()...) // so that no page is cached
	ok(t, server.Process.Signal(syscall.SIGSTOP))
	c.start(c.Nodes()...)

	asking, cancel := context.WithCancel(c.ctx)
	failure := make(chan error, 2)
	go func() { _, err := c.recipient.Read(asking, old.ID); failure <- err }()
	go func() { _, err := c.recipient.Lookup(asking, old.ID); failure <- err }()
	earlier := c.saved
	c.saved = nil
	c.save(2)
	c.age()
	c.readAll(client.AnyRoad)
	cancel()
	for range 2 {
		if err := <-failure; err == nil || code.Of(err) == code.UnknownID {
			t.Errorf("a question about an old trade ended with the error %v", err)
		}
	}
	for _, p := range c.Nodes() {
		if c.baseOf(p).Gave(6) {
			t.Errorf("%s has dropped a volume meanwhile", p.Name)
		}
	}

	ok(t, server.Process.Signal(syscall.SIGCONT))
	c.saved = append(earlier, c.saved...)
	c.untilDropped(8)
	c.readAll(client.AnyRoad)
	c.whole(c.Nodes()...)
}

func TestAnEmptiedBucketRefillsFromTheOtherSeats(t *testing.T) {
	c, server := archiving(t)
	p := c.Nodes()[0]
	server.Empty(p.Operator)
	for catalogue := volume.ReadCatalogue(disk.OS, c.historyOf(p)); ; {
		err := readBack(c.ctx, cold.NewReader(c.Genesis, catalogue, server.Open(p.Operator)), c.baseOf(p).Height(), p.Seat)
		if err == nil {
			return
		} else if !retry.Sleep(c.ctx, 100*time.Millisecond) {
			t.Fatal(err)
		}
	}
}

// readBack reads every block and column up to a height.
func readBack(ctx context.Context, r *cold.Reader, last uint64, seat int) error {
	read := make(map[[32]byte]bool)
	for height := uint64(1); height <= last; height++ {
		b, err := r.Block(ctx, height)
		for i := 0; err == nil && i < len(b.Body.Entries); i++ {
			if id := b.Body.Entries[i].Certificate.Batch; !read[id] {
				read[id] = true
				_, err = r.Columns(ctx, height, id, seat)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
