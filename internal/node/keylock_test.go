package node_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
)

// A second node with another folder and port would take the seat, lock the first out, and write over its watermark.
func TestTwoNodesCannotUseOneKeyFile(t *testing.T) {
	c := newCluster(t, 4, 4)
	first := c.Nodes()[0]
	c.start(first)
	c.until(first, "started", func(*remote.StatusReply) bool { return true })

	links, err := peer.New(sign.NewKey(), peer.Options{})
	ok(t, err)
	defer links.Close()
	second := c.nodeConfig(first)
	second.Dir, second.Network, second.Log = t.TempDir(), links, slog.New(slog.DiscardHandler)
	run := func() error {
		ctx, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
		defer cancel()
		return node.Run(ctx, second)
	}
	if err := run(); !errors.Is(err, code.BadConfig) || !strings.Contains(err.Error(), "another process") {
		t.Errorf("a second node ran on the same key file, and ended with %v", err)
	}
	c.stop(first)
	if err := run(); err != nil {
		t.Errorf("once the first has stopped: %v", err)
	}
}
