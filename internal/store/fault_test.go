package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/disk/disktest"
	"tidewater.example/sealed/internal/ledger"
)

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
	for i, c := range crashes {
		if err := h.recovers(c.disk, c.synced); err != nil {
			t.Fatalf("crash %d of %d, before %s: %v", i, len(crashes), c.before, err)
		}
	}
}

func TestEachWriteFailsBothWays(t *testing.T) {
	h := newHistory(7, 20)
	for _, way := range []string{"lost", "landed", "full"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			for victim := int64(1); h.failAt(t, victim, way); victim++ {
			}
		})
	}
}

// failAt fails one change to the disk, or all from that one on if the disk is
// full. It reports whether the history made that many.
func (h *history) failAt(t *testing.T, victim int64, way string) bool {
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
			t.Fatalf("%s failed with %v, but the store went on", failed, err)
		}
		err = errors.Join(err, s.Close())
	}
	if count.Load() < victim {
		must(t, err)
		return false
	}
	// Pebble may shrug off a failure that costs nothing, such as that of a removal.
	if err == nil && !strings.Contains(failed, "/index") || errors.Is(err, ErrCorrupt) {
		t.Fatalf("%s failed, and the store said: %v", failed, err)
	}
	for _, left := range []*disktest.Mem{mem.Crash(), mem.Tear(100, 0)} {
		if err := h.recovers(left, int(synced.Load())); err != nil {
			t.Fatalf("after %s failed (change %d): %v", failed, victim, err)
		}
	}
	return true
}

func filled(t *testing.T, h *history) *disktest.Mem {
	mem := disktest.NewMem()
	s := openTiny(t, mem)
	h.play(t, s)
	must(t, s.Close())
	return mem
}

// eachFlip calls try with copies of mem that have one bit of a file in dir changed.
func eachFlip(t *testing.T, mem *disktest.Mem, dir string, stride int64, try func(*disktest.Mem) error) {
	names, err := mem.List(dir)
	must(t, err)
	for _, name := range names {
		path := mem.PathJoin(dir, name)
		info, err := mem.Stat(path)
		must(t, err)
		for at := int64(0); at < info.Size(); at += stride {
			damaged := mem.Crash()
			must(t, disktest.Flip(damaged, path, at))
			if err := try(damaged); err != nil {
				t.Fatalf("%s, byte %d: %v", path, at, err)
			}
		}
	}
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
		if err != nil && !absent(err) {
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
	found := 0
	for _, rebuild := range []bool{false, true} {
		eachFlip(t, filled(t, h), "/store/log", 401, func(mem *disktest.Mem) error {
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
				found++
				if must(t, st.do(s)); st.block != nil {
					must(t, s.Restore(st.block))
				}
			}
			must(t, errors.Join(s.Close(), mem.RemoveAll("/store/index")))
			s = openTiny(t, mem)
			return h.check(s, len(h.steps))
		})
	}
	if found < 100 {
		t.Errorf("only %d flips hit a record", found)
	}
}

func TestAFlippedBitInTheIndexCostsNothing(t *testing.T) {
	t.Parallel()
	h := newHistory(9, 30)
	stops := 0
	eachFlip(t, filled(t, h), "/store/index", 131, func(mem *disktest.Mem) error {
		s := openTiny(t, mem)
		defer func() { s.Close() }()
		if err := h.check(s, len(h.steps)); !errors.Is(s.Err(), errBadIndex) {
			return err
		}
		stops++
		s.Close()
		s = openTiny(t, mem.Crash())
		return h.check(s, len(h.steps))
	})
	if stops == 0 {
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

func TestADirectoryPastSaving(t *testing.T) {
	whole := filled(t, newHistory(11, 3))
	flipped, removed := whole.Crash(), whole.Crash()
	must(t, errors.Join(disktest.Flip(flipped, "/store/format", 6), removed.Remove("/store/format")))
	for _, mem := range []*disktest.Mem{flipped, removed} {
		if _, err := Open(mem, "/store"); !errors.Is(err, ErrCorrupt) {
			t.Errorf("Open: %v", err)
		}
	}
}
