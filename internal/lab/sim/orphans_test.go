//go:build !race

package sim

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// columnCounter counts the calls for columns that a process makes.
type columnCounter struct {
	peer.Network
	calls *atomic.Int64
}

func (n columnCounter) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m.ID == remote.Columns.ID {
		n.calls.Add(1)
	}
	return n.Network.Call(ctx, to, m, request)
}

// With f dealers dead, the others have no time to spare. A rebuild would take t of their columns for each that it gains.
func TestThePoolsOfDeadDealersGetTheirColumnsWithTheBlocks(t *testing.T) {
	const seats, dead, batches = 7, 2, 20
	var calls atomic.Int64
	count := func(_ context.Context, _ *Process, links peer.Network) peer.Network {
		return columnCounter{links, &calls}
	}
	Run(t, Options{Seats: seats, Pool: 3, Wrap: count}, func(t *testing.T, cluster *Cluster) {
		r := newHandoverRig(t, cluster)
		dealers := slices.DeleteFunc(slices.Clone(cluster.Nodes()), func(p *Process) bool { return !p.Status().Dealer })
		for _, p := range dealers[:dead] {
			p.Crash()
		}
		time.Sleep(10 * time.Second)
		calls.Store(0)
		for range batches {
			r.saveTogether(20)
		}
		time.Sleep(10 * time.Second)
		for _, p := range slices.DeleteFunc(slices.Clone(cluster.Nodes()), func(p *Process) bool { return !p.Up() }) {
			if s := p.Status(); s.Missing > 0 || s.Trades != uint64(len(r.trades)) {
				t.Errorf("%s has %d trades of %d, and lacks %d columns", p.Name, s.Trades, len(r.trades), s.Missing)
			}
		}
		if calls.Load() > batches/2 {
			t.Errorf("standbys made %d calls for the columns of %d batches", calls.Load(), batches)
		}
	})
}
