package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// weight is the memory in use, counted in trades.
func (x *ids) weight() (weight int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, b := range x.buckets {
		weight += bucketWork + len(b.entries)
	}
	return weight
}

// An author makes the n-th ID of a stream, starting from a random one.
type author struct {
	name string
	make func(id *share.ID, n int)
}

func born(id *share.ID, birth int) { binary.BigEndian.PutUint32(id[:], uint32(birth)) }

var outboxes = author{"outboxes", func(id *share.ID, _ int) { born(id, math.MaxUint32) }}

// authors returns streams in which an honest birth lasts for the given number of IDs.
func authors(perBirth int) []author {
	const now = 220_000_000
	return []author{
		{"honest", func(id *share.ID, n int) { born(id, now+(n+int(id[0])*perBirth/4096)/perBirth) }},
		{"5% anywhen", func(id *share.ID, n int) {
			if n%20 != 0 {
				born(id, now+n/perBirth)
			}
		}},
		{"one birth", func(id *share.ID, _ int) { born(id, now) }},
		{"a birth each", func(*share.ID, int) {}},
		{"both ends of time", func(id *share.ID, n int) { born(id, n%2*math.MaxUint32) }},
		{"colliding prefixes", func(id *share.ID, n int) { born(id, now+n/perBirth); clear(id[4:13]) }},
	}
}

func (a author) fill(r random, ids []share.ID, first int) {
	for i := range ids {
		r.source.Read(ids[i][:])
		a.make(&ids[i], first+i)
	}
}

func TestIDsAreExactWhateverTheirBirths(t *testing.T) {
	const round, rounds = 400, 12
	for _, a := range authors(300) {
		s, r := openTiny(t, disktest.NewMem()), newRandom(1)
		x, all := s.ids, make([]share.ID, round*rounds)
		a.fill(r, all, 0)
		check := func(added int) {
			t.Helper()
			got := make([]uint64, len(all))
			must(t, x.find(all, func(i int, position uint64) { got[i] = position }))
			for i, position := range got {
				if i < added && position != uint64(i+1) || i >= added && position != 0 {
					t.Fatalf("%s: with %d added, ID %d is at %d", a.name, added, i, position)
				}
			}
		}
		for from := 0; from < len(all); from += round {
			// Half arrive while a checkpoint is under way.
			x.add(all[from:from+round/2], uint64(from+1))
			cold := x.cold()
			x.add(all[from+round/2:from+round], uint64(from+round/2+1))
			must(t, x.retire(cold))
			check(from + round)
			if limit := 2*round*(1+bucketWork) + maxLookupBuckets*bucketWork; x.weight() > limit {
				t.Fatalf("%s: memory weighs %d, over %d", a.name, x.weight(), limit)
			}
		}
		must(t, x.retire(x.cold()))
		if must(t, x.retire(x.cold())); x.weight() != 0 {
			t.Errorf("%s: after two checkpoints, memory weighs %d", a.name, x.weight())
		}
		check(len(all))
		must(t, s.Close())
	}
}

func TestSortedAgreesWithAPlainSort(t *testing.T) {
	r := newRandom(2)
	for _, n := range []int{1, 2, 3, 4, 5, 100, 5000} {
		for _, shared := range []int{0, 1, 12} {
			entries := make([]idEntry, n)
			for i := range entries {
				r.source.Read(entries[i].tail[shared:])
			}
			got := sorted(nil, entries)
			slices.SortFunc(entries, func(a, b idEntry) int { return bytes.Compare(a.tail[:], b.tail[:]) })
			if !slices.Equal(got, entries) {
				t.Errorf("%d entries that share %d bytes are out of order", n, shared)
			}
		}
	}
}

