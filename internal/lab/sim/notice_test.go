//go:build !race

package sim

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/protocol/handover"
)

// tradesForANotice earn a ledger a notice of a second.
const tradesForANotice = 4_000

func (r *handoverRig) earnANotice() {
	var saving errgroup.Group
	saving.SetLimit(200)
	for range tradesForANotice {
		saving.Go(func() error {
			_, err := r.member.Submit(r.Context(), r.member.Address(), []byte{1})
			return err
		})
	}
	must(r.t, saving.Wait())
}

func (r *handoverRig) awaitNotice() {
	r.require("the notice", func() bool { return r.furthest().Status().Progress.Phase == handover.Notice })
}

// Every seat is re-elected, so each dealer must vote on both sides of the closing.
func TestANoticeLosesNoTradeAndNoVote(t *testing.T) {
	t.Parallel()
	var fuse atomic.Int64 // all nodes lose power at the sync in seat 0 that takes this to 0
	writing := func(p *Process, op, _ string) {
		if op == "sync" && p.Seat == 0 && fuse.Add(-1) == 0 {
			for _, node := range p.cluster.Nodes() {
				node.PowerOff(50)
			}
		}
	}
	Run(t, Options{Seats: 4, Writing: writing}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		r.earnANotice()

		var trading sync.WaitGroup
		receipts := make([]*client.Receipt, 400)
		trading.Go(r.callRound)
		for i := range receipts {
			trading.Go(func() {
				receipt, err := r.member.Submit(c.Context(), r.member.Address(), []byte{2})
				if err != nil {
					t.Error(err)
				}
				receipts[i] = receipt
			})
			time.Sleep(10 * time.Millisecond)
		}
		trading.Wait()
		if s := r.furthest().Status(); t.Failed() || s.Trades != tradesForANotice+400 || receipts[0].Epoch != 1 || receipts[399].Epoch != 2 {
			t.Fatalf("400 trades were to span a closing, and the ledger has %d in epoch %d", s.Trades-tradesForANotice, s.Epoch)
		}

		// The power fails one sync later in each handover, until that is after the new committee's first block.
		for writes, past := 1, false; !past; writes++ {
			time.Sleep(12 * time.Second) // the last handover's rekeys and erasures write too
			epoch := r.furthest().Status().Epoch
			r.callRound()
			r.awaitNotice()
			fuse.Store(int64(writes))
			r.require("the blackout", func() bool {
				past = past || r.furthest().Status().TipEpoch > epoch
				return past || fuse.Load() <= 0
			})
			fuse.Store(0)
			for _, p := range c.Nodes() {
				p.Crash()
			}
			startAll(c.Nodes())
			r.require("the next committee", func() bool { return r.allWork(epoch + 1) })
			must(t, r.save(10*time.Second))
		}
		t.Logf("%d blackouts", len(r.trades))
		for _, trade := range r.trades {
			must(t, r.read(trade, time.Minute))
		}
	})
}
