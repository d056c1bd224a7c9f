//go:build !race

package sim

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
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

// bareBlocks asks for blocks without their manifests, as if they had outgrown the reply, and counts the calls for those.
type bareBlocks struct {
	peer.Network
	manifests func(to peer.Addr)
}

func (n bareBlocks) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if r := new(remote.BlocksRequest); m.ID == remote.Blocks.ID && wire.Unmarshal(request, r) == nil {
		r.Manifests = false
		request = wire.Marshal(r)
	}
	if m.ID == remote.Manifest.ID {
		n.manifests(to)
	}
	return n.Network.Call(ctx, to, m, request)
}

func TestManifestsThatOutgrowAReplyGoDownTheChain(t *testing.T) {
	const seats, standbys, batches = 4, 4, 20
	var calls sync.Map // by the node that is called
	count := func(to peer.Addr) {
		n, _ := calls.LoadOrStore(to.Key, new(atomic.Int64))
		n.(*atomic.Int64).Add(1)
	}
	wrap := func(_ context.Context, _ *Process, links peer.Network) peer.Network { return bareBlocks{links, count} }
	Run(t, Options{Seats: seats, Pool: 1 + standbys, Wrap: wrap}, func(t *testing.T, cluster *Cluster) {
		r := newHandoverRig(t, cluster)
		for range batches {
			r.saveTogether(1)
		}
		time.Sleep(10 * time.Second)
		var ofDealers int64
		for _, p := range cluster.Nodes() {
			s := p.Status()
			if s.Trades != batches {
				t.Errorf("%s has %d trades", p.Name, s.Trades)
			}
			if n, called := calls.Load(p.Key); called && s.Dealer {
				ofDealers += n.(*atomic.Int64).Load()
			}
		}
		if ofDealers > 2*seats*batches {
			t.Errorf("dealers were asked for %d manifests, where one for each pool makes %d", ofDealers, seats*batches)
		}
	})
}
