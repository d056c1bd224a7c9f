package ibft

import (
	"slices"
	"testing"
)

// sound times a round trip to every seat. The liars do not answer, so as to make it look long.
func (p *node) sound() {
	var trips []Time
	for _, q := range p.nodes[:p.Seats] {
		if q == p {
			trips = append(trips, 0)
		} else if q.m != nil && p.honest.Has(q.seat) && p.reaches(q) {
			trips = append(trips, p.delay()+q.delay()+2*p.distance(q))
		}
	}
	if p.honest.Has(p.seat) {
		p.Messages += p.Seats - 1 + len(trips) - 1
	}
	if slices.Sort(trips); len(trips) > p.Seats/2 && trips[p.Seats/2] < SoundFor {
		p.later(trips[p.Seats/2], func() { p.step(Sounded{trips[p.Seats/2]}) })
	} else {
		p.later(SoundFor, func() { p.step(Sounded{}) })
	}
}

// On 64 machines of one core, messages queued for hundreds of milliseconds, while each dealer's own work stayed quick.
func TestWaitsFollowANetworkThatTurnsSlow(t *testing.T) {
	t.Parallel()
	for name, sc := range map[string]scenario{
		"evenly":         {Link: 150 * ms},
		"at random":      {Noise: 400 * ms},
		"very":           {Link: 200 * ms, Noise: 400 * ms},
		"beside 14 dead": {Noise: 300 * ms, Faulty: dead, Spared: 7},
		"beside 14 mute": {Noise: 300 * ms, Faulty: mute, Spared: 7},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc.Seats, sc.Voting, sc.Sync, sc.For = 64, toAll, 2*ms, 15*second
			if got := holds(t, sc, 10*second); got.Lost > 4 {
				t.Errorf("too many honest turns were lost: %v", got)
			} else {
				t.Logf("the longest gap is %v", got.LongestGap)
			}
		})
	}
}

func TestASoundingLengthensNoWaitForLong(t *testing.T) {
	for name, then := range map[string]func(*bench){
		"it has lapsed":             func(b *bench) { b.now += lapseAfter },
		"most seats did not answer": func(b *bench) { b.give(Sounded{}) },
		"a turn has been quick":     func(b *bench) { b.endHeight(true) },
	} {
		b := newBench(3)
		b.give(Sounded{SoundFor})
		if wait := b.Progress().Wait; wait != curbedWait {
			t.Errorf("after the longest round trip, the wait is %v", wait)
		}
		if then(b); b.Progress().Wait != LeastWait {
			t.Errorf("once %s, the wait is %v", name, b.Progress().Wait)
		}
	}
}

// The dealer itself stalled as it sounded. Beside f liars, its patience alone would lengthen their turns.
func TestAnOrdinaryTurnCorrectsASounding(t *testing.T) {
	b := newBench(3)
	b.give(Sounded{150 * ms})
	b.now = b.start + 90*ms
	if b.endHeight(true); least(b.schedule.sounding.at(b.now)) != 240*ms {
		t.Errorf("after a turn of 90 ms, the round trip counts as %v", b.schedule.sounding.at(b.now))
	}
}

func TestMuteLiarsGainNoWaitByASounding(t *testing.T) {
	t.Parallel()
	if got := holds(t, scenario{Seats: 64, Faulty: mute, Voting: toAll, Link: 15 * ms, For: 5 * second}, 2*second); got.LongestWait > LeastWait {
		t.Errorf("they have grown a wait: %v", got)
	}
}

// The pings were sent while all packets were lost, and arrived when that ended.
func TestASoundingThatTimedAnOutageIsCheckedAtOnce(t *testing.T) {
	for check, want := range map[Time]Time{ms: LeastWait, 200 * ms: 800 * ms, SoundFor: 4 * second} {
		b := newBench(3)
		if len(all[Sound](b.give(Sounded{second}))) != 1 {
			t.Fatal("the result is not checked")
		}
		if again := len(all[Sound](b.give(Sounded{check}))); again != 0 || b.Progress().Wait != want {
			t.Errorf("after a check of %v, the wait is %v, and %d more soundings begin", check, b.Progress().Wait, again)
		}
	}
}

// The network was slow for both soundings, and has recovered since. The proposer is mute.
func TestALateProposalPutsALongRoundTripInDoubt(t *testing.T) {
	b := newBench(3)
	b.give(Sounded{second})
	b.give(Sounded{second})
	var began []Time
	for b.time < 5*second {
		if len(all[Sound](b.give(nil))) > 0 {
			began = append(began, b.time)
			b.give(Sounded{ms})
			break
		}
	}
	if len(began) == 0 || began[0] < SoundFor || began[0] > SoundFor+10*ms || b.outcome != TimedOut {
		t.Errorf("soundings began at %v, and the turn's outcome is %v", began, b.outcome)
	}
}

// A liar can propose a block and let it fail, so that no proposal is late.
func TestATimeoutPutsALongRoundTripInDoubt(t *testing.T) {
	b := newBench(3)
	b.give(Sounded{second})
	b.give(Sounded{second})
	b.proposal, b.time = &Proposal{}, b.start+4*second
	b.now, b.actions = b.time, nil
	if b.wish(); b.outcome != TimedOut || len(all[Sound](b.actions)) != 1 {
		t.Errorf("the turn's outcome is %v, and it led to %v", b.outcome, b.actions)
	}
}
