package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// sweep tries cases 0 to n-1 on several cores. Pebble is some twenty times slower
// under the race detector, so -short tries a sample.
func sweep(t *testing.T, n int, try func(i int) error) {
	t.Helper()
	stride := 1
	if testing.Short() {
		stride = 1 + n/40
	}
	var cases errgroup.Group
	cases.SetLimit(4)
	for i := 0; i < n; i += stride {
		cases.Go(func() error { return try(i) })
	}
	must(t, cases.Wait())
}

// recovers checks what a disk holds, and that the history can be finished on it.
func (h *history) recovers(fsys disk.FS, synced int) error {
	s, err := open(fsys, "/store", tiny)
	if err != nil {
		return err
	}
	defer s.Close()
	if loss := s.Loss(); loss.Damaged > 0 {
		return fmt.Errorf("a crash was reported as damage: %+v", loss)
	}
	if err := h.check(s, synced); err != nil {
		return err
	}
	for _, st := range h.steps[synced:] {
		if err := st.do(s); err != nil {
			return err
		}
	}
	return h.check(s, len(h.steps))
}

// run plays the history with a restart halfway, counting the steps that are
// synced, until a call fails. It returns the store unclosed.
func (h *history) run(fsys disk.FS, synced *atomic.Int64) (*Store, error) {
	s, err := open(fsys, "/store", tiny)
	for i, st := range h.steps {
		if err == nil && i == len(h.steps)/2 {
			if err = s.Close(); err == nil {
				s, err = open(fsys, "/store", tiny)
			}
		}
		if err == nil {
			err = st.do(s)
		}
		if err == nil && st.isSync() {
			synced.Store(int64(i + 1))
		}
	}
	return s, err
}

func TestPowerIsLostAtEveryStep(t *testing.T) {
	t.Parallel()
	type crash struct {
		before string
		disk   *disktest.Mem
		synced int
	}
	var (
		h, mem  = newHistory(6, 24), disktest.NewMem()
		synced  atomic.Int64
		mu      sync.Mutex
		crashes []crash
	)
	s, err := h.run(disktest.Intercept(mem, func(op, path string, do func() error) error {
		mu.Lock()
		defer mu.Unlock()
		due, before := int(synced.Load()), op+" "+path
		crashes = append(crashes, crash{before, mem.Crash(), due}, crash{before, mem.Tear(50+50*(len(crashes)/2%2), uint64(len(crashes))), due})
		return do()
	}), &synced)
	must(t, err)
	must(t, s.Close())
	if !slices.ContainsFunc(crashes, func(c crash) bool { return strings.HasPrefix(c.before, "link") }) {
		t.Fatal("no IDs were moved to disk")
	}
	sweep(t, len(crashes), func(i int) error {
		if err := h.recovers(crashes[i].disk, crashes[i].synced); err != nil {
			return fmt.Errorf("crash %d of %d, before %s: %w", i, len(crashes), crashes[i].before, err)
		}
		return nil
	})
}

func TestEachWriteFailsBothWays(t *testing.T) {
	t.Parallel()
	h := newHistory(7, 20)
	changes, err := h.failAt(math.MaxInt64, "")
	must(t, err)
	for _, way := range []string{"lost", "landed", "full"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			// Background work makes some runs a little longer than others.
			last := changes + changes/4
			sweep(t, int(last), func(i int) error {
				_, err := h.failAt(int64(i+1), way)
				return err
			})
			// The sweep is whole only once a run has ended before its victim.
			for made := last; made >= last; {
				var err error
				last++
				made, err = h.failAt(last, way)
				must(t, err)
			}
		})
	}
}

// failAt fails one change to the disk, or all from that one on if the disk is
// full. It returns how many changes were tried.
func (h *history) failAt(victim int64, way string) (int64, error) {
	var count, synced atomic.Int64
	var failed string
	mem := disktest.NewMem()
	s, err := h.run(disktest.Intercept(mem, func(op, path string, do func() error) error {
		n := count.Add(1)
		if n == victim {
			failed = op + " " + path
		} else if n < victim || way != "full" {
			return do()
		}
		if way == "landed" {
			do()
		}
		return &fs.PathError{Op: op, Path: path, Err: syscall.ENOSPC}
	}), &synced)
	if s != nil {
		if err != nil && s.Sync() == nil {
			return 0, fmt.Errorf("%s failed with %v, but the store went on", failed, err)
		}
		err = errors.Join(err, s.Close())
	}
	if count.Load() < victim {
		return count.Load(), err
	}
	// Pebble may shrug off a failure that costs nothing, such as that of a removal.
	if err == nil && !strings.Contains(failed, "/index") || errors.Is(err, ErrCorrupt) {
		return 0, fmt.Errorf("%s failed, and the store said: %v", failed, err)
	}
	for _, left := range []*disktest.Mem{mem.Crash(), mem.Tear(100, 0)} {
		if err := h.recovers(left, int(synced.Load())); err != nil {
			return 0, fmt.Errorf("after %s failed (change %d): %v", failed, victim, err)
		}
	}
	return count.Load(), nil
}

