package node

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/storage/disk"
)

// In twoVolumes one folder has a volume of its own, which is nearly full. All others have room.
type twoVolumes struct {
	disk.FS
	full string
}

func (v twoVolumes) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if path == v.full {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 2 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 70 << 30}, nil
}

func TestANodeKeepsAReserveOnTheVolumeOfItsIndex(t *testing.T) {
	knownbug.Fails(t, 1763, `the index's full volume goes unseen`, func(t *testing.T) {
		const dir = "/data"
		notices := func(full string) bool {
			pr := &process{Config: Config{FS: twoVolumes{disk.OS, full}, Dir: dir, Log: slog.New(slog.DiscardHandler)}}
			pr.measureRoom()
			return pr.room.shortfall() != roomy
		}
		if !notices(dir) {
			t.Fatal("the node does not measure its data folder")
		}
		if !notices(filepath.Join(dir, HistoryDir, "index")) {
			t.Error("the index's full volume goes unseen")
		}
	})
}
