//go:build unix

package node_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/storage/archive"
)

// A heldArchive tells of its first listing, and answers none until it is released.
type heldArchive struct {
	archive.Archive
	tell     func()
	released chan struct{}
}

func (h heldArchive) List(ctx context.Context, name string) ([]archive.Copy, error) {
	h.tell()
	select {
	case <-h.released:
		return h.Archive.List(ctx, name)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestANodeThatWaitsForItsArchiveCountsAsBehind(t *testing.T) {
	r := newJoinRig(t)
	r.fill(2)
	p := r.Nodes()[0]
	r.stop(p)
	ok(t, os.RemoveAll(filepath.Join(r.historyOf(p), "index")))

	links, err := peer.New(sign.NewKey(), peer.Options{Listen: p.Address})
	ok(t, err)
	defer links.Close()
	c, asked := r.nodeConfig(p), make(chan struct{})
	held := heldArchive{c.Archive.Archives[0], sync.OnceFunc(func() { close(asked) }), make(chan struct{})}
	c.Archive.Archives, c.Network, c.Metrics, c.Log = []archive.Archive{held}, links, prometheus.NewRegistry(), slog.New(slog.DiscardHandler)
	ctx, cancel := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() {
		defer held.tell()
		if err := node.Run(ctx, c); err != nil {
			t.Error(err)
		}
	})
	wantCaughtUp := func(want float64) {
		t.Helper()
		families, err := c.Metrics.Gather()
		ok(t, err)
		for _, family := range families {
			if family.GetName() == "sealed_node_caught_up" && family.Metric[0].Gauge.GetValue() == want {
				return
			}
		}
		t.Errorf("sealed_node_caught_up is absent, or not %v", want)
	}
	<-asked
	wantCaughtUp(0)
	close(held.released)
	r.until(p, "caught up", func(s *remote.StatusReply) bool { return s.CaughtUp })
	wantCaughtUp(1)
}
