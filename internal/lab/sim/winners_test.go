//go:build !race

package sim

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// standbys returns the running nodes that have no seat.
func (r *handoverRig) standbys() []*Process {
	return slices.DeleteFunc(slices.Clone(r.Nodes()), func(p *Process) bool { return !p.Up() || p.Status().Dealer })
}

// retireDealers leaves only the standbys to be drawn.
func (r *handoverRig) retireDealers() {
	retire := ledger.Decree{Act: ledger.RetireNodes}
	for _, p := range r.Nodes() {
		if listed, seat, _ := r.Genesis.Node(p.Key); p.Status().Dealer {
			retire.Nodes = append(retire.Nodes, ledger.SeatedNode{Seat: seat, Node: listed})
		}
	}
	r.decree(retire)
}

// One winner is dead, so the handover needs the one that is replaced.
func TestAWinnerThatIsReplacedDuringItsDrawFetchesItsColumns(t *testing.T) {
	t.Parallel()
	var held atomic.Bool
	wrap := func(_ context.Context, _ *Process, links peer.Network) peer.Network { return noColumns{links, &held} }
	Run(t, Options{Seats: 4, Pool: 2, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		r.retireDealers()
		dead, away := r.standbys()[0], r.standbys()[1]
		dead.Crash()
		away.Crash()
		for range 80 {
			must(t, r.save(time.Minute))
		}
		before := r.furthest().Status()
		r.callRound()
		r.require("the draw", func() bool { return slices.Contains(r.furthest().Status().Progress.Winners, away.Name) })
		_, heir := c.Successor(away)
		r.decree(ledger.Decree{Act: ledger.ReplaceNode, Old: away.Key, Node: heir})
		held.Store(true)
		away.Start()
		r.require("its replacement", func() bool { return away.Status().Decrees == before.Decrees+2 })
		held.Store(false)
		if !r.within(time.Minute, func() bool { return away.Status().Voting }) || away.Status().Progress.Lapses > 0 {
			t.Errorf("the handover lapsed\n%s", r.describe())
		}
	})
}

func TestWinnersThatCouldNotVoteOfferNoKeys(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4, Pool: 2}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		r.retireDealers()
		must(t, r.saveLarge(100))
		for _, p := range r.standbys()[:2] {
			leave(p, 0.05)
			r.require("its full disk", func() bool { return p.Status().Full })
		}
		r.callRound()
		time.Sleep(30 * time.Second)
		if err := r.save(20 * time.Second); err != nil {
			t.Errorf("%v\n%s", err, r.describe())
		}
	})
}
