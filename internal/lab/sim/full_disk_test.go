//go:build !race

package sim

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/knownbug"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/wire"
)

// Every node keeps the same history, so disks of one size fill on the same day. A trade then
// meets the full disks, and every node is restarted.
func readAfterTheDisksFill(t *testing.T, roomIsMade bool) {
	Run(t, Options{Seats: 4, Exited: func(*Process, error) {}}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		must(t, r.save(time.Minute))
		for _, p := range c.Nodes() {
			p.Full.Store(true)
		}
		if r.save(10*time.Second) == nil {
			t.Fatal("a trade was saved on full disks")
		}
		for _, p := range c.Nodes() {
			p.Crash()
			p.Full.Store(!roomIsMade)
			p.Start()
		}
		if err := r.read(r.trades[0], time.Minute); err != nil {
			t.Errorf("a saved trade cannot be read since the disks filled: %v", err)
		}
	})
}

func TestTradesAreReadOnceFullDisksHaveRoom(t *testing.T) {
	t.Parallel()
	readAfterTheDisksFill(t, true)
}

func TestTradesAreReadWhileEveryDiskIsFull(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 44, `cannot be read since the disks filled`, func(t *testing.T) { readAfterTheDisksFill(t, false) })
}

// A hoardingGateway has its batches acknowledged and, while it is lying, never offers them for ordering.
type hoardingGateway struct {
	peer.Network
	lying  *atomic.Bool
	victim *Process
	column *atomic.Pointer[[]byte] // the victim's, of the last such batch
}

func (g hoardingGateway) Send(to peer.Addr, m peer.Method, data []byte) {
	if m != remote.Certify || !g.lying.Load() {
		g.Network.Send(to, m, data)
	}
}

func (g hoardingGateway) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	var d batch.Delivery
	if m == remote.Deliver && to.Key == g.victim.Key && g.lying.Load() && wire.Unmarshal(slices.Clone(request), &d) == nil {
		g.column.Store(&d.Column.Pieces)
	}
	return g.Network.Call(ctx, to, m, request)
}

// holdsBytes reports whether any file at or under a path has them.
func holdsBytes(t *testing.T, files disk.FS, path string, wanted []byte) bool {
	info, err := files.Stat(path)
	must(t, err)
	if info.IsDir() {
		names, err := files.List(path)
		must(t, err)
		return slices.ContainsFunc(names, func(name string) bool { return holdsBytes(t, files, files.PathJoin(path, name), wanted) })
	}
	f, err := files.Open(path)
	must(t, err)
	defer f.Close()
	data, err := io.ReadAll(f)
	must(t, err)
	return bytes.Contains(data, wanted)
}

// A batch can be ordered only in its own epoch. What a gateway leaves unordered must not take room for ever.
func TestABatchThatCanNeverBeOrderedLeavesTheDisk(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 45, `still keeps a batch that was never ordered`, func(t *testing.T) {
		var lying atomic.Bool
		var column atomic.Pointer[[]byte]
		wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
			if !p.IsGateway() {
				return links
			}
			return hoardingGateway{links, &lying, p.cluster.Nodes()[0], &column}
		}
		Run(t, Options{Seats: 4, Wrap: wrap}, func(t *testing.T, c *Cluster) {
			r, victim := newHandoverRig(t, c), c.Nodes()[0]
			kept := func() bool {
				return holdsBytes(t, victim.running.Load().disk.files.Tear(100, 0), c.DataDir(victim.Process), *column.Load())
			}
			lying.Store(true)
			if r.save(10*time.Second) == nil || column.Load() == nil || !kept() {
				t.Fatal("the batch was ordered, or was not stored")
			}
			c.Gateways[0].Crash()
			lying.Store(false)
			c.Gateways[0].Start()
			for range 3 {
				epoch := victim.Status().Epoch
				r.callRound()
				r.require("the next committee", func() bool { return victim.Status().TipEpoch > epoch })
				time.Sleep(time.Minute)
			}
			if victim.Status().Trades == 0 && kept() {
				t.Error("three rounds later, a dealer still keeps a batch that was never ordered")
			}
		})
	})
}
