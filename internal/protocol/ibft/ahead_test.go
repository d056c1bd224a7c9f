package ibft

import (
	"cmp"
	"flag"
	"fmt"
	"testing"
)

// A foresight says which dealers wish ahead.
type foresight string

const (
	nobody   foresight = "nobody"
	everyone foresight = "everyone"
	halfway  foresight = "half"    // as in an upgrade
	feigned  foresight = "feigned" // everyone, and the scripted liars wish past every next proposer
)

var defaultAhead = flag.String("ahead", string(nobody), "who wishes ahead in the scenarios that do not say: nobody, everyone or half")

func (p *node) wishesAhead() bool {
	who := cmp.Or(p.Ahead, foresight(*defaultAhead))
	return who != nobody && (who != halfway || p.seat%2 == 0)
}

func (p *node) feignForesight(t *plot) {
	if !t.feigned.Has(p.seat) {
		t.feigned.Add(p.seat)
		for liar := range p.liars.Each() {
			p.take(liar, &Message{Height: t.height + 1, Payload: &Status{Wish: 3}})
		}
	}
}

func TestWishingAheadHidesDeadTurns(t *testing.T) {
	t.Parallel()
	const link, length = 30 * ms, 20 * second
	for pace, gain := range map[Time]Time{0: link * 3 / 4, 200 * ms: 2 * link} {
		sc := scenario{Seats: sized(16, 64), Faulty: dead, Voting: toAll, Link: link, Sync: 4 * ms, Pace: pace, For: length}
		sc.Ahead = nobody
		before := holds(t, sc, 2*second)
		sc.Ahead = everyone
		after := holds(t, sc, 2*second)
		// A quarter of the heights or more begin with a dead seat's turn.
		if gained := length/Time(before.Blocks) - length/Time(after.Blocks); gained < gain/4 || after.Lost > 0 {
			t.Errorf("at a pace of %v, a block has gained %v", pace, gained)
		}
		if was, is := before.Messages/before.Blocks, after.Messages/after.Blocks; is > was*21/20 {
			t.Errorf("at a pace of %v, a block takes %d messages, and took %d", pace, is, was)
		}
	}
}

func TestWishingAheadLeavesAnIdleCommitteeIdle(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		for _, who := range []foresight{everyone, halfway} {
			got := simulate(scenario{Seats: 7, Seed: seed, Faulty: dead, Ahead: who, Pace: 3600 * second, For: 10 * second})
			if most := map[foresight]int{everyone: 1, halfway: 6}[who]; got.Broken != "" || got.Blocks > most {
				t.Errorf("seed %d, %s: %v", seed, who, got)
			}
		}
	}
}

// The height is idle in a later round when one dealer gets work, and its proposer has none.
func TestOneDealersWorkWakesARoundThatWasEnteredAhead(t *testing.T) {
	t.Parallel()
	for _, who := range []foresight{everyone, halfway} {
		sc := scenario{Seats: sized(10, 64), Faulty: dead, Ahead: who, OneBusy: true, Pace: 150 * ms, For: 20 * second}
		if got := holds(t, sc, sized(6*second, 30*second)); got.Lost > 0 {
			t.Errorf("%s: honest turns were lost: %v", who, got)
		}
	}
}

func TestNoLiarGainsByWishesAhead(t *testing.T) {
	t.Parallel()
	for _, who := range []foresight{halfway, feigned} {
		for _, faulty := range append([]fault{mute, mix, foist}, scripted...) {
			t.Run(fmt.Sprint(who, ", ", faulty), func(t *testing.T) {
				t.Parallel()
				sc := scenario{Seats: sized(13, 64), Faulty: faulty, Dead: sized(2, 10), Ahead: who, Voting: toAll, Sync: 2 * ms, For: sized(4*second, 30*second)}
				if got := holds(t, sc, sized(2*second, 6*second)); got.Lost > 0 || got.LongestWait > LeastWait {
					t.Errorf("honest turns were lost, or the liars have grown a wait: %v", got)
				}
			})
		}
	}
}

func TestWishesAheadSurviveChaos(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		sc := chaos(seed)
		sc.Ahead, sc.Pace = []foresight{everyone, halfway}[seed%2], Time(seed%3)*50*ms
		if sc.Seats >= 7 {
			sc.Dead = 1
		}
		if got := simulate(sc); got.Broken != "" || got.Halted {
			t.Errorf("seed %d: %v", seed, got)
		}
	}
}
