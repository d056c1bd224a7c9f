package store

import (
	"errors"
	"testing"

	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// withSeats returns a store that has just started, in which each batch has the columns that seatsOf gives for its number.
func withSeats(t *testing.T, seatsOf func(i int) []int) *Store {
	h, count := newHistory(1, 40), 0
	for i := range h.steps {
		if st := &h.steps[i]; st.columns != nil {
			pieces := st.columns[0].Pieces
			st.columns = nil
			for _, seat := range seatsOf(count) {
				st.columns = append(st.columns, batch.Column{Seat: seat, Pieces: pieces})
			}
			count++
		}
	}
	mem := disktest.NewMem()
	s := openTiny(t, mem)
	for _, st := range h.steps {
		must(t, st.do(s))
	}
	must(t, s.Close())
	s = openTiny(t, mem)
	t.Cleanup(func() { s.Close() })
	return s
}

func TestAStoreOfAnotherSeatIsRefusedAndLeftAsItIs(t *testing.T) {
	t.Parallel()
	s := withSeats(t, func(int) []int { return []int{5} })
	if err := s.ClaimSeat(6); !errors.Is(err, ErrOtherSeat) {
		t.Errorf("seat 6 claims the columns of seat 5: %v", err)
	}
	must(t, s.ClaimSeat(5))
	if found := scrubLog(t, s); found > 0 || s.Suspects() > 0 {
		t.Errorf("its own seat then finds %d damaged records", found)
	}
}

func TestTheCheckerFindsColumnsOfAnotherSeat(t *testing.T) {
	t.Parallel()
	s := withSeats(t, func(i int) []int {
		return [][]int{{6}, {6, 7}, {5}, {5}, {5}, {5}, {5}, {5}}[i%8] // the second is what is kept of a forged batch
	})
	var foreign []batch.ID
	for _, key := range orderedKeys(s) {
		if table(key[0]) != columns {
			continue
		}
		list, err := s.Columns(batch.ID(key[1:]))
		must(t, err)
		if len(list) == 1 && list[0].Seat == 6 {
			foreign = append(foreign, batch.ID(key[1:]))
		}
	}
	must(t, s.ClaimSeat(5))
	gaps := len(s.Missing(1000))
	found := scrubLog(t, s)
	_, err := s.Retry() // they read well, which must not clear them
	must(t, err)
	if opened := len(s.Missing(1000)) - gaps; len(foreign) == 0 || found != len(foreign) || opened != len(foreign) {
		t.Fatalf("of %d columns of another seat, the scrub found %d, and %d are listed as missing", len(foreign), found, opened)
	}
	for _, id := range foreign {
		must(t, s.PutColumns(id, []batch.Column{{Seat: 5}}))
	}
	if found := scrubLog(t, s); found > 0 || len(s.Missing(1000)) != gaps {
		t.Errorf("once the node has fetched its own, the scrub finds %d", found)
	}
}

// A forger can give its batches the lowest IDs, and what a node keeps of those shows no seat.
func TestForgedBatchesDoNotHideWhoseHistoryItIs(t *testing.T) {
	t.Parallel()
	s := withSeats(t, func(int) []int { return []int{5} })
	for i := range 2 * seatSamples {
		must(t, s.PutColumns(batch.ID{3: byte(i)}, []batch.Column{{Seat: 1}, {Seat: 2}}))
	}
	if err := s.ClaimSeat(6); !errors.Is(err, ErrOtherSeat) {
		t.Errorf("seat 6 claims the columns of seat 5: %v", err)
	}
}
