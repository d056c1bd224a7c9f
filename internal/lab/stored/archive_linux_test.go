package stored

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store"
)

func TestHistoryOfFormatVersion1MovesToAnArchive(t *testing.T) {
	isolated(t, func(t *testing.T) {
		unpack(t, archive)
		trades := storedTrades(t)
		histories, err := filepath.Glob("run/data/n?/history")
		check(t, err)
		for i := range histories {
			config := fmt.Sprintf("run/processes/n%d/config.toml", i)
			settings := fmt.Sprintf("archives = ['../../../archive/%d']\nvolume_trades = 1\nhot_volumes = 1\ndrop_wait_seconds = 1\n", i%4)
			run(t, "install", "-D", "/dev/null", fmt.Sprintf("archive/%d/sealed-archive", i%4))
			check(t, os.WriteFile(config, []byte(settings+file(t, config)), 0o600))
		}
		run(t, "sealed", "dev", "start", "--dir", "run")
		trades = append(trades, saveStranded(t), save(t, "m7", "m2", "new", "trades/2.body", 13))
		for _, history := range histories {
			awaitDrop(t, history, 11)
		}

		// One node comes back with no index. Two have nothing, of which one joins from a snapshot and one replays.
		run(t, "sealed", "dev", "down", "--dir", "run")
		check(t, os.RemoveAll(filepath.Join(histories[0], "index")))
		check(t, errors.Join(os.RemoveAll(histories[1]), os.RemoveAll(histories[2])))
		const replaying = "run/processes/n1/config.toml"
		check(t, os.WriteFile(replaying, []byte("full_replay = true\n"+file(t, replaying)), 0o600))
		run(t, "sealed", "dev", "start", "--dir", "run")

		rebuildEach(t, trades)
		retryEach(t, trades[:10])
		checkRefusals(t, trades)
		resumeSettlements(t, trades)
		awaitDrop(t, histories[1], 11)
		awaitDrop(t, histories[2], 11)
		auditEachNode(t)
		if strings.Contains(file(t, "run/processes/n1/log"), "joining from a snapshot") {
			t.Error("a node that was to replay took a snapshot")
		}

		// With the archives away, an old trade is unavailable, and new ones are saved and read.
		run(t, "sealed", "dev", "down", "--dir", "run")
		check(t, os.Rename("archive", "away"))
		run(t, "sealed", "dev", "start", "--dir", "run")
		rebuildEach(t, []trade{save(t, "m5", "m1", "newer", "trades/3.body", 14)})
		_, stderr, err := try("sealed", "read", "--profile", "run/members/settlement", "--timeout", "2s", trades[0].ID)
		if err == nil || strings.Contains(stderr, "unknown_id") {
			t.Errorf("an old trade was read without its archive, or denied: %s", stderr)
		}
	})
}

// awaitDrop waits until a running node has dropped the block that gave out a position.
func awaitDrop(t *testing.T, history string, position uint64) {
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		var base store.Base
		data, err := disk.Read(disk.OS, filepath.Join(history, store.BaseFiles[1]))
		if err == nil && wire.Unmarshal(data, &base) == nil && base.Gave(position) {
			return
		}
	}
	t.Fatalf("%s never dropped position %d", history, position)
}
