package node_test

import (
	"bytes"
	"context"
	"io/fs"
	"log/slog"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// A hiccupDisk is a disk that fails one read of a manifest: the first that is made while a block
// is being added, or else the first that is made at any other time. All else succeeds.
type hiccupDisk struct {
	disk.FS
	whileAdding bool
	failed      atomic.Bool
}

func (d *hiccupDisk) Open(path string, options ...vfs.OpenOption) (disk.File, error) {
	f, err := d.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, ".seg") || !strings.Contains(path, node.HistoryDir) {
		return f, err
	}
	return hiccupFile{f, d, path}, nil
}

type hiccupFile struct {
	disk.File
	disk *hiccupDisk
	path string
}

func (f hiccupFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if kindAt := len(segment.Marker{}) + 1; len(p) != segment.HeaderSize || p[kindAt] != 'm' {
		return n, err // this is not the header of a manifest
	}
	adding := bytes.Contains(debug.Stack(), []byte("store.(*Store).Append"))
	if adding == f.disk.whileAdding && !f.disk.failed.Swap(true) {
		return 0, &fs.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
	}
	return n, err
}

// A node that catches up reads each manifest twice: when its block is queued, and when that
// is added. The store's cache is at its smallest here, as it is in effect behind a long queue.
func TestOneFailedReadDoesNotStopANodeThatCatchesUp(t *testing.T) {
	for name, whileAdding := range map[string]bool{"as its block is queued": false, "as its block is added": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4, 5).up()
			standby := c.with(devnet.Standby, c.Committee(c.ctx))[0]
			c.stop(standby)
			for range 8 {
				c.save(1)
			}

			links, err := peer.New(sign.NewKey(), peer.Options{Listen: standby.Address})
			ok(t, err)
			defer links.Close()
			c.wipe(standby)
			hiccup := &hiccupDisk{FS: disk.OS, whileAdding: whileAdding}
			settings := c.nodeConfig(standby)
			settings.FS, settings.SegmentBytes = hiccup, 64<<10
			settings.Network, settings.Log = links, slog.New(slog.DiscardHandler)
			ctx, cancel := context.WithCancel(c.ctx)
			stopped := make(chan error, 1)
			var running sync.WaitGroup
			running.Go(func() { stopped <- node.Run(ctx, settings) })
			defer running.Wait()
			defer cancel()
			for {
				s, err := c.Remote(standby).Status(c.ctx, remote.StatusRequest{})
				if err == nil && s.CaughtUp && s.Trades == 8 && s.Missing == 0 {
					break
				}
				select {
				case err := <-stopped:
					t.Fatalf("one failed read ended the node: %v", err)
				case <-time.After(50 * time.Millisecond):
				}
			}
			if !hiccup.failed.Load() {
				t.Fatal("no read failed, so nothing was shown")
			}
		})
	}
}
