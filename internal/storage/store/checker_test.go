package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/scrub"
)

func unpaced(int) error { return nil }

// scrubLog checks every height, and returns how much new damage that found.
func scrubLog(t testing.TB, s *Store) (damaged int) {
	t.Helper()
	c := s.NewChecker(unpaced)
	for height := uint64(1); height <= c.Height(); height++ {
		found, err := c.CheckHeight(height)
		must(t, err)
		damaged += len(found)
	}
	return damaged
}

// orderedKeys returns the keys of all records but those of batches that no block lists.
func orderedKeys(s *Store) (keys [][]byte) {
	for _, t := range []table{blocks, snapshots, manifests, columns} {
		s.index.each(t.start(), t.end(), func(key, _ []byte) bool {
			if t == blocks || t == snapshots || s.FirstOrdered(batch.ID(key[1:])) > 0 {
				keys = append(keys, slices.Clone(key))
			}
			return true
		})
	}
	return keys
}

// On a real disk the Checker reads with O_DIRECT, and in memory it falls back.
func TestTheCheckerFindsDamageToEveryRecord(t *testing.T) {
	t.Parallel()
	for name, fsys := range map[string]disk.FS{"disk": disk.OS, "memory": disktest.NewMem()} {
		t.Run(name, func(t *testing.T) {
			h, dir := newHistory(1, 40), t.TempDir()
			s, err := open(fsys, dir, tiny)
			must(t, err)
			defer s.Close()
			h.play(t, s)
			if found := scrubLog(t, s); found > 0 {
				t.Fatalf("%d records of a sound history fail", found)
			}
			for i, key := range orderedKeys(s) {
				value, err := s.index.get(key)
				must(t, err)
				place := placeIn(value)
				names, err := fsys.List(fsys.PathJoin(dir, "log"))
				must(t, err)
				slices.Sort(names)
				// The flips fall in turn on each byte of the header and the key.
				must(t, disktest.Flip(fsys, fsys.PathJoin(dir, "log", names[place.Segment()-1]), int64(place.Offset())+int64(i%26)))
				if found := scrubLog(t, s); found != 1 || !s.isSuspect(key) {
					t.Fatalf("after damage to %q, %d records fail", key, found)
				}
			}
		})
	}
}

func TestTheCheckerFindsAFileThatIsGone(t *testing.T) {
	h := newHistory(2, 80)
	mem := filled(t, h)
	s := openTiny(t, mem)
	defer s.Close()
	must(t, mem.Remove("/store/log/00000002.seg")) // only now, since a start would notice
	known := s.Suspects()
	if len(s.SuspectBlocks(1)) > 0 {
		t.Fatal("the file is not cold")
	}
	if found := scrubLog(t, s); found == 0 || known+found != s.Suspects() || len(s.SuspectBlocks(1)) == 0 {
		t.Fatalf("%d records fail, and %d are suspects", found, s.Suspects())
	}
	must(t, s.NewChecker(unpaced).Sync())
	// The index is read as the crash left it, before a start has found the same damage again.
	restarted, crashed := newStore(tiny), mem.Crash()
	must(t, restarted.openLog(crashed, "/store"))
	var err error
	restarted.index, err = openIndex(crashed, "/store/index", tiny.tableBytes, restarted.log, restarted.fault)
	must(t, err)
	defer restarted.index.close()
	if _, err := restarted.loadIndex(); err != nil || restarted.Suspects() != s.Suspects() {
		t.Errorf("after a crash, %d of %d suspects are known (%v)", restarted.Suspects(), s.Suspects(), err)
	}
}

// The page cache may hold the last good copy of a record.
func TestARecordThatOnlyTheCacheCanReadIsWrittenAgain(t *testing.T) {
	h := newHistory(3, 20)
	mem := filled(t, h)
	s, device := openTiny(t, mem), mem.Crash()
	defer s.Close()
	before, err := s.index.get(blocks.at(1))
	must(t, err)
	must(t, disktest.Flip(device, "/store/log/00000001.seg", int64(placeIn(before).Offset())+30))
	c := s.NewChecker(unpaced)
	c.reader.FS = device
	found, err := c.CheckHeight(1)
	after, _ := s.index.get(blocks.at(1))
	if err != nil || len(found) != 1 || s.Suspects() > 0 || s.Mended() != 1 || placeIn(after) <= placeIn(before) {
		t.Fatalf("found %v, %v; the block moved from %v to %v", found, err, placeIn(before), placeIn(after))
	}
	must(t, s.check(blocks.at(1)))
}

