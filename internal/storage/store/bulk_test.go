package store

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

func bulkOf(batches []*delivery) *Bulk {
	var b Bulk
	for _, d := range batches {
		b.AddManifest(d.id, d.manifest)
		b.AddColumn(d.id, d.columns[0])
	}
	return &b
}

func (r random) deliveries(count, size int) (batches []*delivery) {
	for range count {
		batches = append(batches, r.delivery(1, 0, size))
	}
	return batches
}

func allHeldBy(s *Store, batches []*delivery) (err error) {
	for _, d := range batches {
		err = errors.Join(err, d.heldBy(s))
	}
	return err
}

func TestABulkSharesWritesAndRepeatsNoRecord(t *testing.T) {
	var writes atomic.Int64
	mem, batches := disktest.NewMem(), newRandom(1).deliveries(50, 50<<10)
	s, err := Open(disktest.Intercept(mem, func(op, path string, do func() error) error {
		if op == "write" && path == logFile(1) {
			writes.Add(1)
		}
		return do()
	}), "/store")
	must(t, err)
	must(t, s.PutManifest(batches[7].id, batches[7].manifest))
	writes.Store(0)
	must(t, s.PutBulk(bulkOf(batches)))
	must(t, s.PutBulk(bulkOf(batches)))
	if writes.Load() != 3 {
		t.Errorf("2.5 MB took %d writes", writes.Load())
	}
	must(t, allHeldBy(s, batches))
	must(t, s.Close())

	s, err = Open(mem.Crash(), "/store")
	must(t, err)
	defer s.Close()
	must(t, allHeldBy(s, batches))
}

// Each bulk spans segments and checkpoints.
func TestPowerIsLostAtEveryStepOfABulk(t *testing.T) {
	t.Parallel()
	type crash struct {
		disk   *disktest.Mem
		synced int64
	}
	var (
		mem, batches = disktest.NewMem(), newRandom(2).deliveries(36, 1000)
		synced       atomic.Int64
		mu           sync.Mutex
		crashes      []crash
	)
	s := openTiny(t, disktest.Intercept(mem, func(_, _ string, do func() error) error {
		mu.Lock()
		defer mu.Unlock()
		due := synced.Load()
		crashes = append(crashes, crash{mem.Crash(), due}, crash{mem.Tear(50, uint64(len(crashes))), due})
		return do()
	}))
	for ; synced.Load() < 36; synced.Add(12) {
		must(t, s.PutBulk(bulkOf(batches[synced.Load():][:12])))
		must(t, s.Sync())
	}
	must(t, s.Close())
	sweep(t, len(crashes), func(i int) error {
		s, err := open(crashes[i].disk, "/store", tiny)
		if err != nil {
			return err
		}
		defer s.Close()
		if s.Loss().Damaged > 0 {
			return fmt.Errorf("crash %d was reported as damage", i)
		}
		return errors.Join(allHeldBy(s, batches[:crashes[i].synced]), s.PutBulk(bulkOf(batches)), allHeldBy(s, batches))
	})
}

func TestAReaderCannotKeepABulksBufferInTheCache(t *testing.T) {
	s, batches := openTiny(t, disktest.NewMem()), newRandom(3).deliveries(10, 100)
	defer s.Close()
	for i := range batches {
		must(t, s.PutBulk(bulkOf(batches[i:i+1])))
		_, err := s.Columns(batches[0].id)
		must(t, err)
	}
	place, err := s.index.get(columns.of(batches[0].id))
	must(t, err)
	if s.cache.get(placeIn(place)).shared {
		t.Error("the first bulk's buffer is still cached")
	}
}

// BenchmarkStandby stores what a standby is sent at the peak: 15 batches of 333 trades for each sync.
func BenchmarkStandby(b *testing.B) {
	r := newRandom(1)
	m := r.manifest(64, 333, share.ClassOf(2048), func() uint32 { return 0 })
	cols := []batch.Column{{Pieces: r.bytes(m.ColumnSize())}}
	for _, way := range []string{"singly", "bulk"} {
		b.Run(way, func(b *testing.B) {
			s, start := openReal(b, b.TempDir()), cpuTime()
			for range b.N / (15 * m.Count) {
				var bulk Bulk
				for range 15 {
					if id := batch.ID(r.bytes(32)); way == "singly" {
						must(b, errors.Join(s.PutManifest(id, m), s.PutColumns(id, cols)))
					} else {
						bulk.AddManifest(id, m)
						bulk.AddColumn(id, cols[0])
					}
				}
				must(b, errors.Join(s.PutBulk(&bulk), s.SyncOrdered()))
				s.Evict()
			}
			perTrade(b, float64(cpuTime()-start), "cpu-ns")
			must(b, s.Close())
		})
	}
}
