//go:build !race

package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/storage/disk"
)

// isolate cuts some nodes off from every other host.
func (r *handoverRig) isolate(nodes ...*Process) (heal func()) {
	inside := func(host netip.Addr) bool {
		return slices.ContainsFunc(nodes, func(p *Process) bool { return p.IP == host })
	}
	return r.Network.Cut(func(from, to netip.Addr) bool { return inside(from) != inside(to) })
}

func (r *handoverRig) mustStayReady(p *Process) {
	r.t.Helper()
	r.require(p.Name+"'s readiness", func() bool { return isReady(p) })
	if r.within(40*time.Second, func() bool { return !isReady(p) }) {
		r.t.Fatalf("%s is in touch, and not ready\n%s", p.Name, r.describe())
	}
}

func TestAStandbyThatIsCutOffIsNotReady(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4, Pool: 3}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		standby := r.standbys()[0]
		pool := nodesWhere(c, func(p *Process) bool { return p.Seat == standby.Seat })
		for i, cut := range [][]*Process{{standby}, pool} {
			r.mustStayReady(standby)
			heal := r.isolate(cut...)
			must(t, r.save(time.Minute))
			time.Sleep(time.Duration(i+1) * 17 * time.Second) // 15 s and two looks, and in a pool its dealer must notice first
			if r.within(30*time.Second, func() bool { return slices.ContainsFunc(cut, isReady) }) {
				t.Errorf("of %d nodes that are cut off together, one is ready without the last trade", len(cut))
			}
			height := r.furthest().Status().Height
			heal()
			r.require("its return", func() bool { return isReady(standby) })
			if s := standby.Status(); s.Height < height || s.Missing > 0 {
				t.Error("it is ready before it has all that it missed")
			}
		}
	})
}

func TestAStandbyStaysReadyBesideDealersThatAreDeadOrNotReady(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4, Pool: 2, Archives: true}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		r.dropHistory()
		standby, dealers := r.standbys()[0], nodesWhere(c, func(p *Process) bool { return p.Status().Dealer })
		dealers[0].Crash()
		r.mustStayReady(standby)
		must(t, disk.WriteAnew(c.shelf, "/broken", nil))
		for _, p := range dealers[1:] {
			p.Crash()
			p.Archives = []string{"/broken"}
			p.Start()
		}
		time.Sleep(30 * time.Second)
		if slices.ContainsFunc(dealers[1:], isReady) {
			t.Fatal("a dealer is ready without its archive")
		}
		r.mustStayReady(standby)
	})
}

func TestAWipedNodeOnAFullDiskIsNotReady(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4, Pool: 2}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		standby := r.standbys()[0]
		must(t, r.save(time.Minute))
		standby.Wipe()
		restartFull(standby)
		r.require("its catching up", func() bool { return standby.Status().CaughtUp })
		if r.within(30*time.Second, func() bool { return isReady(standby) }) {
			t.Error("it is ready with its columns in memory alone")
		}
		standby.Full.Store(false)
		r.require("its readiness", func() bool { return isReady(standby) })
	})
}
