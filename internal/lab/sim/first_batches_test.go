//go:build !race

package sim

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// A winner's record and secrets take many syncs, which only its votes need. Here they hang, until the power fails.
func TestWinnersTakeBatchesBeforeTheyMayVote(t *testing.T) {
	t.Parallel()
	const seats = 4
	var hanging atomic.Bool
	var keeping atomic.Uint64 // the seats that have synced key shares of the new epoch
	writing := func(p *Process, op, path string) {
		if op == "sync" && strings.Contains(path, filepath.Join("keyshares", "epoch-2")) && strings.HasSuffix(path, ".seg") {
			keeping.Or(1 << p.Seat)
		}
		for op == "create" && filepath.Base(path) == "record-2.new" && hanging.Load() && p.Up() {
			time.Sleep(10 * time.Millisecond)
		}
	}
	Run(t, Options{Seats: seats, Pool: 2, Writing: writing}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		must(t, r.save(time.Minute))
		hanging.Store(true)
		r.callRound()
		r.require("the closing", func() bool { return r.furthest().Status().Epoch == 2 })
		saved := make(chan error, 1)
		go func() { saved <- r.save(5 * time.Minute) }()
		if !r.within(2*time.Second, func() bool { return keeping.Load() == 1<<seats-1 }) {
			t.Errorf("only the seats %b have taken the batch", keeping.Load())
		}
		time.Sleep(time.Second)
		for _, p := range c.Nodes() {
			if s := p.Status(); s.Epoch == 2 && (s.Voting || s.TipEpoch == 2) {
				t.Errorf("%s votes with no record", p.Name)
			}
			p.Crash()
		}
		hanging.Store(false)
		for _, p := range c.Nodes() {
			p.Start()
		}
		must(t, <-saved)
		for _, trade := range r.trades {
			must(t, r.read(trade, time.Minute))
		}
	})
}
