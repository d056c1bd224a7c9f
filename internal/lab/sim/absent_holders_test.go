//go:build !race

package sim

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// mustServe stops every node but these, and reads the last trade.
func (r *handoverRig) mustServe(left ...*Process) {
	for _, p := range r.Nodes() {
		if !slices.Contains(left, p) {
			p.Crash()
		}
	}
	for _, p := range left {
		if !p.Up() {
			p.Start()
		}
	}
	if err := r.read(r.trades[len(r.trades)-1], time.Minute); err != nil {
		r.t.Errorf("%d honest dealers are in reach, and cannot serve a saved trade: %v\n%s", len(left), err, r.describe())
	}
}

// Two dealers of seven are down while a trade is saved. Then only they and one other are in reach.
func readFromDealersThatWereAway(t *testing.T, timeToRepair, restart bool) {
	Run(t, Options{Seats: 7}, func(t *testing.T, c *Cluster) {
		r, nodes := newHandoverRig(t, c), c.Nodes()
		nodes[0].Crash()
		nodes[1].Crash()
		must(t, r.save(time.Minute))
		time.Sleep(time.Second) // so that no dealer that is up has missed the seal
		if timeToRepair {
			nodes[0].Start()
			nodes[1].Start()
			time.Sleep(30 * time.Second)
		}
		if restart {
			for _, p := range slices.Concat(nodes, c.Gateways) {
				p.Crash()
			}
			c.Gateways[0].Start()
		}
		r.mustServe(nodes[:3]...)
	})
}

func TestAThresholdThatHadTimeToRepairServesATrade(t *testing.T) {
	t.Parallel()
	readFromDealersThatWereAway(t, true, false)
}

func TestAThresholdThatWasAwayWhenATradeWasSavedServesIt(t *testing.T) {
	t.Parallel()
	readFromDealersThatWereAway(t, false, false)
}

func TestAThresholdThatWasAwayServesATradeAfterAllHaveRestarted(t *testing.T) {
	t.Parallel()
	readFromDealersThatWereAway(t, false, true)
}

func TestWipedDealersAnswerForOneThatWasAway(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 7}, func(t *testing.T, c *Cluster) {
		r, nodes := newHandoverRig(t, c), c.Nodes()
		must(t, r.save(time.Minute))
		wipe := func(p *Process) {
			p.Wipe()
			p.Start()
			r.require("its return", func() bool { return isReady(p) && p.Status().Voting })
		}
		wipe(nodes[1])
		if kept := r.spareBytes(nodes[1]); kept > 0 {
			t.Errorf("no dealer is away, and a wiped one has fetched %d bytes of spares", kept)
		}
		nodes[0].Crash()
		must(t, r.save(time.Minute))
		must(t, r.saveLarge(1))
		wipe(nodes[1])
		wipe(nodes[2])
		r.mustServe(nodes[:3]...)
		must(t, r.read(r.trades[1], time.Minute))
	})
}

// The full dealer keeps its links, and stores nothing.
func TestWipedDealersAnswerForOneWhoseDiskIsFull(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 7}, func(t *testing.T, c *Cluster) {
		r, nodes := newHandoverRig(t, c), c.Nodes()
		must(t, r.save(time.Minute))
		restartFull(nodes[0])
		r.require("its restart", func() bool { return nodes[0].Status().Full })
		must(t, r.save(time.Minute))
		must(t, r.saveLarge(1))
		for _, p := range nodes[1:3] {
			p.Wipe()
			p.Start()
			r.require("its return", func() bool { return isReady(p) && p.Status().Voting })
		}
		nodes[0].Crash()
		nodes[0].Full.Store(false)
		r.mustServe(nodes[:3]...)
		must(t, r.read(r.trades[1], time.Minute))
	})
}

