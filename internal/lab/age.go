package lab

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/lab/clone"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store"
)

const (
	// agedPerSecond is the rate at which the earlier IDs were born, which is the grid's peak.
	agedPerSecond = 20_000
	// MaxAgedIDs is five years of that.
	MaxAgedIDs = agedPerSecond * 5 * 365 * 24 * 3600

	// An ID takes between these many bytes of an index.
	leastIDBytes, mostIDBytes = 16, 32
	tableSuffix               = ".sst"
)

func indexDir(c *devnet.Cluster, p devnet.Process) string {
	return filepath.Join(c.DataDir(p), node.HistoryDir, "index")
}

// Age gives those of the processes that are nodes, which must never have run, an index of count IDs that were born
// before now. It builds one index, and the nodes share its tables by hard links, and so in the system's cache too.
func Age(c *devnet.Cluster, processes []devnet.Process, count uint64) error {
	nodes := slices.DeleteFunc(slices.Clone(processes), func(p devnet.Process) bool { return !p.IsNode() })
	if count == 0 || len(nodes) == 0 {
		return nil
	}
	for _, p := range nodes {
		if _, err := os.Stat(indexDir(c, p)); err == nil {
			return code.BadConfig.Errorf("%s has an index already; give --aged-ids only at its first start", p.Name)
		}
	}
	data := filepath.Dir(c.DataDir(nodes[0]))
	if err := os.MkdirAll(data, 0o700); err != nil {
		return err
	}
	if usage, err := disk.OS.GetDiskUsage(data); err == nil && usage.AvailBytes/mostIDBytes < count {
		return code.BadConfig.Errorf("%d aged IDs may take %d GB, and %s has %d GB free", count, count*mostIDBytes/1e9, data, usage.AvailBytes/1e9)
	}
	scratch, err := os.MkdirTemp(data, "aging-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	index, err := store.Preload(disk.OS, scratch, count, agedPerSecond*int(share.BirthUnit/time.Second), share.BirthAt(time.Now()))
	if err != nil {
		return fmt.Errorf("building the aged index: %w", err)
	}
	for _, p := range nodes {
		if err := shareIndex(index, indexDir(c, p)); err != nil {
			return fmt.Errorf("giving %s the aged index: %w", p.Name, err)
		}
	}
	return nil
}

// shareIndex links an index's tables, which are never changed, and copies its other files.
func shareIndex(from, to string) error {
	files, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	for _, f := range files {
		source, target := filepath.Join(from, f.Name()), filepath.Join(to, f.Name())
		if filepath.Ext(source) == tableSuffix {
			err = errors.Join(err, os.Link(source, target))
		} else {
			err = errors.Join(err, clone.File(source, target, clone.Whole))
		}
	}
	return err
}

// CheckAge fails if a node that has started no longer has the index that Age gave it. A node rebuilds an index that it distrusts.
func CheckAge(c *devnet.Cluster, processes []devnet.Process, count uint64) error {
	for _, p := range processes {
		if count == 0 || !p.IsNode() {
			continue
		}
		files, err := os.ReadDir(indexDir(c, p))
		if err != nil {
			return err
		}
		var size int64
		for _, f := range files {
			if info, err := f.Info(); err == nil { // a merge may have just replaced it
				size += info.Size()
			}
		}
		if uint64(size) < count*leastIDBytes {
			return fmt.Errorf("%s has discarded its aged index; see %s", p.Name, c.LogPath(p))
		}
	}
	return nil
}
