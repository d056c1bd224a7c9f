//go:build !race

package sim

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

var blackoutStride = flag.Int("blackout-stride", 100, "cut the power at every so many writes")

// A falseAlarms is a log that fails the test if a node takes its files for old or lost.
type falseAlarms struct{ t *testing.T }

func (l falseAlarms) Write(line []byte) (int, error) {
	for _, alarm := range []string{"lacks blocks that this node has held", "the watermark", "abstains", "locked out"} {
		if strings.Contains(string(line), alarm) {
			l.t.Errorf("a false alarm: %s", line)
		}
	}
	return len(line), nil
}

// Every node loses power after so many writes, from its first start on, and later while a block is
// decided. No disk goes back, so no node may think that its own has, and saving must resume unaided.
func TestABlackoutAtAnyWriteIsNotTakenForARollback(t *testing.T) {
	log := func(*Process) *slog.Logger { return slog.New(slog.NewTextHandler(falseAlarms{t}, nil)) }
	Run(t, Options{Seats: 4, Gateways: 1, Log: log}, func(t *testing.T, c *Cluster) {
		blackout := func(writes int, first func(*Process)) {
			var all sync.WaitGroup
			for _, p := range c.Nodes() {
				all.Go(func() {
					first(p)
					p.CrashAmidWrites(writes, time.Second, writes%3*50)
				})
			}
			all.Wait()
		}
		for writes := 1; writes <= 90; writes++ {
			blackout(writes, (*Process).Start)
		}
		for _, p := range slices.Concat(c.Nodes(), c.Gateways) {
			p.Start()
		}
		seed, err := c.Seed()
		must(t, err)
		member := c.Client().Member(seed.Members(1)[0])
		trade := func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := member.Submit(ctx, member.Address(), []byte("trade")); err != nil {
				t.Error(err)
			}
		}
		for writes := 1; writes <= 30 && !t.Failed(); writes++ {
			trade()
			var saving sync.WaitGroup
			saving.Go(trade)
			blackout(writes, func(*Process) {})
			for _, p := range c.Nodes() {
				p.Start()
			}
			saving.Wait()
		}
	})
}

// besideASilentSeat runs a test on a cluster whose last seat has no node that ever starts, so that
// every other dealer is needed.
func besideASilentSeat(t *testing.T, pool int, test func(r *handoverRig, honest []*Process)) {
	t.Parallel()
	log := func(*Process) *slog.Logger { return slog.New(slog.NewTextHandler(falseAlarms{t}, nil)) }
	Run(t, Options{Seats: 4, Pool: pool, Log: log}, func(t *testing.T, c *Cluster) {
		seed, err := c.Seed()
		must(t, err)
		c.Gateways[0].Start()
		r := &handoverRig{Cluster: c, t: t, member: c.Client().Member(seed.Members(1)[0])}
		test(r, slices.DeleteFunc(slices.Clone(c.Nodes()), func(p *Process) bool { return p.Seat == 3 }))
	})
}

func startAll(nodes []*Process) {
	for _, p := range nodes {
		p.Start()
	}
}

// blackOut does first, and cuts the power of each node after so many writes. It tears the last.
func blackOut(nodes []*Process, writes int, first func()) {
	var all sync.WaitGroup
	for _, p := range nodes {
		all.Go(func() { p.CrashAmidWrites(writes, time.Minute, writes%3*50) })
	}
	first()
	all.Wait()
}

// settled waits until the honest dealers of an epoch after this one have their shares, and save a trade.
func (r *handoverRig) settled(epoch uint64, honest []*Process) (dealers []*Process) {
	r.t.Helper()
	r.require("the next epoch", func() bool {
		dealers = slices.DeleteFunc(slices.Clone(honest), func(p *Process) bool {
			s := p.Status()
			return s.TipEpoch <= epoch || !s.Vault || !s.Voting
		})
		return len(dealers) == 3
	})
	must(r.t, r.save(time.Minute))
	return dealers
}

func TestABlackoutInTheFoundingBesideASilentSeat(t *testing.T) {
	t.Parallel()
	for writes := *blackoutStride; writes <= 600; writes += *blackoutStride {
		t.Run(fmt.Sprint(writes), func(t *testing.T) {
			besideASilentSeat(t, 1, func(r *handoverRig, honest []*Process) {
				startAll(honest)
				blackOut(honest, writes, func() {})
				startAll(honest)
				r.settled(0, honest)
				must(t, r.read(r.trades[0], time.Minute))
			})
		})
	}
}

func TestABlackoutInAHandoverBesideASilentSeat(t *testing.T) {
	t.Parallel()
	for writes := *blackoutStride; writes <= 600; writes += *blackoutStride {
		t.Run(fmt.Sprint(writes), func(t *testing.T) {
			besideASilentSeat(t, 2, func(r *handoverRig, honest []*Process) {
				startAll(honest)
				epoch := r.settled(0, honest)[0].Status().Epoch
				time.Sleep(5 * time.Second)
				r.callRound()
				blackOut(honest, writes, func() {})
				startAll(honest)
				r.settled(epoch, honest)
				must(t, r.read(r.trades[0], time.Minute))
			})
		})
	}
}

// Only f+1 dealers come back after a blackout that struck while a block was decided. They must serve readers.
func TestAThirdOfTheDealersServeAfterABlackout(t *testing.T) {
	besideASilentSeat(t, 1, func(r *handoverRig, honest []*Process) {
		startAll(honest)
		r.settled(0, honest)
		for writes := 1; writes <= 30; writes += max(1, *blackoutStride/20) {
			var saving sync.WaitGroup
			blackOut(honest, writes, func() {
				saving.Go(func() { _, _ = r.member.Submit(r.Context(), r.member.Address(), []byte("in doubt")) })
			})
			startAll(slices.Delete(slices.Clone(honest), writes%3, writes%3+1))
			if err := r.read(r.trades[len(r.trades)-1], time.Minute); err != nil {
				r.t.Fatalf("after a cut at write %d: %v\n%s", writes, err, r.describe())
			}
			startAll(honest)
			saving.Wait()
			r.settled(0, honest)
		}
	})
}
