//go:build unix

package node_test

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/archiver"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/disk"
)

var joinAfter = flag.Int("join-after", 0, "time a wiped dealer's return after this many volumes")

// A falseWitness offers a snapshot of its own, and changes every piece and block that it serves to a node that joins.
type falseWitness struct {
	peer.Network
	lies *atomic.Bool
}

func (w falseWitness) Handle(m peer.Method, h peer.Handler) {
	w.Network.Handle(m, func(ctx context.Context, from peer.Caller, request []byte) ([]byte, error) {
		reply, err := h(ctx, from, request)
		var offers remote.Offers
		switch {
		case err != nil || !w.lies.Load():
		case m.ID == remote.Snapshots.ID && wire.Unmarshal(reply, &offers) == nil && len(offers) > 0:
			offers[0].State[0][0] ^= 1
			reply = wire.Marshal(&remote.Offers{offers[0], offers[0], offers[0]})
		case m.ID == remote.SnapshotPiece.ID || m.ID == remote.Block.ID:
			reply = append([]byte(nil), reply...)
			reply[len(reply)-9] ^= 1
		}
		return reply, err
	})
}

// A replayWatch notes whether a node asks for the first block, as only a replay does. An archive's refill asks in the lane for repairs.
type replayWatch struct {
	peer.Network
	replayed *atomic.Bool
}

func (w replayWatch) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	var r remote.BlocksRequest
	if m.ID == remote.Blocks.ID && m.Lane == remote.Blocks.Lane && wire.Unmarshal(request, &r) == nil && r.Height == 1 {
		w.replayed.Store(true)
	}
	return w.Network.Call(ctx, to, m, request)
}

// A joinRig is four dealers with a folder each, of which the second may lie to a node that joins.
type joinRig struct {
	*cluster
	archives       string
	lies, replayed atomic.Bool
}

func newJoinRig(t *testing.T) *joinRig {
	r := &joinRig{cluster: newCluster(t, 4, 4), archives: t.TempDir()}
	for _, p := range r.Nodes() {
		_, err := archive.CreateFolder(disk.OS, filepath.Join(r.archives, p.Name))
		ok(t, err)
	}
	r.archive = func(p devnet.Process) archiver.Options {
		folder := archive.NewFolder(disk.OS, filepath.Join(r.archives, p.Name))
		return archiver.Options{Archives: []archive.Archive{folder}, VolumeTrades: 1, HotVolumes: 2, Wait: 200 * time.Millisecond}
	}
	r.network = func(p devnet.Process, n peer.Network) peer.Network {
		switch p {
		case r.Nodes()[0]:
			return replayWatch{n, &r.replayed}
		case r.Nodes()[1]:
			return falseWitness{n, &r.lies}
		}
		return n
	}
	return r
}

// fill saves and drops so many volumes.
func (r *joinRig) fill(volumes int) {
	r.up()
	for range volumes {
		r.save(1)
	}
	r.save(1)
	r.age()
	r.untilDropped(uint64(volumes))
}

// wipeFirst stops the first node and empties its data folder.
func (r *joinRig) wipeFirst() devnet.Process {
	p := r.Nodes()[0]
	r.stop(p)
	r.wipe(p)
	r.replayed.Store(false)
	return p
}

func (r *joinRig) untilItVotes(p devnet.Process) {
	r.t.Helper()
	r.until(p, "voted", func(s *remote.StatusReply) bool { return s.Voting && s.Dealing && s.Missing == 0 })
	if r.replayed.Load() {
		r.t.Error("it replayed the history")
	}
}

func TestAWipedDealerJoinsFromASnapshotBesideALiar(t *testing.T) {
	r := newJoinRig(t)
	r.fill(5)
	p := r.wipeFirst()
	r.lies.Store(true)
	r.start(p)
	r.untilItVotes(p)

	r.save(1) // a wiped dealer abstains for two blocks
	r.save(1)

	// Without the liar, no block is sealed and no handover closes unless the node takes part.
	r.stop(r.Nodes()[1])
	r.save(1)
	ok(t, r.Handover(r.ctx))
	r.save(1)
	r.stop(r.Nodes()[2]) // it is now one of two dealers, and so is needed for every read
	r.readAll(client.AnyRoad)
	r.whole(p)
}

func TestAJoiningNodeGoesOnAcrossAHandover(t *testing.T) {
	r := newJoinRig(t)
	r.fill(3)
	p, asked, resume := r.wipeFirst(), make(chan struct{}, 1), make(chan struct{})
	r.network = func(_ devnet.Process, n peer.Network) peer.Network {
		return sieve{replayWatch{n, &r.replayed}, func(_ peer.Addr, m peer.Method, _ []byte) bool {
			select {
			case <-resume:
				return true
			default:
			}
			if m.ID == remote.SnapshotPiece.ID {
				select {
				case asked <- struct{}{}:
				default:
				}
			}
			return m.ID != remote.SnapshotPiece.ID
		}}
	}
	r.start(p)
	<-asked
	r.save(1)
	ok(t, r.Handover(r.ctx))
	close(resume)
	r.untilItVotes(p)
	r.whole(p)
}

func TestAJoinedDealerDoesNotVoteUntilItsArchiveHasItsColumns(t *testing.T) {
	r := newJoinRig(t)
	r.fill(3)
	p := r.wipeFirst()
	ok(t, os.RemoveAll(filepath.Join(r.archives, p.Name)))
	var supplied atomic.Bool
	r.network = func(_ devnet.Process, n peer.Network) peer.Network {
		return sieve{replayWatch{n, &r.replayed}, func(_ peer.Addr, m peer.Method, _ []byte) bool {
			return m.ID != remote.Columns.ID || supplied.Load()
		}}
	}
	// A restart does not end the debt.
	for range 2 {
		r.stop(p)
		r.start(p)
		r.until(p, "caught up", func(s *remote.StatusReply) bool {
			if s.Voting {
				t.Fatal("it votes without its old columns")
			}
			return s.CaughtUp && s.Missing > 100
		})
	}
	supplied.Store(true)
	r.untilItVotes(p)
	r.stop(r.Nodes()[1], r.Nodes()[2])
	r.readAll(client.AnyRoad)
}

func TestAWipedDealerVotesWithinAMinute(t *testing.T) {
	if *joinAfter == 0 {
		t.Skip("it takes minutes; run make measure-archive")
	}
	r := newJoinRig(t)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
	t.Cleanup(cancel)
	r.ctx = ctx
	r.fill(*joinAfter)
	r.lies.Store(true)
	for range 3 {
		p, began := r.wipeFirst(), time.Now()
		r.start(p)
		r.untilItVotes(p)
		took := time.Since(began)
		t.Logf("after %d volumes a wiped dealer voted in %v", r.baseOf(p).Volumes, took)
		if took > time.Minute {
			t.Fail()
		}
	}
}