func filled(t *testing.T, h *history) *disktest.Mem {
	mem := disktest.NewMem()
	s := openTiny(t, mem)
	h.play(t, s)
	must(t, s.Close())
	return mem
}

// eachFlip calls try with copies of mem that have one bit of a file in dir changed.
func eachFlip(t *testing.T, mem *disktest.Mem, dir string, stride int64, try func(*testing.T, *disktest.Mem) error) {
	names, err := mem.List(dir)
	must(t, err)
	type spot struct {
		path string
		at   int64
	}
	var spots []spot
	for _, name := range names {
		path := mem.PathJoin(dir, name)
		info, err := mem.Stat(path)
		must(t, err)
		for at := int64(0); at < info.Size(); at += stride {
			spots = append(spots, spot{path, at})
		}
	}
	sweep(t, len(spots), func(i int) error {
		t.Run(fmt.Sprint(spots[i]), func(t *testing.T) {
			damaged := mem.Crash()
			must(t, disktest.Flip(damaged, spots[i].path, spots[i].at))
			must(t, try(t, damaged))
		})
		return nil
	})
}

// lost reads every record, and returns the steps whose records are gone.
func (h *history) lost(s *Store) (lost []step, err error) {
	for _, st := range h.steps {
		switch err = nil; {
		case st.manifest != nil:
			if m, e := s.Manifest(st.batch); e != nil {
				err = e
			} else if !same(m, st.manifest) {
				return nil, errors.New("a wrong manifest")
			}
		case st.columns != nil:
			if cols, e := s.Columns(st.batch); e != nil {
				err = e
			} else if !same(&cols[0], &st.columns[0]) {
				return nil, errors.New("a wrong column")
			}
		case st.block != nil:
			// Not Block, which hides those past the tip and does not read the tip.
			if b, e := read[ledger.Block](s, blocks.at(st.block.Header.Height)); e != nil {
				err = e
			} else if !same(b, st.block) {
				return nil, errors.New("a wrong block")
			}
		case st.snapshot != 0:
			_, err = read[snapshot](s, snapshots.at(st.snapshot))
		}
		if err != nil && !Absent(err) {
			return nil, err
		}
		if err != nil && (len(lost) == 0 || st.manifest == nil || lost[0].manifest != st.manifest) {
			lost = append(lost, st)
		}
	}
	return lost, nil
}

func TestAFlippedBitInTheLogCostsOneRecord(t *testing.T) {
	t.Parallel()
	h := newHistory(8, 30)
	var found atomic.Int64
	for _, rebuild := range []bool{false, true} {
		eachFlip(t, filled(t, h), "/store/log", 401, func(t *testing.T, mem *disktest.Mem) error {
			if rebuild {
				must(t, mem.RemoveAll("/store/index"))
			}
			s := openTiny(t, mem)
			defer func() { s.Close() }()
			lost, err := h.lost(s)
			if err != nil || len(lost) > 1 || len(lost) == 1 && s.Loss().Damaged == 0 {
				return fmt.Errorf("%d records are gone, %+v reported: %v", len(lost), s.Loss(), err)
			}
			if err := errors.Join(h.checkTrades(s), h.checkBlocks(s)); err != nil {
				return err
			}
			// Given that one record, the store is whole again, even without its index.
			for _, st := range lost {
				found.Add(1)
				if must(t, st.do(s)); st.block != nil {
					must(t, s.Restore(st.block))
				}
			}
			must(t, errors.Join(s.Close(), mem.RemoveAll("/store/index")))
			s = openTiny(t, mem)
			return h.check(s, len(h.steps))
		})
	}
	if n := found.Load(); n < 50 || n < 100 && !testing.Short() {
		t.Errorf("only %d flips hit a record", n)
	}
}

