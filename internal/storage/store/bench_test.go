package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
)

// The benchmarks use the real disk, and count the CPU time of the whole process,
// since much of the work is in the background. Give them a fixed -benchtime in
// trades, such as 4000000x.

const (
	peakPerBirth = 20_000 * 8
	perBatch     = 250
	perBlock     = 16 // batches, at five blocks a second
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func sizeOfDir(dir string) (size int64) {
	filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

func heapMB() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc) / 1e6
}

func perTrade(b *testing.B, total float64, unit string) {
	b.ReportMetric(total/float64(b.N), unit+"/trade")
}

func openReal(b *testing.B, dir string) *Store {
	s, err := Open(disk.OS, dir)
	must(b, err)
	return s
}

// plainPebble is the obvious alternative, given far more memory than the index has.
func plainPebble(b *testing.B, dir string, wal bool) *pebble.DB {
	o := &pebble.Options{DisableWAL: !wal, MemTableSize: 16 << 20, CacheSize: 64 << 20, Logger: fatalOnly{newFault()}}
	o.FormatMajorVersion = pebble.FormatTableFormatV6
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(dir, o)
	must(b, err)
	return db
}

// BenchmarkIDs checks each ID once and then saves it, a block's worth at a time.
func BenchmarkIDs(b *testing.B) {
	const block = perBatch * perBlock
	run := func(b *testing.B, a author, save func([]share.ID, uint64), finish func() error) {
		all := make([]share.ID, b.N)
		a.fill(newRandom(1), all, 0)
		b.ReportAllocs()
		b.ResetTimer()
		start := cpuTime()
		for i := 0; i < len(all); i += block {
			save(all[i:min(i+block, len(all))], uint64(i+1))
		}
		must(b, finish())
		perTrade(b, float64(cpuTime()-start), "cpu-ns")
	}
	for _, a := range authors(peakPerBirth) {
		b.Run("buckets/"+a.name, func(b *testing.B) {
			dir := b.TempDir()
			s := openReal(b, dir)
			run(b, a, func(ids []share.ID, first uint64) {
				must(b, s.ids.find(ids, func(int, uint64) { b.Fatal("a duplicate") }))
				s.checkpoints.work += s.ids.add(ids, first)
				s.checkpointIfDue()
			}, func() error {
				s.checkpoints.running.Wait()
				return errors.Join(s.ids.retire(s.ids.cold()), s.ids.retire(s.ids.cold()), s.Close())
			})
			perTrade(b, float64(sizeOfDir(dir)), "disk-B")
		})
		b.Run("pebble/"+a.name, func(b *testing.B) {
			dir := b.TempDir()
			db := plainPebble(b, dir, false)
			run(b, a, func(ids []share.ID, first uint64) {
				writes, value := db.NewBatch(), make([]byte, 0, 10)
				for i := range ids {
					if _, _, err := db.Get(ids[i][:]); err != pebble.ErrNotFound {
						b.Fatal(err)
					}
					writes.Set(ids[i][:], binary.AppendUvarint(value, first+uint64(i)), nil)
				}
				must(b, errors.Join(writes.Commit(pebble.NoSync), writes.Close()))
			}, func() error { return errors.Join(db.Flush(), db.Close()) })
			perTrade(b, float64(sizeOfDir(dir)), "disk-B")
		})
	}
}