func TestTheCheckerFindsDamageToTheIndex(t *testing.T) {
	t.Parallel()
	h := newHistory(4, 80)
	sound := filled(t, h)
	scrubIndex := func(s *Store) error {
		c := s.NewChecker(unpaced)
		tables, err := c.Tables()
		for _, number := range tables {
			_, failed := c.CheckTable(number)
			err = errors.Join(err, failed)
		}
		return err
	}
	for eighth := range int64(8) {
		mem := sound.Crash()
		s := openTiny(t, mem)
		must(t, scrubIndex(s))
		// Only the Checker sees the damage, so no compaction can find it first.
		must(t, s.index.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		device := mem.Crash()
		tables, err := s.index.tables()
		must(t, err)
		path := "/store/index/" + tableName(tables[0])
		info, err := device.Stat(path)
		must(t, err)
		must(t, disktest.Flip(device, path, info.Size()*eighth/8))
		c := s.NewChecker(unpaced)
		c.reader.FS = device
		found, err := c.CheckTable(tables[0])
		if len(found) != 1 || !strings.Contains(found[0].Error(), path) || !errors.Is(err, errBadIndex) {
			t.Fatalf("with damage %d/8 of the way through: %v, %v", eighth, found, err)
		}
		s.Close()
		s = openTiny(t, mem)
		must(t, errors.Join(h.check(s, len(h.steps)), s.Close()))
	}
}

func TestAGapIsWaivedOnlyIfAllItsPositionsAreWrittenOff(t *testing.T) {
	h := newHistory(5, 120)
	steps := slices.DeleteFunc(h.steps, func(st step) bool { return st.columns != nil })
	s := openTiny(t, disktest.NewMem())
	defer s.Close()
	(&history{steps: steps}).play(t, s)
	want := make(map[batch.ID]ledger.Spans)
	for _, b := range h.blocks {
		for _, a := range b.Allotments() {
			for _, position := range b.Body.Entries[a.Entry].Positions(a.First) {
				want[a.Batch] = want[a.Batch].With(ledger.Span{First: position, Last: position})
			}
		}
	}
	all, repeats := s.Missing(1000), 0
	for i, gap := range all {
		if next := s.MissingAfter(gap, 1); !slices.Equal(next, all[i+1:min(i+2, len(all))]) {
			t.Fatalf("after gap %d comes %v", i, next)
		}
		spans := want[gap.Batch]
		if got, err := s.Positions(gap); err != nil || !slices.Equal(got, spans) {
			t.Fatalf("gap %d has the positions %v, want %v (%v)", i, got, spans, err)
		}
		if len(spans) > 1 {
			repeats++
			if waived, _ := s.Waive(gap, spans[:1]); waived {
				t.Fatalf("gap %d was waived with only %v of %v written off", i, spans[:1], spans)
			}
		}
		if waived, err := s.Waive(gap, spans); !waived || err != nil {
			t.Fatalf("gap %d was not waived (%v)", i, err)
		}
	}
	if repeats == 0 || s.MissingUpTo(120) {
		t.Fatalf("%d batches were ordered twice, and %d gaps are left", repeats, len(s.Missing(1000)))
	}
	scrubLog(t, s)
	if !slices.Equal(s.Missing(1000), all) {
		t.Error("a pass of the scrub did not bring the gaps back")
	}
}

// Whoever reads a block needs all its manifests, even those of batches that gave out no position, or are written off.
func TestALostManifestIsSoughtAgainAfterItsGapWasWaived(t *testing.T) {
	h := newHistory(5, 120)
	first := slices.IndexFunc(h.blocks, func(b *ledger.Block) bool { return len(b.Body.Entries) > 0 })
	gap := Gap{h.blocks[first].Header.Height, h.blocks[first].Body.Entries[0].Certificate.Batch}
	for _, part := range []table{manifests, columns} {
		mem := filled(t, h)
		s := openTiny(t, mem)
		must(t, errors.Join(s.PutColumns(gap.Batch, []batch.Column{{}}), s.Close()))
		rot(t, mem, part.of(gap.Batch))
		s = openTiny(t, mem)
		scrubLog(t, s)
		if waived, err := s.Waive(gap, ledger.Spans{{First: 1, Last: 1 << 20}}); !waived || err != nil {
			t.Fatal(waived, err)
		}
		_, err := s.Retry()
		if sought := slices.Contains(s.Missing(1000), gap); err != nil || sought != (part == manifests) {
			t.Errorf("with a record of kind %c lost, the batch is sought again: %v (%v)", part, sought, err)
		}
		must(t, s.Close())
	}
}

// No trade needs such a column, so the operator has nothing to do about it.
func TestALostColumnThatIsWaivedDoesNotCountAsFailing(t *testing.T) {
	h := newHistory(5, 20)
	first := slices.IndexFunc(h.blocks, func(b *ledger.Block) bool { return len(b.Body.Entries) > 0 })
	gap := Gap{h.blocks[first].Header.Height, h.blocks[first].Body.Entries[0].Certificate.Batch}
	mem := filled(t, h)
	s := openTiny(t, mem)
	must(t, errors.Join(s.PutColumns(gap.Batch, []batch.Column{{}}), s.Close()))
	rot(t, mem, columns.of(gap.Batch))
	s = openTiny(t, mem)
	defer s.Close()
	scrubLog(t, s)
	if failing, err := s.Retry(); failing != 1 || err != nil {
		t.Fatalf("before the waiver, %d records fail (%v)", failing, err)
	}
	if waived, err := s.Waive(gap, ledger.Spans{{First: 1, Last: 1 << 20}}); !waived || err != nil {
		t.Fatal(waived, err)
	}
	if failing, err := s.Retry(); failing != 0 || err != nil {
		t.Errorf("after the waiver, %d records fail (%v)", failing, err)
	}
}

// Linux turns every failure of a buffered read into EIO. A read with O_DIRECT, which is what the scrub
// makes, gets the block layer's own error, and for a sector that the drive cannot read that is ENODATA.
func TestTheScrubGoesOnPastABadSector(t *testing.T) {
	t.Parallel()
	for name, errno := range map[string]syscall.Errno{"EIO": syscall.EIO, "ENODATA": syscall.ENODATA, "EILSEQ": syscall.EILSEQ} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(2, 80)
			mem := filled(t, h)
			const early, late = 2, 40
			rot(t, mem, blocks.at(late))
			s := openTiny(t, mem)
			value, err := s.index.get(blocks.at(early))
			must(t, err)
			must(t, s.Close())
			bad := placeIn(value)
			failing := func(errno syscall.Errno) func(string, int64, int) error {
				return func(path string, at int64, n int) error {
					if strings.HasSuffix(path, fmt.Sprintf("%08d.seg", bad.Segment())) && at <= int64(bad.Offset())+40 && int64(bad.Offset())+40 < at+int64(n) {
						return errno
					}
					return nil
				}
			}
			bubble.Test(t, func(t *testing.T) {
				s := openTiny(t, disktest.FailReads(mem, failing(syscall.EIO)))
				defer s.Close()
				var passes atomic.Int64
				ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
				defer cancel()
				scrub.New(scrub.Config{
					FS: mem, Path: "/scrub", Log: slog.New(slog.DiscardHandler),
					NewChecker: func(pace func(int) error) scrub.Checker {
						passes.Add(1)
						c := s.NewChecker(pace)
						c.reader.FS = disktest.FailReads(mem, failing(errno))
						return c
					},
				}).Run(ctx)
				if !s.isSuspect(blocks.at(early)) || !s.isSuspect(blocks.at(late)) {
					t.Errorf("after a day and %d attempts, the scrub has marked the blocks %v, want %d on the bad sector and %d with a flipped bit",
						passes.Load(), s.SuspectBlocks(10), early, late)
				}
			})
		})
	}
}
