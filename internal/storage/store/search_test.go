package store

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// A tableDisk counts what is read of the index's tables, and can delay or fail the reads.
type tableDisk struct {
	disk.FS
	bytes, delay atomic.Int64
	broken       atomic.Bool
	beforeRead   atomic.Pointer[func()]
}

type watchedTable struct {
	disk.File
	disk *tableDisk
}

func (d *tableDisk) Open(path string, opts ...vfs.OpenOption) (disk.File, error) {
	f, err := d.FS.Open(path, opts...)
	if err != nil || !strings.HasSuffix(path, ".sst") {
		return f, err
	}
	return watchedTable{f, d}, nil
}

func (f watchedTable) ReadAt(p []byte, at int64) (int, error) {
	if f.disk.broken.Load() {
		return 0, syscall.EIO
	}
	if hook := f.disk.beforeRead.Load(); hook != nil {
		(*hook)()
	}
	f.disk.bytes.Add(int64(len(p)))
	time.Sleep(time.Duration(f.disk.delay.Load()))
	return f.File.ReadAt(p, at)
}

// withUndatedIDs returns a store whose index has so many. A small table lies below the rest, since the lowest is searched without its filter.
func withUndatedIDs(t *testing.T, count int) (*Store, *tableDisk) {
	d, all := &tableDisk{FS: disktest.NewMem()}, make([]share.ID, count)
	s, err := Open(d, "/store")
	must(t, err)
	outboxes.fill(newRandom(1), all, 0)
	for _, part := range [][2]int{{0, 10}, {10, count}} {
		s.ids.add(all[part[0]:part[1]], uint64(part[0]+1))
		must(t, s.ids.retire(s.ids.cold()))
		must(t, s.ids.retire(s.ids.cold()))
	}
	return s, d
}

func lookForNewIDs(t *testing.T, s *Store, r random, count int) error {
	ids := make([]share.ID, count)
	outboxes.fill(r, ids, 0)
	return s.ids.find(ids, func(int, uint64) { t.Error("a new ID was found") })
}

// The filter of this table is as large as those of four checkpoints.
func TestANewIDCostsNoReadOfAWholeFilter(t *testing.T) {
	t.Parallel()
	s, d := withUndatedIDs(t, 1_300_000)
	defer s.Close()
	r := newRandom(2)
	must(t, lookForNewIDs(t, s, r, 1))
	d.bytes.Store(0)
	must(t, lookForNewIDs(t, s, r, 100))
	if each := d.bytes.Load() / 100; each > 4<<10 {
		t.Errorf("%d bytes are read for each ID", each)
	}
}

func TestSearchesOfTheIndexShareTheirWaitsForTheDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, d := withUndatedIDs(t, 100_000)
		defer s.Close()
		d.delay.Store(int64(100 * time.Microsecond))
		ids, found, began := make([]share.ID, perBatch), 0, time.Now()
		outboxes.fill(newRandom(1), ids, 0)
		must(t, s.ids.find(ids, func(i int, position uint64) {
			if position == uint64(i+1) {
				found++
			}
		}))
		if each := time.Since(began) / perBatch; found != perBatch || each > 10*time.Microsecond {
			t.Errorf("%d of %d IDs are found, in %v each", found, perBatch, each)
		}
	})
}

func TestASearchThatCannotReadCallsNoIDAbsent(t *testing.T) {
	for _, count := range []int{1, perBatch} {
		s, d := withUndatedIDs(t, 10_000)
		d.broken.Store(true)
		if lookForNewIDs(t, s, newRandom(2), count) == nil {
			t.Errorf("%d IDs pass for absent", count)
		}
		s.Close()
	}
}

func TestANewUndatedIDIsNotLookedForOnDisk(t *testing.T) {
	knownbug.Fails(t, 430, `bytes are read for each new ID`, func(t *testing.T) {
		s, d := withUndatedIDs(t, 100_000)
		defer s.Close()
		must(t, s.index.db.Compact(t.Context(), trades.start(), trades.end(), false))
		d.bytes.Store(0)
		must(t, lookForNewIDs(t, s, newRandom(2), 100))
		if each := d.bytes.Load() / 100; each > 1<<10 {
			t.Errorf("%d bytes are read for each new ID", each)
		}
	})
}