func TestABirthThatOutlastsCheckpointsIsAnsweredFromMemory(t *testing.T) {
	const round = 100
	x, all := openTiny(t, disktest.NewMem()).ids, make([]share.ID, 6*round)
	author{make: func(id *share.ID, _ int) { born(id, 220_000_000) }}.fill(newRandom(1), all, 0)
	for from := 0; from < len(all); from += round {
		unsure, err := x.findInMemory(all[from:from+round], func(int, uint64) {})
		if must(t, err); len(unsure) > 0 {
			t.Fatalf("after %d trades, new ones are looked for on disk", from)
		}
		x.add(all[from:from+round], uint64(from+1))
		must(t, x.retire(x.cold()))
	}
	if must(t, x.retire(x.cold())); x.weight() > 0 {
		t.Fatal("a birth that is over stays in memory")
	}
}

func tablesAfter(t *testing.T, checkpoints, idsEach int) int64 {
	return checkpointIDs(t, openTiny(t, disktest.NewMem()), checkpoints, idsEach).TablesCount
}

// checkpointIDs makes checkpoints that each hand over the IDs of a new birth. It returns the index's totals once that is at rest.
func checkpointIDs(t *testing.T, s *Store, checkpoints, idsEach int) pebble.LevelMetrics {
	all := make([]share.ID, checkpoints*idsEach)
	author{make: func(id *share.ID, n int) { born(id, 220_000_000+n/idsEach) }}.fill(newRandom(1), all, 0)
	return checkpointEach(t, s, all, idsEach)
}

// checkpointEach is checkpointIDs for any IDs.
func checkpointEach(t *testing.T, s *Store, all []share.ID, idsEach int) pebble.LevelMetrics {
	checkpoint := func() {
		must(t, s.ids.retire(s.ids.cold()))
		s.index.merging.Wait()
		for s.index.db.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(time.Millisecond)
		}
	}
	for from := 0; from < len(all); from += idsEach {
		s.ids.add(all[from:from+idsEach], uint64(from+1))
		checkpoint()
	}
	checkpoint()
	right := 0
	must(t, s.ids.find(all, func(i int, position uint64) {
		if position == uint64(i+1) {
			right++
		}
	}))
	if right != len(all) {
		t.Errorf("%d of %d IDs are at their positions", right, len(all))
	}
	return s.index.db.Metrics().Total()
}

func TestAQuietLedgerLeavesFewTablesOfIDs(t *testing.T) {
	if tables := tablesAfter(t, 200, 8); tables > 3 {
		t.Errorf("200 checkpoints of 8 IDs leave %d tables", tables)
	}
}

// busyIDs is enough IDs for a table of half a megabyte.
const busyIDs = 1 << 14

// Pebble keeps about 630 bytes in memory for each table, so their number must not follow the checkpoints'.
func TestABusyLedgerLeavesFewTablesOfIDs(t *testing.T) {
	const checkpoints = 16
	if tables := tablesAfter(t, checkpoints, busyIDs); tables > checkpoints/2 {
		t.Errorf("%d checkpoints leave %d tables", checkpoints, tables)
	}
}

// indexAfter is checkpointIDs for an index whose tables are full after 20 checkpoints, as at the peak.
func indexAfter(t *testing.T, checkpoints int) pebble.LevelMetrics {
	limits := tiny
	limits.tableBytes = 256 << 10
	s, err := open(disktest.NewMem(), "/store", limits)
	must(t, err)
	defer s.Close()
	return checkpointIDs(t, s, checkpoints, 500)
}

// The work of a merge must not grow with history.
func TestAnIDIsRewrittenOnlyAFewTimes(t *testing.T) {
	t.Parallel()
	for _, checkpoints := range []int{40, 160} {
		index := indexAfter(t, checkpoints)
		if times := float64(index.TableBytesCompacted) / float64(index.TablesSize); times > 12 {
			t.Errorf("%d checkpoints have rewritten each ID %.1f times", checkpoints, times)
		}
	}
}

func TestFullTablesOfIDsDoNotAddUp(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 46, `tables have grown from \d+ to \d+`, func(t *testing.T) {
		if young, old := indexAfter(t, 20).TablesCount, indexAfter(t, 160).TablesCount; old > young+2 {
			t.Errorf("the tables have grown from %d to %d", young, old)
		}
	})
}
