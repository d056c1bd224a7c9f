package store

import (
	"errors"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/base/wire/wiretest"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/store/segment"
)

func TestTheStoreAgreesWithPlainMaps(t *testing.T) {
	for seed := range uint64(4) {
		h, r, mem := newHistory(seed, 80), newRandom(seed), disktest.NewMem()
		s := openTiny(t, mem)
		for i, st := range h.steps {
			must(t, st.do(s))
			if r.IntN(40) == 0 {
				must(t, s.Close())
				mem = mem.Crash()
				s = openTiny(t, mem)
			}
			if r.IntN(30) == 0 || i == len(h.steps)-1 {
				if err := h.check(s, i+1); err != nil {
					t.Fatalf("seed %d, after step %d: %v", seed, i, err)
				}
			}
		}
		if s.Loss() != (segment.Loss{}) {
			t.Errorf("seed %d: lost %+v", seed, s.Loss())
		}
		must(t, s.Close())
	}
}

func TestOnARealDisk(t *testing.T) {
	h, dir := newHistory(1, 40), t.TempDir()
	s, err := open(disk.OS, dir, tiny)
	must(t, err)
	h.play(t, s)
	if _, err := Open(disk.OS, dir); err == nil {
		t.Error("opened a store twice")
	}
	must(t, s.Close())
	if _, err := s.Block(1); !errors.Is(err, fs.ErrClosed) {
		t.Errorf("a read after Close: %v", err)
	}
	s, err = Open(disk.OS, dir)
	must(t, err)
	must(t, errors.Join(h.check(s, len(h.steps)), s.Close()))
}

func TestNothingIsWrittenTwice(t *testing.T) {
	h, s := newHistory(2, 20), openTiny(t, disktest.NewMem())
	defer s.Close()
	h.play(t, s)
	end := s.log.End()
	for _, st := range h.steps {
		if st.snapshot == 0 {
			must(t, st.do(s))
		}
	}
	if must(t, s.Restore(h.blocks[3])); s.log.End() != end {
		t.Error("repeated puts grew the log")
	}
}

func TestAThresholdOfColumnsIsKeptWhole(t *testing.T) {
	s := openTiny(t, disktest.NewMem())
	defer s.Close()
	one, two := []batch.Column{{Seat: 63}}, []batch.Column{{Seat: 0}, {Seat: 63}}
	for _, cols := range [][]batch.Column{two, one} {
		must(t, s.PutColumns(batch.ID{}, cols))
	}
	if got, err := s.Columns(batch.ID{}); len(got) != 2 {
		t.Errorf("kept %v, %v", got, err)
	}
}

func TestABlockThatDoesNotFitIsRefused(t *testing.T) {
	h, s := newHistory(3, 5), openTiny(t, disktest.NewMem())
	defer s.Close()
	h.play(t, s)
	next := s.Tip().Header.End()
	for name, b := range map[string]*ledger.Block{
		"a height skipped":   {Header: ledger.Header{Height: 7, First: next}},
		"a position skipped": {Header: ledger.Header{Height: 6, First: next + 1}},
		"trades not listed":  {Header: ledger.Header{Height: 6, First: next, Trades: 1}},
		"no manifest":        {Header: ledger.Header{Height: 6, First: next}, Body: ledger.Body{Entries: make([]ledger.Entry, 1)}},
	} {
		if s.Append(b) == nil || s.Restore(b) == nil {
			t.Errorf("took a block with %s", name)
		}
	}
	must(t, errors.Join(s.Err(), h.check(s, len(h.steps))))
}

// IDs move from memory to disk in the background, and must be found throughout.
func TestReadersNeverMissASavedTrade(t *testing.T) {
	h, s := newHistory(4, 300), openTiny(t, disktest.NewMem())
	defer s.Close()
	var done atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done.Store(true)
	for range 3 {
		readers.Go(func() {
			saved := make([]bool, len(h.ids))
			for !done.Load() {
				before, height := s.nextPosition(), s.height()
				err := s.Saved(h.ids, saved)
				after := s.nextPosition()
				for i, id := range h.ids {
					p := h.positions[id]
					if err != nil || saved[i] && (p == 0 || p >= after) || !saved[i] && p != 0 && p < before {
						t.Errorf("position %d: saved is %v between %d and %d (%v)", p, saved[i], before, after, err)
						return
					}
				}
				if b, err := s.Block(height); height > 0 && (err != nil || !same(b, h.blocks[height-1])) {
					t.Errorf("block %d: %v", height, err)
				}
				s.Missing(10)
			}
		})
	}
	h.play(t, s)
}

// countedReads is a disk that counts the opening of log segments for reading.
type countedReads struct {
	disk.FS
	segments atomic.Int64
}

func (c *countedReads) Open(name string, opts ...vfs.OpenOption) (disk.File, error) {
	if strings.HasSuffix(name, ".seg") {
		c.segments.Add(1)
	}
	return c.FS.Open(name, opts...)
}

func TestStartingAndMemoryDoNotGrowWithHistory(t *testing.T) {
	for _, heights := range []int{50, 1000} {
		mem := disktest.NewMem()
		s := openTiny(t, mem)
		peak := 0
		for _, st := range newHistory(5, heights).steps {
			must(t, st.do(s))
			peak = max(peak, s.ids.weight())
		}
		must(t, s.Close())
		counted := &countedReads{FS: mem}
		must(t, openTiny(t, counted).Close())
		// Three intervals of IDs can be in memory, and two of records are read again.
		if opened := counted.segments.Load(); peak > 4*tiny.checkpointWork || opened > int64(4*tiny.checkpointWork/recordWork) {
			t.Errorf("%d blocks: %d IDs' worth in memory, %d reads to start", heights, peak, opened)
		}
	}
}

func FuzzCheckpoint(f *testing.F) {
	wiretest.Fuzz(f, nil, &checkpoint{}, &checkpoint{located: 7, applied: newHistory(1, 3).blocks[2]})
}

func FuzzColumnSet(f *testing.F) {
	wiretest.Fuzz(f, nil, &columnList{{Seat: 1, Pieces: []byte("piece")}})
}
