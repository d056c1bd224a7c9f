package lab

import (
	"context"
	"path/filepath"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/lab/report"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/node/archiver"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/volume"
)

// archivePause is how long the archives must stand still to count as complete. It is more than a node leaves a file to its siblings.
const archivePause = 5 * time.Second

// measureArchives notes what the archives hold, once the nodes have put the volumes that they have packed.
// It goes by the catalogues on this machine.
func (e *Experiment) measureArchives(ctx context.Context, run *report.Run) error {
	c := e.Cluster
	for range 12 {
		var trades uint64
		var spread time.Duration
		for _, p := range c.Nodes() {
			if last := volume.ReadCatalogue(disk.OS, filepath.Join(c.DataDir(p), node.HistoryDir)).Last(); last != nil {
				trades, spread = max(trades, last.EndPosition-1), archiver.Spread(last.Trades())
			}
		}
		if trades == 0 {
			return nil
		}
		size, err := c.ArchivedBytes(ctx)
		if err != nil || size == run.ArchivedBytes && trades == run.ArchivedTrades {
			return err
		}
		run.ArchivedBytes, run.ArchivedTrades = size, trades
		retry.Sleep(ctx, archivePause+spread)
	}
	return ctx.Err()
}
