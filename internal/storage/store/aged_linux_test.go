package store

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/disk"
)

var (
	agedDir = flag.String("aged-dir", "", "a folder on a disk in which BenchmarkAgedIndex keeps its index between runs")
	agedIDs = flag.Uint64("aged-ids", 10_000_000, "how many IDs BenchmarkAgedIndex begins with, if that folder is new")
)

// agedUntil is the first birth after those of the aged index.
const agedUntil = 220_000_000

// BenchmarkAgedIndex checks and saves b.N IDs, in blocks of the peak's size, on top of an index that the system's cache
// does not hold. The cache is emptied again after each second's worth of blocks. See journal/aged-index.md.
func BenchmarkAgedIndex(b *testing.B) {
	const block, blocksPerSecond, birthsPerHour = 2000, 10, 450
	aged := agedIndex(b)
	births := int(*agedIDs / peakPerBirth)
	now := func(n int) int { return agedUntil + n/peakPerBirth }
	oneIn := func(share int, stray func(n int) int) func(int) int {
		return func(n int) int {
			if n%share == 0 {
				return stray(n)
			}
			return now(n)
		}
	}
	undated := func(int) int { return share.Undated }
	old := func(int) int { return agedUntil - 1 - rand.IntN(births) }
	early := func(n int) int { return now(n) + rand.IntN(birthsPerHour) }
	for _, scene := range []struct {
		name  string
		birth func(n int) int
	}{
		{"dated", now},
		{"undated=1%", oneIn(100, undated)},
		{"old=1%", oneIn(100, old)},
		{"old=10%", oneIn(10, old)},
		{"early=0.01%", oneIn(10_000, early)},
		{"backlog-of-all", func(int) int { return agedUntil + rand.IntN(birthsPerHour) }},
		{"backlog-of-some", func(int) int { return agedUntil - 1 - rand.IntN(min(births, birthsPerHour)) }},
	} {
		b.Run(scene.name, func(b *testing.B) {
			dir := b.TempDir()
			linkIndex(b, aged, filepath.Join(dir, "index"))
			s, r, ids := openReal(b, dir), newRandom(1), make([]share.ID, block)
			defer s.Close()
			a := author{scene.name, func(id *share.ID, n int) { born(id, scene.birth(n)) }}
			var checks []time.Duration
			var ahead time.Duration
			cpu, before, merged := cpuTime(), ownIO(b), s.index.db.Metrics().Total().TableBytesCompacted
			for saved := 0; saved < b.N; saved += block {
				if saved%(block*blocksPerSecond) == 0 {
					evictTables(b, aged)
				}
				a.fill(r, ids, saved)
				began := time.Now()
				must(b, s.ids.lookAhead(ids))
				ahead += time.Since(began)
				began = time.Now()
				must(b, s.ids.find(ids, func(int, uint64) { b.Fatal("a duplicate") }))
				checks = append(checks, time.Since(began))
				s.checkpoints.work += s.ids.add(ids, uint64(saved+1))
				s.checkpointIfDue()
			}
			s.checkpoints.running.Wait()
			s.index.merging.Wait()
			for s.index.db.Metrics().Compact.NumInProgress > 0 {
				time.Sleep(10 * time.Millisecond)
			}
			slices.Sort(checks)
			b.ReportMetric(ahead.Seconds()*1e3/float64(len(checks)), "ahead-ms/block")
			b.ReportMetric(checks[len(checks)/2].Seconds()*1e3, "p50-ms/block")
			b.ReportMetric(checks[len(checks)*99/100].Seconds()*1e3, "p99-ms/block")
			perTrade(b, float64(cpuTime()-cpu), "cpu-ns")
			perTrade(b, float64(ownIO(b).SyscR-before.SyscR), "reads")
			perTrade(b, float64(s.index.db.Metrics().Total().TableBytesCompacted-merged), "rewritten-B")
		})
	}
}

// agedIndex returns the folder of an index of agedIDs, which it builds unless agedDir has one.
func agedIndex(b *testing.B) string {
	dir := *agedDir
	if dir == "" {
		dir = b.TempDir()
	}
	index := filepath.Join(dir, "index")
	if _, err := os.Stat(index); err != nil {
		_, err := Preload(disk.OS, dir, *agedIDs, peakPerBirth, agedUntil)
		must(b, err)
	}
	return index
}

// linkIndex links an index's tables, which are never changed, and copies its other files.
func linkIndex(b *testing.B, from, to string) {
	files, err := os.ReadDir(from)
	must(b, err)
	must(b, os.MkdirAll(to, 0o700))
	for _, f := range files {
		source, target := filepath.Join(from, f.Name()), filepath.Join(to, f.Name())
		if filepath.Ext(source) == ".sst" {
			must(b, os.Link(source, target))
			continue
		}
		data, err := os.ReadFile(source)
		must(b, err)
		must(b, os.WriteFile(target, data, 0o600))
	}
}

func evictTables(b *testing.B, index string) {
	tables, err := filepath.Glob(filepath.Join(index, "*.sst"))
	must(b, err)
	for _, path := range tables {
		f, err := os.Open(path)
		must(b, err)
		must(b, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
		must(b, f.Close())
	}
}

func ownIO(b *testing.B) procfs.ProcIO {
	self, err := procfs.Self()
	must(b, err)
	io, err := self.IO()
	must(b, err)
	return io
}
