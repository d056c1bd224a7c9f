package node

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/catchup"
	"tidewater.example/sealed/internal/node/custody"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store"
)

// A switchboard is a network that only remembers its handlers.
type switchboard struct {
	peer.Network
	handlers map[peer.Method]peer.Handler
}

func (s switchboard) Handle(m peer.Method, h peer.Handler) { s.handlers[m] = h }
func (s switchboard) Admit(func(peer.Party) peer.Standing) {}

// A stuckDisk counts the reads of the log, and fails them once gate is closed.
type stuckDisk struct {
	disk.FS
	gate  chan struct{} // nil while it works
	reads atomic.Int32
}

func (d *stuckDisk) Open(name string, opts ...vfs.OpenOption) (disk.File, error) {
	if !strings.HasSuffix(name, ".seg") || d.gate == nil {
		return d.FS.Open(name, opts...)
	}
	d.reads.Add(1)
	<-d.gate
	return nil, errors.New("stuck")
}

// uncachedHistory returns a store with one batch, which it must read from the disk.
func uncachedHistory(t *testing.T) (*ledgertest.Ledger, *stuckDisk, *store.Store, batch.ID) {
	l, fs := ledgertest.New(t, 4), &stuckDisk{FS: disk.OS}
	history, err := store.Open(fs, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { history.Close() })
	offer := l.Offer(nil, l.Draft())
	id := offer.Certificate.Batch
	err = errors.Join(history.PutManifest(id, offer.Manifest), history.PutColumns(id, make([]batch.Column, 1)))
	for _, b := range l.Blocks {
		err = errors.Join(err, history.Append(b))
	}
	for i := range byte(8) { // empties the cache
		err = errors.Join(err, history.PutColumns(batch.ID{i}, []batch.Column{{Pieces: make([]byte, 1<<20)}}))
	}
	l.Handover()
	if err != nil {
		t.Fatal(err)
	}
	return l, fs, history, id
}

// One standby can have 4,096 calls open. Each that reads history holds a thread
// and megabytes, and the runtime ends a process that has 10,000 threads.
func TestHistoryIsReadForFewCallsAtOnce(t *testing.T) {
	l, fs, history, id := uncachedHistory(t)
	liar := l.State.Committee.Seats[1].Key
	for method, request := range map[peer.Method][]byte{
		remote.Blocks: wire.Marshal(&remote.BlocksRequest{Height: 1}), remote.Manifest: id[:], remote.Columns: id[:],
	} {
		bubble.Test(t, func(t *testing.T) {
			n, network := bare(l, l.State.Committee.Seats[0].Key), switchboard{handlers: make(map[peer.Method]peer.Handler)}
			n.store, n.Network, fs.gate = history, network, make(chan struct{})
			fs.reads.Store(0)
			n.serve()
			var calls sync.WaitGroup
			for range 1000 {
				calls.Go(func() { network.handlers[method](context.Background(), n.caller(liar), request) })
			}
			synctest.Wait()
			if reads := fs.reads.Load(); reads == 0 || reads > 100 {
				t.Errorf("%s: %d reads at once", method.Name, reads)
			}
			close(fs.gate)
			calls.Wait()
		})
	}
}

// A dealer acknowledges a live batch only once it has its spares, and winners ask for thousands of old columns.
func TestRepairsLeaveRoomForALiveBatchsSpares(t *testing.T) {
	l, fs, history, id := uncachedHistory(t)
	seats := l.State.Committee.Seats
	bubble.Test(t, func(t *testing.T) {
		n, network := bare(l, seats[0].Key), switchboard{handlers: make(map[peer.Method]peer.Handler)}
		n.store, n.Network, fs.gate = history, network, make(chan struct{})
		n.serve()
		var repairs sync.WaitGroup
		defer repairs.Wait()
		defer close(fs.gate)
		for i := range 1000 {
			repairs.Go(func() { network.handlers[remote.Columns](t.Context(), n.caller(seats[1+i%3].Key), id[:]) })
		}
		synctest.Wait()
		if reads := int(fs.reads.Load()); reads == 0 || reads > n.pacer.Turns() {
			t.Errorf("%d repairs are read at once", reads)
		}

		live := remote.SpareRequest{Batch: batch.ID{9}, Seat: 2}
		n.dealer.covers.relayed.Store(live.Batch, []batch.Column{{Seat: live.Seat, Pieces: []byte("spare")}})
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		spare, err := network.handlers[remote.Spare](ctx, n.caller(seats[1].Key), wire.Marshal(&live))
		if string(spare) != "spare" {
			t.Errorf("the spare waited behind repairs: %v", err)
		}
	})
}

// A node with a stale tip takes only a small status, and must still hear a dealer that lacks many batches.
func TestABriefStatusFitsALookoutHoweverManyBatchesAreStuck(t *testing.T) {
	n := bareDealer(t, ledgertest.New(t, 4)).node
	n.keeper = new(custody.Keeper)
	stuck := remote.Stuck{Count: remote.MaxStuck, Oldest: make([]remote.StuckBatch, remote.MaxStuck)}
	for i := range stuck.Oldest {
		for first := uint64(1); first < 20; first += 2 {
			stuck.Oldest[i].Positions = append(stuck.Oldest[i].Positions, ledger.Span{First: first, Last: first})
		}
	}
	stuck.Positions = make(ledger.Spans, ledger.MaxSpans)
	n.backfill.holes.Store(&holes{stuck: stuck})
	reply, err := n.status(t.Context(), peer.Caller{}, &remote.StatusRequest{Brief: true})
	if err != nil || len(reply) > catchup.MaxStatus {
		t.Errorf("a brief status takes %d bytes: %v", len(reply), err)
	}
}
