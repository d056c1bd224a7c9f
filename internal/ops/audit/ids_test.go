package audit

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// Left to itself, Pebble writes a failed table again for ever, and exits if its manifest fails.
func TestAFullScratchFolderGivesAnError(t *testing.T) {
	for _, failing := range []string{".sst", "MANIFEST"} {
		var full atomic.Bool
		seen, err := openIDs(disktest.Intercept(disk.OS, func(op, path string, do func() error) error {
			if full.Load() && op == "write" && strings.Contains(path, failing) {
				return syscall.ENOSPC
			}
			return do()
		}), t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		full.Store(true)
		err = seen.add(make([]share.ID, 1))
		seen.db.AsyncFlush() // as happens after some 300,000 IDs
		for deadline := time.Now().Add(time.Minute); err == nil && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			err = seen.add(make([]share.ID, 1))
		}
		if !errors.Is(err, code.BadConfig) || !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
			t.Fatalf("with no room for %s: %v", failing, err)
		}
		if err := seen.close(); err != nil {
			t.Error(err)
		}
	}
}

// BenchmarkIDs looks up and adds IDs as they are born at the grid's peak. Run one
// half at a time, since the peak of memory is the process's.
func BenchmarkIDs(b *testing.B) {
	run := func(b *testing.B, saved func([]share.ID, []bool) error, add func([]share.ID) error) {
		list, found := make([]share.ID, 1000), make([]bool, 1000)
		for done := 0; done < b.N; done += len(list) {
			for i := range list {
				binary.BigEndian.PutUint32(list[i][:], uint32(done/160_000))
				rand.Read(list[i][4:])
			}
			if saved(list, found) != nil || add(list) != nil {
				b.Fatal("the index failed")
			}
		}
		var usage syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		b.ReportMetric(float64(usage.Maxrss)/1024, "peak-MB")
	}
	b.Run("disk", func(b *testing.B) {
		seen, err := openIDs(disk.OS, b.TempDir())
		if err != nil {
			b.Fatal(err)
		}
		defer seen.close()
		run(b, seen.Saved, seen.add)
	})
	b.Run("map", func(b *testing.B) {
		seen := make(map[share.ID]bool)
		run(b, func(list []share.ID, found []bool) error {
			for i, id := range list {
				found[i] = seen[id]
			}
			return nil
		}, func(list []share.ID) error {
			for _, id := range list {
				seen[id] = true
			}
			return nil
		})
	})
}
