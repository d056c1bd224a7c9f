//go:build !race

package sim

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/depositor"
	"tidewater.example/sealed/internal/storage/disk"
)

func TestAWipedNodeIsNotStockedWithoutTheDeposit(t *testing.T) {
	t.Parallel()
	var held atomic.Bool
	wrap := func(_ context.Context, _ *Process, links peer.Network) peer.Network {
		return withheld{links, func(m peer.Method) bool { return m == remote.Deposit && held.Load() }}
	}
	Run(t, Options{Seats: 4, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		r, p := newHandoverRig(t, c), c.Nodes()[0]
		must(t, r.save(time.Minute))
		time.Sleep(10 * time.Second)
		held.Store(true)
		p.Wipe()
		p.Start()
		r.require("its vote", func() bool { return r.save(time.Minute) == nil && p.Status().Voting })
		time.Sleep(2 * time.Minute) // the pauses between ordinary attempts are long by now
		if isReady(p) {
			t.Fatal("it is stocked, and no node has given it the deposit")
		}
		held.Store(false)
		time.Sleep(5 * time.Second)
		if !isReady(p) {
			t.Fatalf("it is not stocked\n%s", r.describe())
		}
		p.Tamper(func(files disk.FS) {
			d, err := depositor.Read(files, files.PathJoin(r.DataDir(p.Process), depositor.FilePrefix+"1"), c.Genesis)
			if err != nil || !d.Whole() {
				t.Errorf("its deposit is not whole on its disk: %v", err)
			}
		})
	})
}

// A stalled network keeps its links, and some of its calls and messages get nowhere.
type stalled struct {
	peer.Network
	stalls func(to peer.Addr, m peer.Method) bool
}

func (n stalled) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if n.stalls(to, m) {
		<-ctx.Done()
		return nil, code.Unavailable.Errorf("the request timed out")
	}
	return n.Network.Call(ctx, to, m, request)
}

func (n stalled) Send(to peer.Addr, m peer.Method, message []byte) {
	if !n.stalls(to, m) {
		n.Network.Send(to, m, message)
	}
}

// Each wiped dealer has its own columns again, and is restarted as it asks for the first spare.
func TestARestartKeepsTheDebtOfSpares(t *testing.T) {
	t.Parallel()
	var held atomic.Pointer[Process]
	var asked atomic.Bool
	wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
		return stalled{links, func(_ peer.Addr, m peer.Method) bool {
			stalls := m == remote.Spare && held.Load() == p
			asked.CompareAndSwap(false, stalls)
			return stalls
		}}
	}
	Run(t, Options{Seats: 7, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		r, nodes := newHandoverRig(t, c), c.Nodes()
		must(t, r.save(time.Minute))
		nodes[0].Crash()
		must(t, r.saveLarge(1))
		for _, p := range nodes[1:3] {
			p.Wipe()
			asked.Store(false)
			held.Store(p)
			p.Start()
			r.require("its request for a spare", asked.Load)
			p.Crash()
			held.Store(nil)
			p.Start()
			r.require("its return", func() bool { return isReady(p) && p.Status().Voting })
		}
		r.mustServe(nodes[:3]...)
	})
}

// refusing fails some calls at once, as a connection that is reset does.
type refusing struct {
	peer.Network
	refuses func(peer.Method) bool
}

func (n refusing) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if n.refuses(m) {
		return nil, code.Unavailable.Errorf("the connection was reset")
	}
	return n.Network.Call(ctx, to, m, request)
}

// Two wiped dealers get one spare each, and then none for 3 s. A third gets none ever, and must return all the same.
func TestAShortCutKeepsTheDebtOfSpares(t *testing.T) {
	t.Parallel()
	var cut atomic.Pointer[Process]
	var asked atomic.Int64
	wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
		return refusing{links, func(m peer.Method) bool { return m == remote.Spare && cut.Load() == p && asked.Add(1) > 1 }}
	}
	Run(t, Options{Seats: 7, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		r, nodes := newHandoverRig(t, c), c.Nodes()
		must(t, r.save(time.Minute))
		nodes[0].Crash()
		must(t, r.saveLarge(1))
		for i, p := range nodes[1:4] {
			p.Wipe()
			asked.Store(0)
			cut.Store(p)
			p.Start()
			r.require("its requests for spares", func() bool { return asked.Load() > 1 })
			time.Sleep(3 * time.Second)
			if isReady(p) {
				t.Fatal("it is ready without its spares")
			}
			if i < 2 {
				cut.Store(nil)
			}
			r.require("its return", func() bool { return isReady(p) && p.Status().Voting })
		}
		if requests := asked.Load(); requests > 200 {
			t.Errorf("it asked %d times for spares that could not be had", requests)
		}
		r.mustServe(nodes[:3]...)
	})
}

// The dealer keeps its links and says that all is well, as in the first seconds of a hung disk, or it says nothing, as when it is paused.
func TestWipedDealersAnswerForOneThatHasJustStalled(t *testing.T) {
	t.Parallel()
	for _, answers := range []bool{true, false} {
		var stuck atomic.Pointer[Process]
		wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
			return stalled{links, func(to peer.Addr, m peer.Method) bool {
				s := stuck.Load()
				return s != nil && (p == s || to.Key == s.Key && !(answers && m == remote.Status))
			}}
		}
		Run(t, Options{Seats: 7, Wrap: wrap}, func(t *testing.T, c *Cluster) {
			r, nodes := newHandoverRig(t, c), c.Nodes()
			must(t, r.save(time.Minute))
			stuck.Store(nodes[0])
			must(t, r.saveLarge(1))
			for _, p := range nodes[1:3] {
				p.Wipe()
				p.Start()
				r.require("its return", func() bool { return isReady(p) && p.Status().Voting })
			}
			nodes[0].Crash()
			stuck.Store(nil)
			r.mustServe(nodes[:3]...)
		})
	}
}
