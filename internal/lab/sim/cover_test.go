//go:build !race

package sim

import (
	"bytes"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/node"
)

// saveTogether saves so many trades of 2 KB at once, which makes one batch.
func (r *handoverRig) saveTogether(count int) {
	trades := make([]sentTrade, count)
	var saving sync.WaitGroup
	for i := range trades {
		trades[i].body = fmt.Appendf(bytes.Repeat([]byte("42 kWh, "), 250), "trade %d", len(r.trades)+i)
		saving.Go(func() {
			var err error
			trades[i].receipt, err = r.member.WithTimeout(10*time.Second).Submit(r.Context(), r.member.Address(), trades[i].body)
			if err != nil {
				r.t.Error(err)
			}
		})
	}
	saving.Wait()
	if r.t.Failed() {
		r.t.FailNow()
	}
	r.trades = append(r.trades, trades...)
}

// spareBytes returns the size of a running node's spare columns.
func (r *handoverRig) spareBytes(p *Process) (size int64) {
	fsys, dir := p.running.Load().disk, filepath.Join(r.DataDir(p.Process), node.SparesDir)
	logs, _ := fsys.List(dir)
	for _, log := range logs {
		names, _ := fsys.List(filepath.Join(dir, log))
		for _, name := range names {
			if info, err := fsys.Stat(filepath.Join(dir, log, name)); err == nil {
				size += info.Size()
			}
		}
	}
	return size
}

// Some dealers are down while batches with a first trip are saved, and others may sign for their columns and
// keep nothing. Then all lose power, and only a threshold of honest ones come back, with the absent among them.
func TestDealersThatWereAwayServeLargeBatches(t *testing.T) {
	for _, c := range []struct{ seats, away, hollow int }{{7, 1, 0}, {7, 2, 0}, {7, 2, 2}, {16, 3, 0}, {16, 5, 0}} {
		t.Run(fmt.Sprintf("%d seats, %d away, %d hollow", c.seats, c.away, c.hollow), func(t *testing.T) {
			t.Parallel()
			Run(t, Options{Seats: c.seats}, func(t *testing.T, cluster *Cluster) {
				r, nodes := newHandoverRig(t, cluster), cluster.Nodes()
				for _, p := range nodes[:c.away] {
					p.Crash()
				}
				for _, p := range nodes[c.seats-c.hollow:] {
					p.Wear("hollow")
				}
				for range 3 {
					r.saveTogether(20)
				}
				time.Sleep(time.Second) // so that no dealer that is up has missed the seal
				for _, p := range slices.Concat(nodes, cluster.Gateways) {
					p.Crash()
				}
				cluster.Gateways[0].Start()
				r.mustServe(nodes[:quorum.Size(c.seats).Threshold()]...)
				for i := 0; i < len(r.trades); i += 20 {
					if err := r.read(r.trades[i], time.Minute); err != nil {
						t.Errorf("trade %d: %v", i, err)
					}
				}
			})
		})
	}
}

func TestLargeBatchesLeaveNoSparesWhileAllSeatsSign(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 7}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		r.saveTogether(40)
		for _, p := range c.Nodes() {
			if size := r.spareBytes(p); size > 0 {
				t.Errorf("%s keeps %d bytes of spare columns", p.Name, size)
			}
		}
	})
}

// alarmCount counts the lines of a log that tell of dropped spares.
type alarmCount struct{ atomic.Int64 }

func (a *alarmCount) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "dropped spare columns") {
		a.Add(1)
	}
	return len(line), nil
}

// Two seats of seven are silent, so every other dealer is needed for each batch and keeps the whole of it.
func TestSilentSeatsFillNoDiskAndStopNoSaving(t *testing.T) {
	t.Parallel()
	const maxBytes = 256 << 10
	var alarms alarmCount
	log := func(*Process) *slog.Logger { return slog.New(slog.NewTextHandler(&alarms, nil)) }
	Run(t, Options{Seats: 7, SpareBytes: maxBytes, Log: log}, func(t *testing.T, c *Cluster) {
		r, nodes := newHandoverRig(t, c), c.Nodes()
		nodes[0].Crash()
		nodes[1].Crash()
		for range 25 {
			r.saveTogether(20)
			for _, p := range nodes[2:] {
				if size := r.spareBytes(p); size == 0 || size > maxBytes {
					t.Fatalf("%s keeps %d bytes of spare columns, with a cap of %d", p.Name, size, maxBytes)
				}
			}
		}
		time.Sleep(15 * time.Second)
		if alarms.Load() < 5 {
			t.Errorf("5 dealers dropped spare columns, and %d alarms were raised", alarms.Load())
		}
		r.mustServe(nodes[:3]...)
	})
}

// The same, but the trade that is read is the oldest, whose spares have made room for later ones.
func TestAThresholdThatWasAwayForLongerThanTheCapLastsServesTheOldestTrade(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 89, `in reach, and cannot serve a saved trade`, func(t *testing.T) {
		Run(t, Options{Seats: 7, SpareBytes: 64 << 10}, func(t *testing.T, c *Cluster) {
			r, nodes := newHandoverRig(t, c), c.Nodes()
			nodes[0].Crash()
			nodes[1].Crash()
			for range 4 {
				r.saveTogether(20)
			}
			time.Sleep(time.Second) // so that no dealer that is up has missed the seal
			r.trades = r.trades[:1]
			r.mustServe(nodes[:3]...)
		})
	})
}

func TestSparesGoAtTheSecondDrawAfterThem(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r, p := newHandoverRig(t, c), c.Nodes()[0]
		r.saveTogether(1)
		for _, kept := range []bool{true, false} {
			round := p.Status().Round
			r.callRound()
			r.require("the next round", func() bool { return p.Status().Round > round })
			time.Sleep(30 * time.Second)
			if size := r.spareBytes(p); size > 0 != kept {
				t.Errorf("in round %d a dealer keeps %d bytes of spare columns", round+1, size)
			}
		}
	})
}
