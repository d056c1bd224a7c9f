//go:build unix

package node_test

import (
	"path/filepath"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
)

func TestANodeReturnsAfterBothCopiesOfItsBaseOrCatalogueDecay(t *testing.T) {
	for _, files := range [][2]string{store.BaseFiles, volume.CatalogueFiles} {
		t.Run(files[0], func(t *testing.T) {
			r := newJoinRig(t)
			r.fill(3)
			p := r.Nodes()[0]
			r.stop(p)
			for _, name := range files {
				ok(t, disktest.Flip(disk.OS, filepath.Join(r.historyOf(p), name), 20))
			}
			r.replayed.Store(false)
			r.start(p)
			r.untilItVotes(p)
			if kept, _ := filepath.Glob(r.historyOf(p) + ".damaged-*/log/*"); len(kept) == 0 {
				t.Error("the old log is gone")
			}
			r.stop(r.Nodes()[1], r.Nodes()[2])
			r.readAll(client.AnyRoad)
		})
	}
}
