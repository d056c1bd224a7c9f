package ibft

import (
	"cmp"
	"flag"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
)

var fullBlock = flag.Duration("full-block", 120*ms, "what a full block adds to each call to the ledger, in the loaded scenarios")

// loaded puts a scenario on starved machines, on which blocks take longer as they grow.
func loaded(sc scenario) scenario {
	sc.Seats, sc.Starved, sc.Sync, sc.Full, sc.For = 64, 15*ms, 2*ms, *fullBlock, 90*second
	return sc
}

// With -patience whole, the first three miss their limits. The framers try to have honest turns cut short.
func TestFaultyTurnsDoNotGrowWithTheBlocks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		scenario
		median, p99 Time
	}{
		"lockers":            {scenario{Faulty: clique}, 1300 * ms, 0},
		"7 dead and 14 slow": {scenario{Faulty: tardy, Dead: 7}, 950 * ms, 0},
		"7 dead and 7 slow":  {scenario{Faulty: tardy, Dead: 7, Spared: 7}, 500 * ms, 1300 * ms},
		"3 framers abstain":  {scenario{Faulty: framer, Abstainers: 3}, 750 * ms, 0},
		"10 framers abstain": {scenario{Faulty: framer, Abstainers: 10}, 750 * ms, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const longest = 15 * second
			if got := holds(t, loaded(c.scenario), longest); got.Median > c.median || got.P99 > cmp.Or(c.p99, longest) {
				t.Errorf("batches wait too long: %v", got)
			}
		})
	}
}

// slowPatience has seen a lap of turns that each took half a second.
func slowPatience(n quorum.Size) *patience {
	p := newPatience(n)
	for seat := range int(n) {
		p.Ended(Attempt{Turn: 1, Proposer: seat, Lasted: second / 2, Work: second}, Sealed)
	}
	return p
}

func TestAProposalGetsHalfTheWaitUnlessTurnsKeepFailing(t *testing.T) {
	p := slowPatience(7)
	for name, c := range map[string]struct {
		Attempt
		want Time
	}{
		"before the proposal": {Attempt{Turn: 1, Unproposed: true}, second / 2},
		"after it":            {Attempt{Turn: 1}, second},
		"an eighth turn":      {Attempt{Turn: longEvery, Unproposed: true}, second},
		"past round f":        {Attempt{Round: 3, Turn: 1, Unproposed: true}, second},
		"no room for a liar":  {Attempt{Turn: 1, Absent: only(5) | only(6), Unproposed: true}, second},
		"a slow record":       {Attempt{Turn: 1, Syncing: second, Unproposed: true}, 2 * second},
	} {
		if got := p.Wait(c.Attempt); got != c.want {
			t.Errorf("%s: the wait is %v, and not %v", name, got, c.want)
		}
	}
}

func TestOneBlockOfABystanderRestoresTheirTurns(t *testing.T) {
	p := slowPatience(7)
	for i, c := range []struct {
		turn    uint64
		want    Time
		outcome Outcome
	}{{1, second, TimedOut}, {2, second, TimedOut}, {3, LeastWait, TimedOut}, {longEvery, second, Sealed}, {9, second, Sealed}} {
		a := Attempt{Turn: c.turn, Bystander: true}
		a.Lasted = p.Wait(a)
		if signer := p.Wait(Attempt{Turn: c.turn}); a.Lasted != c.want || signer != second {
			t.Errorf("step %d: a bystander gets %v, and a signer %v", i, a.Lasted, signer)
		}
		p.Ended(a, c.outcome)
	}
}

func TestTheNextEpochKeepsTheWaitButNotTheLiarsPart(t *testing.T) {
	cfg := newBench(3).cfg
	cfg.Patience, cfg.Needs = nil, slowPatience(cfg.Seats).bequeath()
	m := New(cfg, nil, Record{})
	if got := m.Progress().Wait; got != second || m.Needs() != cfg.Needs {
		t.Errorf("after a slow epoch the wait is %v", got)
	}

	const n quorum.Size = 64
	var needs Needs
	for epoch := range 3 { // each has other liars
		p := newPatience(n)
		p.inherit(needs)
		for liar := range n.Faulty() {
			p.Ended(Attempt{Turn: 1, Proposer: epoch*n.Faulty() + liar, Lasted: LeastWait}, TimedOut)
		}
		if got := p.Wait(Attempt{Turn: 1}); got != LeastWait {
			t.Errorf("in epoch %d, liars have grown the wait to %v", epoch, got)
		}
		needs = p.bequeath()
	}
}
