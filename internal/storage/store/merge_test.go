package store

import (
	"testing"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

func TestABusyLedgersIDsAreRewrittenOnce(t *testing.T) {
	t.Parallel()
	const runs = 8
	index := indexAfter(t, runs*runTables)
	if times := float64(index.TableBytesCompacted) / float64(index.TablesSize); times > 1.2 || index.TablesCount > 2*runs {
		t.Errorf("%d runs leave %d tables, and have rewritten each ID %.1f times", runs, index.TablesCount, times)
	}
}

func TestUndatedIDsHaveNoOthersRewritten(t *testing.T) {
	t.Parallel()
	limits := tiny
	limits.tableBytes = 256 << 10
	s, err := open(disktest.NewMem(), "/store", limits)
	must(t, err)
	defer s.Close()
	const each, runs = 500, 8
	all := make([]share.ID, runs*runTables*each)
	author{make: func(id *share.ID, n int) { born(id, 220_000_000+n/each) }}.fill(newRandom(1), all, 0)
	for n := 0; n < len(all); n += each {
		born(&all[n], share.Undated)
	}
	index := checkpointEach(t, s, all, each)
	if times := float64(index.TableBytesCompacted) / float64(index.TablesSize); times > 1.5 || index.TablesCount > 3*runs {
		t.Errorf("%d runs leave %d tables, and have rewritten each ID %.1f times", runs, index.TablesCount, times)
	}
}

// One false birth makes a run span all history, which no single merge may rewrite.
func TestARunWithAFalseBirthIsNotMergedAtOnce(t *testing.T) {
	t.Parallel()
	limits := tiny
	limits.tableBytes = 256 << 10
	s, err := open(disktest.NewMem(), "/store", limits)
	must(t, err)
	defer s.Close()
	const each, honestRuns = 500, 6
	all := make([]share.ID, (honestRuns+1)*runTables*each)
	author{make: func(id *share.ID, n int) { born(id, 220_000_000+n/each) }}.fill(newRandom(1), all, 0)
	born(&all[len(all)-1], 1)
	for from := 0; from < len(all); from += each {
		if s.ids.merger.scattered {
			t.Fatalf("a run of honest births, up to ID %d, was not merged", from)
		}
		s.ids.add(all[from:from+each], uint64(from+1))
		must(t, s.ids.retire(s.ids.cold()))
		s.index.merging.Wait()
	}
	must(t, s.ids.retire(s.ids.cold()))
	if !s.ids.merger.scattered {
		t.Error("all history was merged")
	}
}
