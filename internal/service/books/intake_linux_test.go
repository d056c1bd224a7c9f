package books_test

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/internal/service/books/watchers"
)

// cpuTimes returns what this process has used, and what its grandchildren have, which are PostgreSQL's sessions and helpers.
// They mean more than the clock on a machine that others share.
func cpuTimes() (own, server time.Duration) {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	parents, used := make(map[string]string), make(map[string]time.Duration)
	files, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, file := range files {
		text, _ := os.ReadFile(file)
		if fields := strings.Fields(string(text[strings.LastIndexByte(string(text), ')')+1:])); len(fields) > 12 {
			user, _ := strconv.Atoi(fields[11])
			system, _ := strconv.Atoi(fields[12])
			pid := filepath.Base(filepath.Dir(file))
			parents[pid], used[pid] = fields[1], time.Duration(user+system)*10*time.Millisecond
		}
	}
	for pid, parent := range parents {
		if parents[parent] == strconv.Itoa(os.Getpid()) {
			server += used[pid]
		}
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), server
}

// reportCPU reports what has been used since some cpuTimes.
func reportCPU(b *testing.B, own, server time.Duration) {
	ownAfter, serverAfter := cpuTimes()
	b.ReportMetric(float64((ownAfter-own).Microseconds())/float64(b.N), "office-µs/deal")
	b.ReportMetric(float64((serverAfter-server).Microseconds())/float64(b.N), "server-µs/deal")
}

// BenchmarkCommit times the one writer, for commits of some sizes, in a stretch that is a third full. Give it -benchtime 200000x.
func BenchmarkCommit(b *testing.B) {
	const before = 5 * books.MaxCommit
	g := &grid{Market: markettest.New(b), names: buildings(), deals: 20_000 * 29 * 86400}
	for name, newDatabase := range markettest.Databases {
		for _, size := range []int{512, 4096, 8192, 65536} {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				if b.N == 1 {
					return
				}
				filled := open(b, newDatabase(b), g.Market)
				g.fill(b, filled, before)
				trades, verdicts := g.unsigned(before, b.N)
				own, server := cpuTimes()
				b.ResetTimer()
				for done := 0; done < b.N; done += size {
					end := min(done+size, b.N)
					must(b, filled.Commit(b.Context(), trades[done:end], verdicts[done:end]))
				}
				b.StopTimer()
				reportCPU(b, own, server)
			})
		}
	}
}

// dealsPerSecond paces BenchmarkFollow, which then reports how long a deal waits until it can be pushed. At zero it reports the most that the office takes.
var dealsPerSecond = flag.Int("rate", 0, "give BenchmarkFollow so many deals a second")

// pagers is how many watchers are catching up beside BenchmarkFollow at any moment.
var pagers = flag.Int("pagers", 0, "have so many watchers ask for pages beside BenchmarkFollow")

// pageBeside has each pager ask for all trades of one random member after another, until stop is called, which returns how many pages they got.
func pageBeside(b *testing.B, g *grid, from *books.Books) (stop func() int64) {
	ctx, cancel := context.WithCancel(b.Context())
	source := from.Source()
	var paging sync.WaitGroup
	var pages atomic.Int64
	for range *pagers {
		paging.Go(func() {
			for from.Await(ctx, 1) == nil && ctx.Err() == nil {
				_, err := source.Page(ctx, watchers.Span{Member: g.names[rand.IntN(members)], Through: from.Position()})
				if err != nil && ctx.Err() == nil {
					b.Error(err)
					return
				}
				pages.Add(1)
			}
		})
	}
	return func() int64 {
		served := pages.Load()
		cancel()
		paging.Wait()
		return served
	}
}

// A steadySource gives its trades in 80 entries a second, as a stream does that twenty gateways feed.
type steadySource struct {
	source
	began time.Time
}

func (s steadySource) due(position uint64) time.Time {
	return s.began.Add(time.Duration(position) * time.Second / time.Duration(*dealsPerSecond)).Truncate(time.Second / 80)
}

func (s steadySource) Settle(ctx context.Context, from uint64, follow bool) iter.Seq2[*client.Trade, error] {
	return func(yield func(*client.Trade, error) bool) {
		for t := range s.source.Settle(ctx, from, follow) {
			if *dealsPerSecond > 0 {
				time.Sleep(time.Until(s.due(t.Position)))
			}
			if !yield(t, nil) {
				return
			}
		}
	}
}

// BenchmarkFollow checks each deal's signature, commits it, reads it back for the watchers, and keeps the lists and the totals.
// Give it -benchtime 1500000x, so that a stretch fills.
func BenchmarkFollow(b *testing.B) {
	var g *grid
	var deals source
	for name, newDatabase := range markettest.Databases {
		b.Run(name, func(b *testing.B) {
			if b.N == 1 {
				return
			}
			if len(deals.trades) != b.N {
				g = newGrid(b, 20_000*29*86400)
				deals = g.signed(0, b.N)
			}
			empty := open(b, newDatabase(b), g.Market)
			keepUp(b, empty)
			own, server := cpuTimes()
			b.ResetTimer()
			steady, followed := steadySource{deals, time.Now()}, make(chan error, 1)
			go func() { followed <- empty.Follow(b.Context(), steady) }()
			stopPaging := pageBeside(b, g, empty)
			var waits []time.Duration
			for pushed := uint64(0); pushed < uint64(b.N); {
				must(b, empty.Await(b.Context(), pushed+1))
				through := min(empty.Position(), pushed+books.MaxNews)
				_, err := empty.News(b.Context(), pushed, through)
				must(b, err)
				for now := time.Now(); pushed < through; pushed++ {
					if *dealsPerSecond > 0 {
						waits = append(waits, now.Sub(steady.due(pushed+1)))
					}
				}
			}
			must(b, <-followed)
			b.StopTimer()
			b.ReportMetric(float64(stopPaging())/b.Elapsed().Seconds(), "pages/s")
			reportCPU(b, own, server)
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "deals/s")
			if slices.Sort(waits); len(waits) > 0 {
				b.ReportMetric(float64(waits[len(waits)/2].Milliseconds()), "p50-ms")
				b.ReportMetric(float64(waits[len(waits)*99/100].Milliseconds()), "p99-ms")
				b.ReportMetric(float64(waits[len(waits)-1].Milliseconds()), "max-ms")
			}
		})
	}
}