func TestAFlippedBitInTheIndexCostsNothing(t *testing.T) {
	t.Parallel()
	h := newHistory(9, 30)
	var stops atomic.Int64
	eachFlip(t, filled(t, h), "/store/index", 131, func(t *testing.T, mem *disktest.Mem) error {
		s := openTiny(t, mem)
		defer func() { s.Close() }()
		if err := h.check(s, len(h.steps)); !errors.Is(s.Err(), errBadIndex) {
			return err
		}
		stops.Add(1)
		s.Close()
		s = openTiny(t, mem.Crash())
		return h.check(s, len(h.steps))
	})
	if stops.Load() == 0 {
		t.Error("no flip was found while running")
	}
}

func TestALogOlderThanItsIndex(t *testing.T) {
	h := newHistory(10, 40)
	mem := filled(t, h)
	names, err := mem.List("/store/log")
	must(t, err)
	slices.Sort(names)
	for _, name := range names[2:] {
		must(t, mem.Remove("/store/log/"+name))
	}
	must(t, h.recovers(mem, 5))
}

// A Pebble that sees its manifest fail goes on with its levels half updated.
func TestPebbleIsNotToldThatItsCatalogFailed(t *testing.T) {
	s := openTiny(t, disktest.NewMem())
	defer s.Close()
	for _, failing := range []string{"create", "write", "sync"} {
		fault, after := newFault(), 0
		fsys := indexFS{disktest.Intercept(disktest.NewMem(), func(op, _ string, do func() error) error {
			if fault.Err() != nil {
				after++
			}
			if op == failing {
				return syscall.EIO
			}
			return do()
		}), s.log, fault, nil}
		f, err := fsys.Create("/MANIFEST-000001", disk.Category)
		must(t, err)
		for range 2 {
			_, err = f.Write([]byte("edit"))
			must(t, errors.Join(err, f.Sync()))
		}
		if must(t, f.Close()); !errors.Is(fault.Err(), syscall.EIO) || after > 0 || fsys.Remove("/MANIFEST-000001") == nil {
			t.Errorf("after a failed %s: fault %v, and %d more changes", failing, fault.Err(), after)
		}
	}
}

// The second run shows blocks that the first never synced. The power then fails, at once or after a checkpoint.
func TestWhatAStoreShowsAfterAKillSurvivesALossOfPower(t *testing.T) {
	t.Parallel()
	h := newHistory(7, 20)
	changes, err := h.failAt(math.MaxInt64, "")
	must(t, err)
	height := func(fsys disk.FS, meanwhile func()) (height uint64, err error) {
		s, err := open(fsys, "/store", tiny)
		if err != nil {
			return 0, err
		}
		if tip := s.tip.Load(); tip != nil {
			height = tip.Header.Height
		}
		meanwhile()
		return height, s.Close()
	}
	sweep(t, int(changes), func(step int) error {
		var synced atomic.Int64
		mem := disktest.NewMem()
		doomed, _ := disktest.KillAfter(mem, step)
		if s, _ := h.run(doomed, &synced); s != nil {
			s.Close()
		}
		var early *disktest.Mem
		shown, err := height(mem, func() { early = mem.Crash() })
		if err != nil {
			return fmt.Errorf("after a kill at step %d: %w", step, err)
		}
		for _, left := range []*disktest.Mem{early, mem.Crash(), mem.Tear(50, uint64(step))} {
			kept, err := height(left, func() {})
			if err == nil {
				err = h.recovers(left, int(synced.Load()))
			}
			if err != nil || kept < shown {
				return fmt.Errorf("after a kill at step %d and a loss of power, %d of %d blocks are left: %v", step, kept, shown, err)
			}
		}
		return nil
	})
}

// A node takes a while to stop. Pebble would spend all of it trying again, with no pause.
func TestAFailedIndexRestsUntilItIsClosed(t *testing.T) {
	s := openTiny(t, disktest.NewMem())
	db := s.index.db
	must(t, s.index.set([]byte("unflushed"), nil))
	s.fault.set(syscall.EIO)
	if s.index.flush() == nil {
		t.Fatal("a failed index was flushed")
	}
	before := db.Metrics()
	time.Sleep(100 * time.Millisecond)
	if tries := db.Metrics().Flush.Count - before.Flush.Count; tries > 1 {
		t.Errorf("Pebble tried %d flushes after the fault", tries)
	}
	if ok, grant := s.index.options.Experimental.CompactionScheduler.TrySchedule(); ok {
		grant.Done()
		t.Error("Pebble may begin a compaction after the fault")
	}
	if err := s.Close(); !errors.Is(err, syscall.EIO) {
		t.Errorf("closing gave %v", err)
	}
}
