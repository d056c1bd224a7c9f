package store

import (
	"testing"

	"tidewater.example/sealed/internal/storage/disk/disktest"
)

func TestMemoryFollowsTheTraffic(t *testing.T) {
	s, err := Open(disktest.NewMem(), "/store")
	must(t, err)
	defer s.Close()
	const bytesPerTrade = 230
	for _, c := range []struct{ perSecond, cacheMB, keptMillions int }{
		{100_000, 35, 3}, {1_000_000, 72, 8}, {15_000, 6, 2}, {0, 6, 2},
	} {
		for range 300 {
			s.traffic.written = c.perSecond / 10 * bytesPerTrade
			s.followTraffic(c.perSecond / 10)
		}
		if cache, kept := s.cache.Size()>>20, (leastKept+int(s.ids.extraKept.Load()))/1e6; cache != c.cacheMB || kept != c.keptMillions {
			t.Errorf("at %d a second the cache has %d MB, and %d million IDs may stay", c.perSecond, cache, kept)
		}
	}
}

// If the checkpoint were not put off, this would wait for ever for the one that is running.
func TestHeavyTrafficPutsOffACheckpoint(t *testing.T) {
	s := openTiny(t, disktest.NewMem())
	defer s.Close()
	c := &s.checkpoints
	c.running.Add(1)
	c.busy.Store(true)
	s.traffic.trades, c.work = 10_000, tiny.checkpointWork
	s.checkpointIfDue()

	c.busy.Store(false)
	c.running.Done()
	s.checkpointIfDue()
	if c.work != 0 {
		t.Error("the checkpoint that was put off has not begun")
	}
}

func TestNodesCheckpointAtDifferentBlocks(t *testing.T) {
	const nodes, tradesPerBlock, tradesPerBirth = 64, 2000, 8 * 20_000
	together := make(map[int]int)
	for range nodes {
		s, err := OpenSized(disktest.NewMem(), "store", 0)
		if err != nil {
			t.Fatal(err)
		}
		s.Close()
		if s.limits.checkpointWork <= tradesPerBirth {
			t.Errorf("an interval of %d trades is shorter than a birth at the peak", s.limits.checkpointWork)
		}
		together[s.limits.checkpointWork/tradesPerBlock]++
	}
	for block, count := range together {
		if count > nodes/4 {
			t.Errorf("%d of %d nodes make their first checkpoint at block %d", count, nodes, block)
		}
	}
}
