package store

import (
	"errors"
	"testing"

	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/disk"
)

// putFullBatches stores batches of the greatest count, and empties the cache.
func putFullBatches(t testing.TB, s *Store, count int) (ms []*batch.Manifest, cols []columnList) {
	r := newRandom(1)
	for i := range count {
		ms = append(ms, r.manifest(64, batch.MaxTrades, 0, func() uint32 { return 1 }))
		cols = append(cols, columnList{{Pieces: r.bytes(ms[i].ColumnSize())}})
		must(t, errors.Join(s.PutManifest(batchNumber(i), ms[i]), s.PutColumns(batchNumber(i), cols[i])))
	}
	s.cache.Resize(0)
	s.cache.Resize(1 << 20)
	return ms, cols
}

func TestLoansAreWholeAndLeaveTheCacheAlone(t *testing.T) {
	s, err := Open(disk.OS, t.TempDir())
	must(t, err)
	defer s.Close()
	ms, cols := putFullBatches(t, s, 4)
	kept := s.Borrow()
	defer kept.Return()
	first, err := kept.Manifest(batchNumber(0))
	must(t, err)
	for i := range ms {
		loan := s.Borrow()
		m, err := loan.Manifest(batchNumber(i))
		must(t, err)
		c, err := loan.Columns(batchNumber(i))
		must(t, err)
		if !same(m, ms[i]) || !same((*columnList)(&c), &cols[i]) || !same(first, ms[0]) {
			t.Errorf("batch %d came back wrong, or spoilt a loan that is still out", i)
		}
		loan.Return()
	}
	if s.cache.Len() > 0 {
		t.Errorf("%d lent records are in the cache", s.cache.Len())
	}
}

// BenchmarkOldRead is what a dealer loads for one trade of a full batch that it has not touched lately.
func BenchmarkOldRead(b *testing.B) {
	const batches = maxOpened + 8
	s := openReal(b, b.TempDir())
	defer s.Close()
	putFullBatches(b, s, batches)
	k, err := OpenKeyShares(disk.OS, b.TempDir(), 1, epochKey)
	must(b, err)
	defer k.Close()
	for i := range batches {
		must(b, k.Put(batchNumber(i), nil, make([]group.Scalar, batch.MaxTrades)))
	}
	run := func(name string, load func(batch.ID) error) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			start := cpuTime()
			for i := range b.N {
				must(b, load(batchNumber(i%batches)))
			}
			b.ReportMetric(float64(cpuTime()-start)/float64(b.N), "cpu-ns/op")
		})
	}
	run("key shares", func(id batch.ID) error { return k.View(id, func(batch.Bitmap, [][32]byte) {}) })
	run("kept", func(id batch.ID) error {
		_, noManifest := s.Manifest(id)
		_, noColumns := s.Columns(id)
		return errors.Join(noManifest, noColumns)
	})
	run("excerpt", func(id batch.ID) error {
		loan := s.Borrow()
		defer loan.Return()
		if loan.Excerpt(id, 500) == nil {
			return ErrNotFound
		}
		return nil
	})
	run("lent", func(id batch.ID) error {
		loan := s.Borrow()
		defer loan.Return()
		_, noManifest := loan.Manifest(id)
		_, noColumns := loan.Columns(id)
		return errors.Join(noManifest, noColumns)
	})
}
