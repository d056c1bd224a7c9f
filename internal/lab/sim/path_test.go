//go:build !race

package sim

// This file counts what a save waits for. CPU, bandwidth and disks take no time here, so only distance and timers do.

import (
	"fmt"
	"maps"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/client"
)

const (
	hop = 20 * time.Millisecond
	// largeBody fills a batch that makes both trips to the dealers, as every batch does under load.
	largeBody = 40_000
)

func everyHop(_, _ netip.Addr) time.Duration { return hop }

// saveOnTheBeat saves a trade on a quiet ledger, so that it reaches the gateway just as that cuts its batches.
// It calls sending as the trade leaves, and returns the time from then to the receipt.
func saveOnTheBeat(t *testing.T, m *client.Member, bytes int, sending func()) time.Duration {
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(2*time.Second - hop - time.Microsecond)))
	sending()
	began := time.Now()
	_, err := m.Submit(t.Context(), m.Address(), make([]byte, bytes))
	must(t, err)
	return time.Since(began)
}

// A syncLog counts each node's syncs by the delays that have passed, and by their files.
type syncLog struct {
	mu     sync.Mutex
	began  time.Time
	counts map[string]map[*Process]int
}

var numbers = regexp.MustCompile(`-?[0-9]+`)

func (l *syncLog) reset() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.began, l.counts = time.Now(), make(map[string]map[*Process]int)
}

func (l *syncLog) writing(p *Process, op, path string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if op != "sync" || l.counts == nil {
		return
	}
	file := numbers.ReplaceAllString(filepath.Base(filepath.Dir(path))+"/"+filepath.Base(path), "")
	what := fmt.Sprint(int(time.Since(l.began)/hop), " ", file)
	if l.counts[what] == nil {
		l.counts[what] = make(map[*Process]int)
	}
	l.counts[what][p]++
}

// ofMost returns the syncs that over half of the nodes have made, each as often as any node made it.
// A single node's chores, which no save waits for, are thus left out.
func (l *syncLog) ofMost(nodes int) (syncs []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, what := range slices.Sorted(maps.Keys(l.counts)) {
		if by := l.counts[what]; len(by) > nodes/2 {
			syncs = append(syncs, slices.Repeat([]string{what}, slices.Max(slices.Collect(maps.Values(by))))...)
		}
	}
	return syncs
}

// The delays are to the gateway, two trips to the dealers, the certificate, the proposal, the prepares, the commits,
// the block and the receipt. Files that are listed together are synced side by side, which `make test-far-sites` checks.
func TestALoneSaveTakesElevenDelaysAndFiveSyncs(t *testing.T) {
	t.Parallel()
	const seats = 7
	want := slices.Sorted(slices.Values(slices.Concat(
		[]string{"2 pending/.seg"},                  // the column
		[]string{"4 epoch/.seg"},                    // the key shares
		[]string{"8 n/key.locked.mark"},             // the lock's proof
		[]string{"8 engine/record", "8 n/key.mark"}, // the signing record
		[]string{"9 log/.seg", "9 n/key.tip.mark"},  // the block
	)))
	var log syncLog
	Run(t, Options{Seats: seats, Latency: everyHop, Writing: log.writing}, func(t *testing.T, c *Cluster) {
		m := startGrid(t, c, 1).controller(0)
		saveOnTheBeat(t, m, largeBody, func() {}) // a client's first save also connects, and proves the tip
		for range 2 * seats {                     // each seat proposes
			took := saveOnTheBeat(t, m, largeBody, log.reset)
			if syncs := log.ofMost(seats); took.Round(time.Millisecond) != 11*hop || !slices.Equal(syncs, want) {
				t.Errorf("a save took %v, where a delay is %v, and made these syncs after so many delays: %q", took, hop, syncs)
			}
		}
		if took := saveOnTheBeat(t, m, 2048, func() {}); took.Round(time.Millisecond) != 9*hop {
			t.Errorf("a small batch makes one trip to the dealers, but its save took %v", took)
		}
	})
}
