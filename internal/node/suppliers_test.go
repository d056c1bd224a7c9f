package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/spares"
	"tidewater.example/sealed/internal/storage/store"
)

// orderWithoutTheLastSeats orders batches that only the first quorum of seats acknowledges and seals.
func orderWithoutTheLastSeats(l *ledgertest.Ledger, batches int) (gaps []store.Gap) {
	for range batches {
		id, _ := orderBatch(l, 1)
		b, signers := l.Blocks[len(l.Blocks)-1], l.Signers()
		clear(signers[l.Genesis.Size().Quorum():])
		l.Seal(b, signers)
		gaps = append(gaps, store.Gap{Height: b.Header.Height, Batch: id})
	}
	return gaps
}

func standbyOf(l *ledgertest.Ledger, seat int) sign.PublicKey {
	pool := l.State.Registry.Pools[seat]
	return pool[slices.IndexFunc(pool, func(n committee.Node) bool { return n.Key != l.State.Committee.Seats[seat].Key })].Key
}

// fillInTurn has a standby whose pool has nothing close some gaps, one after another.
// It returns how long that took, and how many columns came.
func fillInTurn(t *testing.T, l *ledgertest.Ledger, own int, gaps []store.Gap, withSpares bool) (took time.Duration, columns int) {
	history := withoutColumns(t, l)
	bubble.Test(t, func(t *testing.T) {
		var sent atomic.Int32
		n, began := bare(l, standbyOf(l, own)), time.Now()
		runBare(t, n, history, scripted{ledger: l, answer: func(_ context.Context, seat int, _ peer.Method, request []byte) (wire.Value, error) {
			if seat == own {
				return nil, code.Unavailable
			}
			if sent.Add(1); withSpares {
				seat = own
			}
			return &remote.ColumnList{l.Column(batch.ID(request), seat)}, nil
		}})
		for _, gap := range gaps {
			if err := n.backfill.fetchColumn(gap, l.Manifests[gap.Batch], nil); err != nil {
				t.Fatal(err)
			}
		}
		took, columns = time.Since(began), int(sent.Load())
	})
	return took, columns
}

func TestSuppliersSaveRebuildsAndCostLittleWithoutSpares(t *testing.T) {
	const batches, present, absent = 40, 0, 6
	l := ledgertest.New(t, 7)
	gaps := orderWithoutTheLastSeats(l, batches)
	if _, columns := fillInTurn(t, l, absent, gaps, true); columns != batches {
		t.Errorf("%d columns came from dealers that have spares, for %d batches", columns, batches)
	}
	// A seat that acknowledged the batches knows that nobody kept spares for it.
	rebuilding, needed := fillInTurn(t, l, present, gaps, false)
	if took, columns := fillInTurn(t, l, absent, gaps, false); took > rebuilding*5/4 || columns > needed {
		t.Errorf("with no spares it took %v and %d columns, where rebuilds alone take %v and %d", took, columns, rebuilding, needed)
	}
}

func TestNoSupplierIsAskedWhereNoneCanHaveSparesOrADrawWaits(t *testing.T) {
	const absent = 3
	var l *ledgertest.Ledger
	var gaps []store.Gap
	var before *ledger.State
	for before == nil || l.State.Committee.Seats[absent].Key == before.Committee.Seats[absent].Key { // until a standby wins
		l = ledgertest.New(t, 4)
		gaps = orderWithoutTheLastSeats(l, 1)
		before = l.State
		l.Handover()
	}
	suppliers := func(self sign.PublicKey) int {
		n := bare(l, self)
		n.store = withoutColumns(t, l)
		return len(n.backfill.suppliersFor(n.now(), gaps))
	}
	winner := l.State.Committee.Seats[absent].Key
	if suppliers(standbyOf(l, absent)) > 0 {
		t.Error("dealers are asked for the spares of their predecessors")
	}
	l.State = before
	if suppliers(winner) == 0 || suppliers(standbyOf(l, 0)) > 0 {
		t.Fatal("only the pool of a seat that was absent should ask suppliers")
	}
	for len(l.State.Handover.Incoming()) == 0 {
		var err error
		if l.State, err = l.State.Apply(l.Blocks[l.State.Tip.Height]); err != nil {
			t.Fatal(err)
		}
	}
	if suppliers(winner) > 0 {
		t.Error("a winner waits for suppliers")
	}
}

func TestStandbysGetOnlyAShareOfADealersTime(t *testing.T) {
	const seats, step, flood = 13, 10 * time.Millisecond, 400
	l := ledgertest.New(t, seats)
	id, _ := orderBatch(l, 1)
	l.Add(ledger.Proposal{})
	bubble.Test(t, func(t *testing.T) {
		n := bare(l, l.State.Committee.Seats[0].Key)
		n.spares = spares.New(disktest.NewMem(), "/spares", 0)
		defer n.spares.Close()
		if err := n.spares.Put(1, l.Gateway.Public(), id, []batch.Column{l.Column(id, seats-1)}); err != nil {
			t.Fatal(err)
		}
		decode := func(seat int, id batch.ID) bool {
			_, release := n.server.supplyStandby(t.Context(), n.caller(standbyOf(l, seat)), []batch.ID{id})
			if release != nil {
				time.Sleep(step)
				release()
			}
			return release != nil
		}
		if decode(1, id) || decode(seats-1, batch.ID{1}) {
			t.Error("it gave a turn to a pool that it does not supply, or for a batch with no spares")
		}
		var calls sync.WaitGroup
		var decoded atomic.Int64
		began := time.Now()
		for range flood {
			calls.Go(func() {
				if decode(seats-1, id) {
					decoded.Add(1)
				}
			})
		}
		time.Sleep(standbysWait / 4)
		asked := time.Now()
		if !decode(seats-2, id) || time.Since(asked) > 15*step {
			t.Errorf("another pool's standby waited %v beside the flood", time.Since(asked))
		}
		asked = time.Now()
		release, err := paced(t.Context(), l.State.Committee.Seats[1].Key, n.server.repairing, n.server.supplying)
		if err != nil || time.Since(asked) > 0 {
			t.Fatalf("a dealer's repair waited %v beside the flood: %v", time.Since(asked), err)
		}
		release()
		calls.Wait()
		if worked, took := time.Duration(decoded.Load())*step, time.Since(began); worked == 0 || worked > took/3 || took > standbysWait+step {
			t.Errorf("the flood made the dealer decode for %v of %v", worked, took)
		}
	})
}
