//go:build unix

package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/archiver"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/disk"
)

type downArchive struct{ archive.Archive }

func (downArchive) List(context.Context, string) ([]archive.Copy, error) {
	return nil, errors.New("connection refused")
}

// A refusalWatch counts the requests for blocks that a node is refused as unavailable.
type refusalWatch struct {
	peer.Network
	refused *atomic.Int64
}

func (w refusalWatch) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	reply, err := w.Network.Call(ctx, to, m, request)
	if m.ID == remote.Blocks.ID && code.Of(err) == code.Unavailable {
		w.refused.Add(1)
	}
	return reply, err
}

func TestADealerThatWasAwayReturnsWhileTheOthersArchivesAreDown(t *testing.T) {
	r := newJoinRig(t)
	r.up()
	away, others := r.Nodes()[3], r.Nodes()[:3]
	r.stop(away)
	for range 4 {
		r.save(1)
	}
	r.age()
	for _, p := range others {
		r.until(p, "dropped its volumes", func(*remote.StatusReply) bool { return r.baseOf(p).Gave(2) })
	}
	r.stop(others...)
	sound := r.archive
	r.archive = func(p devnet.Process) archiver.Options {
		options := sound(p)
		if p != away {
			options.Archives[0] = downArchive{options.Archives[0]}
		}
		return options
	}
	r.start(others...)
	for _, p := range others {
		r.until(p, "caught up", func(s *remote.StatusReply) bool { return s.CaughtUp })
	}
	var refused atomic.Int64
	r.network = func(_ devnet.Process, n peer.Network) peer.Network { return refusalWatch{n, &refused} }
	r.start(away)
	r.until(away, "caught up", func(s *remote.StatusReply) bool {
		if !s.CaughtUp && refused.Load() >= 4*int64(len(others)) {
			t.Fatal("it needs a block that only archives have")
		}
		return s.CaughtUp
	})
	r.until(away, "held its columns", (*remote.StatusReply).Stocked)
}

// A quorum that says so has a batch listed for a write-off, and left out of refills.
func TestABareMountPointIsNoEvidenceThatAColumnIsGone(t *testing.T) {
	r := newJoinRig(t)
	r.fill(2)
	p := r.Nodes()[2]
	reply, err := r.Remote(p).Blocks(r.ctx, remote.BlocksRequest{Position: 1})
	ok(t, err)
	id := reply.Blocks[0].Body.Entries[0].Certificate.Batch

	// After a join none of the columns lingers in its log.
	r.stop(p)
	r.wipe(p)
	r.start(p)
	r.until(p, "returned", (*remote.StatusReply).Stocked)
	r.stop(r.Nodes()...)
	folder := filepath.Join(r.archives, p.Name)
	ok(t, os.RemoveAll(folder))
	r.start(p)
	asked := remote.Node{Network: r.impersonate(r.gateways()[0], peer.Options{}), Addr: r.Remote(p).Addr}
	r.until(p, "started", func(s *remote.StatusReply) bool { return s.Height > 0 })
	const notHeld = "does not hold that"
	if _, err := asked.Columns(r.ctx, id); err == nil || strings.Contains(err.Error(), notHeld) {
		t.Errorf("with no label it answers %v", err)
	}
	_, err = archive.CreateFolder(disk.OS, folder)
	ok(t, err)
	if _, err := asked.Columns(r.ctx, id); err == nil || !strings.Contains(err.Error(), notHeld) {
		t.Errorf("with a label it answers %v", err)
	}
}
