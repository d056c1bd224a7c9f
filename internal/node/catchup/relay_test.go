package catchup_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/committee"
)

// A pool is one dealer and its eight standbys, in the order of their chain, on a busy ledger.
type pool struct {
	*world
	standbys []*node
}

func newPool(t *testing.T, seed uint64) pool {
	w := newWorld(t, 7, 8, seed)
	w.steps, w.blockBytes = true, 16<<10
	for seat, dealer := range w.dealers() {
		w.pools[seat] = []committee.Node{dealer.Node}
	}
	for _, n := range w.nodes[7:] {
		n.seat, w.pools[0] = 0, append(w.pools[0], n.Node)
	}
	w.restart(w.nodes)
	w.run(30 * time.Second)
	return pool{w, w.nodes[7:]}
}

// traffic says how many times over the ledger's growth was sent, and how far any honest standby fell behind.
type traffic struct {
	dealers, busiestStandby, all float64
	lag                          time.Duration
}

func (p pool) measure(d time.Duration) (got traffic) {
	first := p.sealed
	for _, n := range p.nodes {
		n.sent = 0
	}
	for range d / blockEvery {
		p.run(blockEvery)
		for _, n := range p.standbys {
			if n.liar == nil && n.life != nil && !n.cut {
				got.lag = max(got.lag, time.Duration(p.sealed-n.tip)*blockEvery)
			}
		}
	}
	for _, n := range p.nodes {
		copies := float64(n.sent) / float64(int(p.sealed-first)*p.blockBytes)
		got.all += copies
		if n.dealer {
			got.dealers += copies
		} else {
			got.busiestStandby = max(got.busiestStandby, copies)
		}
	}
	return got
}

// worstOf measures a pool for some time after a change, and fails if any seed exceeds a limit.
func worstOf(t *testing.T, d time.Duration, limit traffic, change func(pool)) {
	t.Helper()
	t.Parallel()
	var worst traffic
	for seed := range uint64(10) {
		p := newPool(t, seed)
		change(p)
		got := p.measure(d)
		worst = traffic{max(worst.dealers, got.dealers), max(worst.busiestStandby, got.busiestStandby), max(worst.all, got.all), max(worst.lag, got.lag)}
	}
	t.Logf("dealers sent %.2f copies, the busiest standby %.2f and all %.2f; the lag was %v", worst.dealers, worst.busiestStandby, worst.all, worst.lag)
	if worst.dealers > limit.dealers || worst.busiestStandby > limit.busiestStandby || worst.all > limit.all || worst.lag > limit.lag {
		t.Errorf("the limits are %.2f, %.2f, %.2f and %v", limit.dealers, limit.busiestStandby, limit.all, limit.lag)
	}
}

func TestEveryNodeOfAPoolSendsTheLedgerOnce(t *testing.T) {
	worstOf(t, time.Minute, traffic{1.05, 1.05, 8.4, 2 * time.Second}, func(pool) {})
}

func TestAChainClosesOverDeadStandbys(t *testing.T) {
	for _, dead := range [][]int{{0}, {3}, {0, 1, 2, 3, 4, 5, 6}} {
		t.Run(fmt.Sprint(dead), func(t *testing.T) {
			lag := 6 * time.Second
			if len(dead) > 1 {
				lag = 12 * time.Second
			}
			worstOf(t, time.Minute, traffic{2, 2, 8, lag}, func(p pool) {
				for _, place := range dead {
					p.standbys[place].life = nil // half of its calls are refused, and half meet silence
				}
			})
		})
	}
}

func TestAChainGoesRoundLiars(t *testing.T) {
	for _, kind := range liars {
		for _, places := range [][]int{{0}, {3}, {0, 1, 2, 3, 4, 5, 6}} {
			t.Run(fmt.Sprintf("%T at %v", kind, places), func(t *testing.T) {
				lag := 6 * time.Second
				if len(places) > 1 {
					lag = 12 * time.Second
				}
				worstOf(t, time.Minute, traffic{2, 2, 8, lag}, func(p pool) {
					for _, place := range places {
						p.standbys[place].liar = kind
					}
				})
			})
		}
	}
}

// Each standby then finds its feeder slow, and whichever it turns to as well.
func TestASlowPoolDoesNotTurnToItsDealer(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second, 8 * time.Second, 15 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			worstOf(t, 2*time.Minute, traffic{3.2, 3.2, 8.8, time.Hour}, func(p pool) {
				for _, n := range p.standbys {
					n.far = delay
				}
			})
		})
	}
}

func TestAChainFormsAgainAfterASlowSpell(t *testing.T) {
	worstOf(t, time.Minute, traffic{1.05, 1.05, 8.4, 2 * time.Second}, func(p pool) {
		for _, delay := range []time.Duration{3 * time.Second, 0} {
			for _, n := range p.standbys {
				n.far = delay
			}
			p.run(30 * time.Second)
		}
	})
}

func TestASummonedStandbyWaitsForNoMate(t *testing.T) {
	for seed := range uint64(20) {
		p := newPool(t, seed)
		winner := p.standbys[7]
		p.standbys[6].liar = silent{}
		p.run(time.Second)
		drawn := p.nodes[0].tip
		winner.life.planner.Summoned(p.now)
		p.step(winner)
		p.run(blockEvery)
		if winner.tip < drawn {
			p.failf("%v after its summons, the winner is at %d of %d", blockEvery, winner.tip, drawn)
		}
	}
}
