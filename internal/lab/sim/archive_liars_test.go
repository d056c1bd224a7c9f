//go:build !race

package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	volumes "tidewater.example/sealed/internal/storage/volume"
)

// dropHistory saves a few trades, and returns once every node has moved some to its archive.
func (r *handoverRig) dropHistory() {
	for range 3 {
		must(r.t, r.save(time.Minute))
		must(r.t, r.save(time.Minute))
		r.draw(r.Nodes()[0])
	}
	r.require("a drop at every node", func() bool {
		return !slices.ContainsFunc(r.Nodes(), func(p *Process) bool {
			_, err := p.Disk().Stat(p.Disk().PathJoin(r.DataDir(p.Process), node.HistoryDir, "base"))
			return err != nil
		})
	})
}

// falseSnapshots has dealers vouch together for a state with a decree that was never made, and serve that state
// whole. They spoil every other piece. Honest dealers answer later than they do.
type falseSnapshots struct {
	peer.Network
	process *Process
	lies    bool
	told    *snapshotLies
}

type snapshotLies struct{ offers, pieces atomic.Int64 }

func (n falseSnapshots) Handle(m peer.Method, h peer.Handler) {
	if m != remote.Snapshots && m != remote.SnapshotPiece {
		n.Network.Handle(m, h)
		return
	}
	n.Network.Handle(m, func(ctx context.Context, from peer.Caller, request []byte) ([]byte, error) {
		reply, err := h(ctx, from, request)
		switch {
		case err != nil:
		case !n.lies && m == remote.SnapshotPiece && n.told.pieces.Load() == 0:
			return nil, code.Unavailable.Errorf("ask another")
		case !n.lies:
			retry.Sleep(ctx, 400*time.Millisecond)
		case m == remote.Snapshots:
			reply = n.offers(ctx, reply)
		default:
			reply = n.piece(ctx, request, reply)
		}
		return reply, err
	})
}

func (n falseSnapshots) state(ctx context.Context, volume uint64) []byte {
	data, err := n.process.Probe().SnapshotPiece(ctx, remote.SnapshotRequest{Kind: remote.StatePiece, Volume: volume})
	must(n.process.cluster.t, err)
	var state ledger.State
	must(n.process.cluster.t, wire.Unmarshal(data, &state))
	state.Decrees++
	return wire.Marshal(&state)
}

func (n falseSnapshots) offers(ctx context.Context, reply []byte) []byte {
	var offers remote.Offers
	must(n.process.cluster.t, wire.Unmarshal(reply, &offers))
	forged := offers[0]
	forged.State = []digest.Hash{digest.Sum(digest.SnapshotPiece, n.state(ctx, forged.Volume))}
	n.told.offers.Add(1)
	return wire.Marshal(new(slices.Repeat(remote.Offers{forged}, remote.MaxOffers)))
}

func (n falseSnapshots) piece(ctx context.Context, request, reply []byte) []byte {
	var r remote.SnapshotRequest
	must(n.process.cluster.t, wire.Unmarshal(request, &r))
	n.told.pieces.Add(1)
	if r.Kind == remote.StatePiece {
		return n.state(ctx, r.Volume)
	}
	switch at := rand.IntN(len(reply)); rand.IntN(3) {
	case 0:
		return reply[:at]
	case 1:
		return slices.Concat(reply[:at], []byte{reply[at] ^ 1}, reply[at+1:])
	}
	r.Volume ^= 1
	other, _ := n.process.Probe().SnapshotPiece(ctx, r) // an empty piece is false too
	return other
}

func TestAWipedDealerJoinsBesideAThirdThatVouchForOneFalseSnapshot(t *testing.T) {
	t.Parallel()
	const seats, liars = 7, 2
	var told snapshotLies
	wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
		return falseSnapshots{links, p, p.Seat < liars, &told}
	}
	Run(t, Options{Seats: seats, Archives: true, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		r, wiped := newHandoverRig(t, c), c.Nodes()[seats-1]
		r.dropHistory()
		wiped.Wipe()
		wiped.Start()
		r.require("its return", func() bool { return r.allWork(0) && wiped.Status().Missing == 0 })
		if told.offers.Load() < liars || told.pieces.Load() == 0 {
			t.Errorf("it was given only %d false offers and %d false pieces", told.offers.Load(), told.pieces.Load())
		}
		if got, want := wiped.Status().Decrees, c.Nodes()[liars].Status().Decrees; got != want {
			t.Errorf("it knows of %d decrees, want %d", got, want)
		}

		must(t, r.save(time.Minute)) // a wiped dealer abstains for two blocks
		must(t, r.save(time.Minute))
		for _, p := range c.Nodes()[:liars] {
			p.Crash()
		}
		must(t, r.save(time.Minute)) // this takes its vote
		for _, p := range c.Nodes()[liars : 2*liars] {
			p.Crash()
		}
		for _, trade := range r.trades { // and these take its columns
			must(t, r.read(trade, time.Minute))
		}
	})
}

// A twin that fails to start says nothing, so a run with archives would seem to have withstood one.
func TestATwinProposesAfterItsNodeHasDroppedVolumes(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4, Archives: true}, func(t *testing.T, c *Cluster) {
		r, p := newHandoverRig(t, c), c.Nodes()[0]
		r.dropHistory()
		p.Wear("twins")
		r.requireDoubleProposal(p)
		must(t, r.read(r.trades[0], time.Minute))
	})
}

// A twin that took itself for a node with an old disk would wait for its archive, and not vote.
func TestATwinOfABusyNodeProposesThoughItsArchiveLacksFiles(t *testing.T) {
	t.Parallel()
	var delayed atomic.Bool
	slowCopy := func(_ *Process, _, path string) {
		if strings.Contains(path, ".twin/key.mark") && !delayed.Swap(true) {
			time.Sleep(time.Second)
		}
	}
	Run(t, Options{Seats: 4, Archives: true, Writing: slowCopy}, func(t *testing.T, c *Cluster) {
		r, p := newHandoverRig(t, c), c.Nodes()[0]
		r.dropHistory()
		first := volumes.ReadCatalogue(p.Disk(), p.Disk().PathJoin(c.DataDir(p.Process), node.HistoryDir)).At(0)
		columns := "/" + p.Operator + "/" + first.Name(c.Genesis.ID(), volumes.Kind(p.Seat))
		must(t, c.shelf.RemoveAll(columns))
		must(t, disk.WriteAnew(c.shelf, columns, nil)) // a file in place of the folder, so that no refill succeeds
		p.Wear("twins")
		r.requireDoubleProposal(p)
		if !delayed.Load() {
			t.Error("the copy was not delayed")
		}
	})
}

func (r *handoverRig) requireDoubleProposal(p *Process) {
	doubled := r.within(30*time.Second, func() bool {
		must(r.t, r.save(time.Minute))
		return p.running.Load().mask.DoubleProposals.Load() > 0
	})
	if !doubled {
		r.t.Error("no round had two proposals")
	}
}