// BenchmarkUndatedIDs grows an index of outboxes' IDs to b.N. Each time that has about tripled,
// it logs what the next million cost: each is checked in a block of the peak's size, and then saved.
func BenchmarkUndatedIDs(b *testing.B) {
	const block, sample = 2000, 1_000_000
	s, r, ids, saved := openReal(b, b.TempDir()), newRandom(1), make([]share.ID, block), 0
	defer s.Close()
	grow := func(end int, check func()) {
		for ; saved < end; saved += block {
			outboxes.fill(r, ids, saved)
			check()
			s.checkpoints.work += s.ids.add(ids, uint64(saved+1))
			s.checkpointIfDue()
			for s.index.db.Metrics().Levels[0].Sublevels > 8 { // at the peak, merging has 13 s for each checkpoint
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
	for _, millions := range []int{1, 3, 10, 30, 100, 200} {
		if millions*1_000_000 > b.N {
			break
		}
		before, cpu, merged := saved, cpuTime(), s.index.db.Metrics().Total().TableBytesCompacted
		grow(millions*1_000_000, func() {})
		added := float64(saved - before)
		saving, rewritten := float64(cpuTime()-cpu)/1e3/added, float64(s.index.db.Metrics().Total().TableBytesCompacted-merged)/added
		var waited, longest, used time.Duration
		grow(saved+sample, func() {
			for s.checkpoints.busy.Load() || s.index.db.Metrics().Compact.NumInProgress > 0 {
				time.Sleep(10 * time.Millisecond)
			}
			began, cpu := time.Now(), cpuTime()
			must(b, s.ids.find(ids, func(int, uint64) { b.Fatal("a duplicate") }))
			waited, longest, used = waited+time.Since(began), max(longest, time.Since(began)), used+cpuTime()-cpu
		})
		b.Logf("%d million IDs in %d tables: a check takes %.1f µs, %.1f of CPU and %.1f in the slowest block; saving takes %.1f µs of CPU and rewrites %.0f bytes; the heap has %.0f MB",
			millions, s.index.db.Metrics().Total().TablesCount, float64(waited)/1e3/sample, float64(used)/1e3/sample, float64(longest)/1e3/block, saving, rewritten, heapMB())
	}
}

// BenchmarkRecords writes the manifests and columns of 2 KB trades, with a sync
// for each block.
func BenchmarkRecords(b *testing.B) {
	r := newRandom(1)
	m := r.manifest(64, perBatch, share.ClassOf(2048), func() uint32 { return 0 })
	cols := []batch.Column{{Pieces: r.bytes(m.ColumnSize())}}
	run := func(b *testing.B, put func(batch.ID) error, sync func() error, finish func() int64) {
		start := cpuTime()
		for i := range b.N / perBatch {
			if must(b, put(batch.ID(r.bytes(32)))); i%perBlock == 0 {
				must(b, sync())
			}
		}
		perTrade(b, float64(finish()), "written-B")
		perTrade(b, float64(cpuTime()-start), "cpu-ns")
	}
	b.Run("segments", func(b *testing.B) {
		dir := b.TempDir()
		s := openReal(b, dir)
		run(b, func(id batch.ID) error { return errors.Join(s.PutManifest(id, m), s.PutColumns(id, cols)) }, s.Sync, func() int64 {
			total := s.index.db.Metrics().Total()
			must(b, s.Close())
			return sizeOfDir(dir+"/log") + int64(total.TableBytesFlushed+total.TableBytesCompacted)
		})
	})
	b.Run("pebble", func(b *testing.B) {
		db := plainPebble(b, b.TempDir(), true)
		manifest := encode(manifests.start(), m, 0)
		run(b, func(id batch.ID) error {
			return errors.Join(db.Set(manifests.of(id), manifest, pebble.NoSync), db.Set(columns.of(id), cols[0].Pieces, pebble.NoSync))
		}, func() error { return db.LogData(nil, pebble.Sync) }, func() int64 {
			total := db.Metrics().Total() // its flushed bytes include the write-ahead log
			must(b, db.Close())
			return int64(total.TableBytesFlushed + total.TableBytesCompacted)
		})
	})
}

// fill saves 2 KB trades as a dealer of 64 would at the peak. It returns their
// batches and the CPU time of the store's calls, which includes hashing the IDs.
func fill(b *testing.B, s *Store, trades int) (batches []batch.ID, spent time.Duration) {
	r, count := newRandom(1), 0
	acks, signatures := make([]batch.Ack, 43), make([]sign.Signature, 43)
	birth := func() uint32 { count++; return uint32(count / peakPerBirth) }
	var making time.Duration
	start := cpuTime()
	for count < trades {
		block := &ledger.Block{Header: ledger.Header{Height: s.height() + 1, First: s.nextPosition(), Trades: perBlock * perBatch}}
		block.Seal.Seats, block.Seal.Signatures = 1<<43-1, signatures
		for range perBlock {
			began := time.Now()
			id, m := batch.ID(r.bytes(32)), r.manifest(64, perBatch, share.ClassOf(2048), birth)
			cols := []batch.Column{{Pieces: make([]byte, m.ColumnSize())}}
			making += time.Since(began)
			must(b, errors.Join(s.PutManifest(id, m), s.PutColumns(id, cols)))
			certificate := batch.Certificate{Batch: id, Count: perBatch, Acks: acks}
			block.Body.Entries = append(block.Body.Entries, ledger.Entry{Certificate: certificate, Counted: batch.Full(perBatch)})
			batches = append(batches, id)
		}
		must(b, errors.Join(s.Append(block), s.Sync()))
	}
	s.checkpoints.running.Wait()
	return batches, cpuTime() - start - making
}

// BenchmarkSave is all that the store does for a trade, and what it costs to
// start again and to read afterwards.
func BenchmarkSave(b *testing.B) {
	dir := b.TempDir()
	s := openReal(b, dir)
	batches, spent := fill(b, s, b.N)
	perTrade(b, float64(spent), "cpu-ns")
	b.ReportMetric(heapMB(), "heap-MB")
	must(b, s.Close())
	perTrade(b, float64(sizeOfDir(dir)), "kept-B")

	start := cpuTime()
	s = openReal(b, dir)
	defer s.Close()
	b.ReportMetric(float64((cpuTime() - start).Milliseconds()), "start-cpu-ms")

	const reads = 2000
	r, start := newRandom(2), cpuTime()
	for range reads {
		id := batches[r.IntN(len(batches))]
		_, err1 := s.Manifest(id)
		_, err2 := s.Columns(id)
		must(b, errors.Join(err1, err2))
	}
	b.ReportMetric(float64((cpuTime()-start).Microseconds())/reads, "read-cpu-µs")

	ids := make([]share.ID, reads)
	for i := range ids {
		m, err := s.Manifest(batches[r.IntN(len(batches))])
		must(b, err)
		ids[i] = m.ID(r.IntN(perBatch))
	}
	start = cpuTime()
	for _, id := range ids {
		if _, saved, err := s.Position(id); !saved {
			b.Fatal("a trade is lost: ", err)
		}
	}
	b.ReportMetric(float64((cpuTime()-start).Microseconds())/reads, "lookup-cpu-µs")
}

func BenchmarkKeyShares(b *testing.B) {
	for _, writers := range []int{1, 8} {
		b.Run(fmt.Sprint(writers, " at once"), func(b *testing.B) {
			k, err := OpenKeyShares(disk.OS, b.TempDir(), 1, epochKey)
			must(b, err)
			shares := make([]group.Scalar, perBatch)
			var next atomic.Int64
			var all errgroup.Group
			start := cpuTime()
			for range writers {
				all.Go(func() (err error) {
					for n := int(next.Add(1)); err == nil && n*perBatch <= b.N; n = int(next.Add(1)) {
						err = k.Put(batchNumber(n), nil, shares)
					}
					return err
				})
			}
			must(b, errors.Join(all.Wait(), k.Close()))
			perTrade(b, float64(cpuTime()-start), "cpu-ns")
		})
	}
}
