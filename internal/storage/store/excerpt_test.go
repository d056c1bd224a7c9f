package store

import (
	"errors"
	"reflect"
	"testing"

	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// putUncached stores a batch with one column, and leaves it out of the cache.
func putUncached(t *testing.T, s *Store, id batch.ID, count int) (*batch.Manifest, *batch.Column) {
	r := newRandom(uint64(count))
	m := r.manifest(64, count, 0, func() uint32 { return 1 })
	col := batch.Column{Seat: 5, Pieces: r.bytes(m.ColumnSize())}
	must(t, errors.Join(s.PutManifest(id, m), s.PutColumns(id, []batch.Column{col}), s.Sync()))
	s.cache.Resize(0)
	return m, &col
}

func TestExcerptsByAGuideAreThoseOfTheWholeRecords(t *testing.T) {
	s, err := Open(disk.OS, t.TempDir())
	must(t, err)
	defer s.Close()
	loan := s.Borrow()
	defer loan.Return()
	for _, count := range []int{1, sectionTrades, sectionTrades + 1, 333, batch.MaxTrades} {
		id := batchNumber(count)
		m, col := putUncached(t, s, id, count)
		if got := loan.Excerpt(id, 0); !reflect.DeepEqual(got, m.Excerpt(col, 0)) || s.guides.get(id) == nil {
			t.Fatalf("the first excerpt of %d trades is wrong, or left no guide", count)
		}
		for i := range count {
			if got := loan.readSection(s.guides.get(id), i); !reflect.DeepEqual(got, m.Excerpt(col, i)) {
				t.Fatalf("trade %d of %d is %v", i, count, got)
			}
		}
		if loan.Excerpt(id, count) != nil || loan.Excerpt(id, -1) != nil {
			t.Errorf("a batch of %d has a trade outside it", count)
		}
	}
}

func TestAnExcerptOfADamagedSectionIsRefusedAndReported(t *testing.T) {
	for _, part := range []string{"commitments", "pieces"} {
		dir := t.TempDir()
		s, err := Open(disk.OS, dir)
		must(t, err)
		defer s.Close()
		loan, id := s.Borrow(), batchNumber(1)
		putUncached(t, s, id, 100)
		loan.Excerpt(id, 0)
		at := s.guides.get(id).commitments
		if part == "pieces" {
			at = s.guides.get(id).pieces
		}
		must(t, disktest.Flip(disk.OS, dir+"/log/00000001.seg", int64(at.Offset())+3))
		if e := loan.Excerpt(id, 1); e != nil || s.Suspects() == 0 {
			t.Errorf("with damaged %s, the excerpt is %v, and there are %d suspects", part, e, s.Suspects())
		}
	}
}