// Like one whose disk hangs, this dealer is linked, and says that it neither votes nor deals.
func TestWipedDealersAnswerForOneThatCannotCatchUp(t *testing.T) {
	t.Parallel()
	var starved atomic.Bool
	Run(t, Options{Seats: 7, Wrap: withoutOldBlocks(&starved)}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		behind := nodesWhere(c, func(p *Process) bool { return p.Seat == 0 })[0]
		must(t, r.save(time.Minute))
		behind.Crash()
		must(t, r.save(time.Minute))
		must(t, r.saveLarge(1))
		starved.Store(true)
		behind.Start()
		wiped := nodesWhere(c, func(p *Process) bool { return p != behind })[:2]
		for _, p := range wiped {
			p.Wipe()
			p.Start()
			r.require("its return", func() bool { return isReady(p) && p.Status().Voting })
		}
		behind.Crash()
		starved.Store(false)
		r.mustServe(append(wiped, behind)...)
	})
}

// lostDeliveries is a network on which batches do not reach some dealers.
type lostDeliveries struct {
	peer.Network
	lost func(to peer.Addr) bool
}

func (n lostDeliveries) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if (m == remote.Deliver || m == remote.Store) && n.lost(to) {
		return nil, code.Unavailable.Errorf("the request timed out")
	}
	return n.Network.Call(ctx, to, m, request)
}

// A standby is drawn just after a trade is saved. If its pool is slow, that has missed the batch, and has had
// no answer to its requests for columns. Then only it and one other dealer of four are in reach.
// That one is new too, or else it acknowledged the batch and has kept its seat. Draws go on until one has that outcome.
func readFromANewDealer(t *testing.T, slow, otherStays bool) {
	var held atomic.Bool
	var pool []*Process
	wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
		if slices.Contains(pool, p) {
			return slowRepairs{links, &held}
		}
		return lostDeliveries{links, func(to peer.Addr) bool {
			return held.Load() && slices.ContainsFunc(pool, func(p *Process) bool { return p.Key == to.Key })
		}}
	}
	Run(t, Options{Seats: 4, Pool: 3, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		for _, p := range c.Nodes() {
			if _, seat, _ := c.Genesis.Node(p.Key); seat == 0 {
				pool = append(pool, p)
			}
		}
		r := newHandoverRig(t, c)
		dealerOf := func(seat int) *Process {
			nodes := c.Nodes()
			return nodes[slices.IndexFunc(nodes, func(p *Process) bool { return p.Status().Dealer && p.Status().Seat == seat })]
		}
		var left []*Process
		for left == nil {
			before := []*Process{dealerOf(0), dealerOf(1), dealerOf(2), dealerOf(3)}
			held.Store(false)
			time.Sleep(30 * time.Second)
			held.Store(slow)
			must(t, r.save(time.Minute))
			epoch := before[0].Status().Epoch + 1
			r.callRound()
			r.require("the next committee", func() bool {
				return !slices.ContainsFunc(c.Nodes(), func(p *Process) bool {
					s := p.Status()
					return s.TipEpoch < epoch || s.Dealer && !s.Vault
				})
			})
			for seat := 1; seat < len(before) && left == nil; seat++ {
				if dealerOf(0) != before[0] && (dealerOf(seat) == before[seat]) == otherStays {
					left = []*Process{dealerOf(0), dealerOf(seat)}
				}
			}
		}
		time.Sleep(30 * time.Second)
		for _, p := range c.Nodes() {
			if !slices.Contains(left, p) {
				p.Crash()
			}
		}
		held.Store(false)
		r.mustServe(left...)
	})
}

func TestANewDealerServesTheLastTradeBeforeItsDraw(t *testing.T) {
	t.Parallel()
	readFromANewDealer(t, false, false)
}

// A dealer that keeps its seat still has the spare columns of the last round.
func TestANewDealerGetsItsColumnFromAnAcknowledgerThatStays(t *testing.T) {
	t.Parallel()
	readFromANewDealer(t, true, true)
}

func TestANewDealerWhoseRepairsWereSlowServesTheLastTradeBeforeItsDraw(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 90, `in reach, and cannot serve a saved trade`, func(t *testing.T) { readFromANewDealer(t, true, false) })
}
