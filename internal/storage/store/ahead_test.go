package store

import (
	"errors"
	"testing"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

func positionsIn(t *testing.T, x *ids, ids []share.ID) []uint64 {
	t.Helper()
	positions := make([]uint64, len(ids))
	must(t, x.find(ids, func(i int, position uint64) { positions[i] = position }))
	return positions
}

func wantPositions(t *testing.T, x *ids, ids []share.ID, saved int) {
	t.Helper()
	for i, position := range positionsIn(t, x, ids) {
		if i < saved && position != uint64(i+1) || i >= saved && position != 0 {
			t.Fatalf("with %d saved, ID %d is at %d", saved, i, position)
		}
	}
}

func moveToIndex(t *testing.T, x *ids) {
	t.Helper()
	for x.weight() > 0 {
		must(t, x.retire(x.cold()))
	}
}

func TestIDsThatWereLookedAheadForNeedNoDisk(t *testing.T) {
	const saved = 1000
	s, d := withUndatedIDs(t, saved)
	defer s.Close()
	all := make([]share.ID, 2*saved)
	outboxes.fill(newRandom(1), all, 0)
	must(t, s.ids.lookAhead(all))
	d.broken.Store(true)
	if unsure, err := s.ids.findInMemory(all, func(int, uint64) {}); err != nil || len(unsure) > 0 {
		t.Fatalf("%d IDs are left for the index: %v", len(unsure), err)
	}
	wantPositions(t, s.ids, all, saved)
}

// What a look ahead has called new may be saved, and leave memory, before it is asked about again.
func TestALookAheadNeverCallsASavedIDNew(t *testing.T) {
	const round, rounds = 100, 4
	for _, a := range append(authors(300), outboxes) {
		s, all := openTiny(t, disktest.NewMem()), make([]share.ID, round*rounds)
		a.fill(newRandom(1), all, 0)
		for from := 0; from < len(all); from += round {
			must(t, s.ids.lookAhead(all))
			s.ids.add(all[from:from+round], uint64(from+1))
			wantPositions(t, s.ids, all, from+round)
			looked := make(chan error)
			go func() { looked <- s.ids.lookAhead(all) }()
			must(t, s.ids.retire(s.ids.cold()))
			must(t, s.ids.retire(s.ids.cold()))
			must(t, <-looked)
			wantPositions(t, s.ids, all, from+round)
		}
		must(t, s.Close())
	}
}

func TestALookAheadThatANewTableOvertakesIsForgotten(t *testing.T) {
	s, d := withUndatedIDs(t, 10_000)
	defer s.Close()
	id := make([]share.ID, 1)
	outboxes.fill(newRandom(2), id, 0)
	d.beforeRead.Store(new(func() {
		d.beforeRead.Store(nil)
		s.ids.forgetAhead() // as a checkpoint does, which could itself wait for this very page
	}))
	must(t, s.ids.lookAhead(id))
	if d.beforeRead.Load() != nil {
		t.Fatal("the search read nothing")
	}
	if unsure, _ := s.ids.probeBuckets(id, func(int, uint64) {}); len(unsure) == 0 {
		t.Error("an answer from before the table was kept")
	}
}

// A controller whose clock is fast saves IDs of a birth before anybody else does.
func TestAFewEarlyIDsSendNoOthersOfTheirBirthToTheDisk(t *testing.T) {
	for early, fromMemory := range map[int]bool{1: true, maxSurveyed: true, maxSurveyed + 1: false} {
		s, all := openTiny(t, disktest.NewMem()), make([]share.ID, 1000)
		author{make: func(id *share.ID, _ int) { born(id, 220_000_000) }}.fill(newRandom(1), all, 0)
		s.ids.add(all[:early], 1)
		moveToIndex(t, s.ids)
		unsure, err := s.ids.findInMemory(all, func(int, uint64) {})
		must(t, err)
		if (len(unsure) == 0) != fromMemory {
			t.Errorf("after %d early IDs, %d are left for the index", early, len(unsure))
		}
		wantPositions(t, s.ids, all, early)
		must(t, s.Close())
	}
}

// Repeats come at any moment of a checkpoint, a survey or a look ahead, in tables that mix new, old, early and undated IDs.
func TestNoRepeatSlipsBetweenSearchesAndCheckpoints(t *testing.T) {
	const blocks, perBlock, searchers = 60, 50, 2
	small := tiny
	small.tableBytes = perBlock * idBytes * largeShare // so that some tables count as large, and leave undated IDs out
	s, err := open(disktest.NewMem(), "/store", small)
	must(t, err)
	defer s.Close()
	all := make([]share.ID, blocks*perBlock)
	author{make: func(id *share.ID, n int) {
		now := 220_000_000 + n/200
		born(id, []int{now, now, now - n%7, now + 3, share.Undated}[n%5])
	}}.fill(newRandom(1), all, 0)
	around := func(block int) (from, to int) { return max(block-3, 0) * perBlock, min(block+3, blocks) * perBlock }

	var background, checkpoint errgroup.Group
	checkpoint.SetLimit(1)
	for block := range blocks {
		from, to := around(block)
		for range searchers {
			background.Go(func() error { return s.ids.lookAhead(all[from:to]) })
		}
		if block%2 == 0 {
			must(t, background.Wait())
		}
		saved := (block + 1) * perBlock
		s.ids.add(all[saved-perBlock:saved], uint64(saved-perBlock+1))
		checkpoint.Go(func() error { return s.ids.retire(s.ids.cold()) })
		for i, position := range positionsIn(t, s.ids, all[from:to]) {
			if n := from + i; n < saved && position != uint64(n+1) || n >= saved && position != 0 {
				t.Errorf("with %d saved, ID %d is at %d", saved, n, position)
				break
			}
		}
	}
	must(t, errors.Join(background.Wait(), checkpoint.Wait()))
	moveToIndex(t, s.ids)
	wantPositions(t, s.ids, all, len(all))
}
