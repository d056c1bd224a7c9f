//go:build overlaid && !race

package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

// A stallingDisk is shared by all nodes, and lets syncs through only for a moment every 0.25 to 0.75 s, as tools/stalling_disk.py does.
type stallingDisk struct{ thaw atomic.Pointer[time.Time] }

func (d *stallingDisk) stall(ctx context.Context) {
	for random := rand.New(rand.NewPCG(1, 3)); ctx.Err() == nil; {
		frozen := 250*time.Millisecond + time.Duration(random.Int64N(int64(500*time.Millisecond)))
		d.thaw.Store(new(time.Now().Add(frozen)))
		time.Sleep(frozen + 20*time.Millisecond)
	}
}

// writing has a sync wait for two thaws: one for its data, and one for the file system's journal.
func (d *stallingDisk) writing(_ *Process, op, _ string) {
	if op != "sync" || d.thaw.Load() == nil {
		return
	}
	for range 2 {
		time.Sleep(max(time.Until(*d.thaw.Load()), 0) + 25*time.Millisecond)
	}
}

// This is the workload siege, with its rate, its times and its limit, but no cheats or liars. See bug 258.
func TestASiegeOnSlowDisksLeavesNoBacklog(t *testing.T) {
	const rate, seconds = 200, 120
	var disk stallingDisk
	Run(t, Options{Seats: 7, Gateways: 2, Writing: disk.writing}, func(t *testing.T, c *Cluster) {
		g, l := startGrid(t, c, 400), c.Client()
		r := &handoverRig{Cluster: c, t: t}
		var members []*client.Member
		for _, keys := range g.keys {
			members = append(members, l.Member(keys).WithTimeout(0))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		go disk.stall(ctx)
		dealers := slices.DeleteFunc(slices.Clone(c.Nodes()), func(p *Process) bool { return !p.Status().Dealer })
		start := time.Now()
		var trades sync.WaitGroup
		at := func(second time.Duration, fault func()) {
			trades.Go(func() { time.Sleep(second * time.Second); fault() })
		}
		at(25, func() { dealers[0].Crash() })
		at(30, func() { c.Network.Slow(dealers[1].IP, time.Second) })
		at(45, func() { c.Gateways[1].Crash() })
		at(65, c.Gateways[1].Start)
		at(70, r.callRound)
		at(85, dealers[0].Start)
		at(90, func() { c.Network.Slow(dealers[1].IP, 0) })

		senders := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.001, 1, uint64(len(members)-1))
		waits := make([]time.Duration, rate*seconds)
		receipts := make([]time.Duration, rate*seconds)
		for i := range waits {
			time.Sleep(time.Second / rate)
			m, began := members[senders.Uint64()], time.Now()
			trades.Go(func() {
				d, err := m.Prepare(m.Address(), make([]byte, 2048))
				must(t, err)
				if _, err := m.Save(ctx, d); err != nil {
					t.Error(err)
				}
				waits[i], receipts[i] = time.Since(began), time.Since(start)
			})
		}
		ended := time.Now()
		trades.Wait()
		slices.Sort(waits)
		slices.Sort(receipts)
		var pause time.Duration
		for i := range receipts[1:] {
			pause = max(pause, receipts[i+1]-receipts[i])
		}
		drain := time.Since(ended)
		t.Logf("p50 %v, p99 %v, the longest pause %v, drained in %v", waits[len(waits)/2], waits[len(waits)*99/100], pause, drain)
		if drain > 30*time.Second {
			t.Error("the load left a backlog")
		}
	})
}

// The test above meets this whenever its handover closes before the last trade is saved.
func TestANewCommitteeVotesSoonOnAStallingDisk(t *testing.T) {
	knownbug.Fails(t, 721, `the first trade of the new committee took`, func(t *testing.T) {
		var disk stallingDisk
		Run(t, Options{Seats: 4, Writing: disk.writing}, func(t *testing.T, c *Cluster) {
			r := newHandoverRig(t, c)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go disk.stall(ctx)
			timed := func() time.Duration {
				began := time.Now()
				must(t, r.save(5*time.Minute))
				return time.Since(began)
			}
			usual, epoch := timed(), r.furthest().Status().Epoch
			r.callRound()
			if !r.within(5*time.Minute, func() bool { return r.furthest().Status().Epoch > epoch }) {
				t.Fatal("the handover did not close")
			}
			if first := timed(); first > usual+5*time.Second {
				t.Errorf("the first trade of the new committee took %v, and an earlier one %v", first, usual)
			}
		})
	})
}
