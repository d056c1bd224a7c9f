package node_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
)

// An empty node lacks no column, but only because it knows of no block.
func TestANodeIsNotStockedBeforeItHasCaughtUp(t *testing.T) {
	c := newCluster(t, 4, 4)
	first := c.Nodes()[0]
	links, err := peer.New(sign.NewKey(), peer.Options{Listen: first.Address})
	ok(t, err)
	defer links.Close()
	settings := c.nodeConfig(first)
	settings.Network, settings.Log, settings.Metrics = links, slog.New(slog.DiscardHandler), prometheus.NewRegistry()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	running.Go(func() {
		if err := node.Run(ctx, settings); err != nil {
			t.Error(err)
		}
	})
	stocked := func() bool {
		families, err := settings.Metrics.Gather()
		ok(t, err)
		for _, f := range families {
			if f.GetName() == "sealed_node_stocked" {
				return f.Metric[0].Gauge.GetValue() == 1
			}
		}
		t.Fatal("the metric is missing")
		return false
	}

	c.until(first, "answered", func(*remote.StatusReply) bool { return true })
	if stocked() {
		t.Error("an empty node that reaches nobody says that it is stocked")
	}
	c.start(c.Nodes()[1:]...)
	c.until(first, "was stocked", func(*remote.StatusReply) bool { return stocked() })
}
