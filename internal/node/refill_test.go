//go:build unix

package node_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/archiver"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/disk"
)

// A falseSupplier changes a bit in each bundle of columns, and in turn a header, a seal or a manifest of each run of blocks.
type falseSupplier struct {
	peer.Network
	lies *atomic.Bool
}

func (s falseSupplier) Handle(m peer.Method, h peer.Handler) {
	var runs atomic.Int64
	s.Network.Handle(m, func(ctx context.Context, from peer.Caller, request []byte) ([]byte, error) {
		reply, err := h(ctx, from, request)
		reply = slices.Clone(reply)
		var run remote.BlocksReply
		switch {
		case err != nil || !s.lies.Load():
		case m.ID == remote.Columns.ID:
			reply[len(reply)-1] ^= 1
		case m.ID == remote.Blocks.ID && wire.Unmarshal(reply, &run) == nil && len(run.Blocks) > 0:
			switch {
			case len(run.Batches) == 0:
				run.Blocks[0].Seal = run.Blocks[len(run.Blocks)-1].Seal
			case runs.Add(1)%2 == 0:
				run.Blocks[0].Header.TimeMs++
			default:
				run.Batches[0].Manifest.ManifestRoot[0] ^= 1
			}
			reply = wire.Marshal(&run)
		}
		return reply, err
	})
}

func TestARefillAsksInRunsAndBundlesBesideALiar(t *testing.T) {
	r := newJoinRig(t)
	small := r.archive
	r.archive = func(p devnet.Process) archiver.Options {
		options := small(p)
		options.VolumeTrades, options.HotVolumes = 3, 1
		return options
	}
	r.network = func(p devnet.Process, n peer.Network) peer.Network {
		if p == r.Nodes()[1] {
			return falseSupplier{n, &r.lies}
		}
		return n
	}
	r.fill(6)
	p := r.wipeFirst()
	ok(t, os.RemoveAll(filepath.Join(r.archives, p.Name)))
	var runs, bundles atomic.Int64
	r.network = func(_ devnet.Process, n peer.Network) peer.Network {
		return sieve{n, func(_ peer.Addr, m peer.Method, request []byte) bool {
			var run remote.BlocksRequest
			var ids remote.BatchList
			switch {
			case m.ID == remote.Blocks.ID && wire.Unmarshal(request, &run) == nil && m.Lane == peer.Repair && run.Limit > 1:
				runs.Add(1)
			case m.ID == remote.Columns.ID && wire.Unmarshal(request, &ids) == nil && len(ids) > 1:
				bundles.Add(1)
			}
			return true
		}}
	}
	r.lies.Store(true)
	r.start(p)
	r.untilItVotes(p)
	if runs.Load() == 0 || bundles.Load() == 0 {
		t.Errorf("it asked for %d runs of blocks and %d bundles", runs.Load(), bundles.Load())
	}
	r.stop(r.Nodes()[1], r.Nodes()[2])
	r.readAll(client.AnyRoad)
}

func TestAReplacedNodeSuppliesItsArchivedColumns(t *testing.T) {
	c, archives := newCluster(t, 4, 8), t.TempDir()
	c.archive = func(p devnet.Process) archiver.Options {
		folder, err := archive.CreateFolder(disk.OS, filepath.Join(archives, p.Name))
		ok(t, err)
		return archiver.Options{Archives: []archive.Archive{folder}, VolumeTrades: 1, HotVolumes: 1, Wait: 200 * time.Millisecond}
	}
	c.up()
	c.save(1)
	c.age()
	c.untilDropped(1)
	reply, err := c.Remote(c.Nodes()[0]).Blocks(c.ctx, remote.BlocksRequest{Position: 1})
	ok(t, err)

	// After a join none of the columns lingers in its log.
	p := c.with(devnet.Standby, c.Committee(c.ctx))[0]
	c.stop(p)
	c.wipe(p)
	c.start(p)
	c.until(p, "returned", func(s *remote.StatusReply) bool { return s.CaughtUp && s.Missing == 0 })
	status, err := c.Remote(p).Status(c.ctx, remote.StatusRequest{})
	ok(t, err)
	c.replace(p, status.Decrees+1)
	c.until(p, "saw its replacement", func(s *remote.StatusReply) bool { return s.Decrees > status.Decrees })
	asked := remote.Node{Network: c.impersonate(c.gateways()[0], peer.Options{}), Addr: c.Remote(p).Addr}
	if columns, err := asked.Columns(c.ctx, reply.Blocks[0].Body.Entries[0].Certificate.Batch); err != nil || len(columns) != 1 || columns[0].Seat != p.Seat {
		t.Errorf("it gave %d columns: %v", len(columns), err)
	}
}
