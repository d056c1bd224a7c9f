package store

import (
	"strings"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/internal/storage/disk/disktest"
)

func TestABatchIsSyncedOnceAndAlone(t *testing.T) {
	t.Parallel()
	var syncs atomic.Int64
	s, err := open(disktest.Intercept(disktest.NewMem(), func(op, path string, do func() error) error {
		if strings.HasPrefix(strings.ToLower(op), "sync") && !strings.Contains(path, "index") {
			syncs.Add(1)
		}
		return do()
	}), "/store", defaultLimits)
	must(t, err)
	defer s.Close()
	r := newRandom(1)
	first, second := r.delivery(0, 0, 500), r.delivery(0, 0, 500)
	count := func(d *delivery) int64 {
		before := syncs.Load()
		must(t, s.SyncBatch(d.id))
		return syncs.Load() - before
	}
	must(t, order(s, false))
	must(t, first.put(s))
	if got := count(first); got != 1 {
		t.Errorf("a new batch took %d syncs", got)
	}
	must(t, second.put(s))
	if again, next := count(first), count(second); again != 0 || next != 1 {
		t.Errorf("a durable batch took %d syncs, and the next batch %d", again, next)
	}
}
