package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// One dealer of four is down, so each of the others is needed. The first cannot write its
// spares, the second restarts on logs of junk, and the third on a file in place of their folder.
func TestSparesThatFailStopNoStartAndNoAck(t *testing.T) {
	c := newCluster(t, 4, 4)
	nodes := c.Nodes()
	var failures atomic.Int64
	c.fs = func(p devnet.Process) disk.FS {
		return disktest.Intercept(disk.OS, func(_, path string, do func() error) error {
			if p == nodes[0] && strings.HasPrefix(path, filepath.Join(c.DataDir(p), node.SparesDir)) {
				failures.Add(1)
				return errors.New("the disk is gone")
			}
			return do()
		})
	}
	c.up().stop(nodes[3])
	c.save(3)

	c.stop(nodes[1], nodes[2])
	logs, err := filepath.Glob(filepath.Join(c.DataDir(nodes[1]), node.SparesDir, "*", "*"))
	ok(t, err)
	for _, path := range logs {
		ok(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
	}
	dir := filepath.Join(c.DataDir(nodes[2]), node.SparesDir)
	ok(t, errors.Join(os.RemoveAll(dir), os.WriteFile(dir, []byte("junk"), 0o600)))
	c.start(nodes[1], nodes[2])
	c.save(3)
	c.readAll(client.AnyRoad)
	if len(logs) == 0 || failures.Load() == 0 {
		t.Errorf("%d logs were spoilt, and %d writes failed", len(logs), failures.Load())
	}
}
